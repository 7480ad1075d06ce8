#pragma once

#include <map>

#include "coordinator/scheduler/compiled.h"
#include "protocol/to_scheduler.h"

namespace loomsplit::coordinator {

/// Puts one attempt's logged values in order, and appends them to the run's log.
///
/// Iterations in flight finish in any order, so a value waits here until no earlier one can still come. The log is
/// thus always a prefix of each stream, and what a later attempt repeats is recognised by its path alone.
class LogOrder {
 public:
  LogOrder(PlanPtr plan, Log& log, uint64_t max_bytes) : plan_(std::move(plan)), log_(log), max_bytes_(max_bytes) {}

  void add(protocol::LoggedValue value);
  /// Every participant has finished the iterations before the checkpoint, and has sent what they logged.
  void release_before(const runtime::CheckpointName& checkpoint);
  /// Nothing more will come, from this attempt or another.
  void release_all();

 private:
  /// Within an iteration, nodes are in program order.
  using Held = std::map<Path, std::map<NodeId, LogEntry>>;

  bool first_is_ready(const LogStream& stream, const Held& held) const;
  bool is_next(const LogStream& stream, const Path& path) const;
  void release_first(const LogStream& stream, Held& held);

  PlanPtr plan_;
  Log& log_;
  uint64_t max_bytes_;
  std::map<LogStream, Held> held_;
  uint64_t held_bytes_ = 0;
};

/// About what an entry takes in memory and in the store.
uint64_t footprint_of(const LogEntry& entry);

}  // namespace loomsplit::coordinator
