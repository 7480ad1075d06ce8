#pragma once

#include "coordinator/scheduler/records/stored.h"
#include "plan/order.h"

namespace loomsplit::coordinator {

/// Thins the values that a full log drops, so that a plot of them still reaches the run's end in bounded space.
///
/// Each stream keeps evenly spaced values, and its latest. When they outgrow its share, every other one goes.
class LogSampler {
 public:
  explicit LogSampler(LogSamples& kept) : kept_(kept) {}

  /// The value is whole, and waits as it would for the log.
  void add(plan::Moment moment, const LogStream& stream, Path place, LogEntry entry, uint32_t skipped = 0);
  void release_before(const plan::Moment& moment);

 private:
  struct Held {
    LogStream stream;
    Path place;
    LogEntry entry;
    uint64_t values = 1;  ///< Itself, and those just before it that were thinned out on their way.
  };

  void thin_held();
  void keep(Held held);

  LogSamples& kept_;
  std::map<plan::Moment, Held> held_;
  uint64_t held_bytes_ = 0;
};

}  // namespace loomsplit::coordinator
