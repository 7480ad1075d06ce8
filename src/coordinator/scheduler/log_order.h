#pragma once

#include <map>

#include "coordinator/scheduler/compiled.h"
#include "coordinator/scheduler/log_sampler.h"
#include "protocol/to_scheduler.h"

namespace loomsplit::coordinator {

/// Puts one attempt's logged values in the interpreter's order, and appends them to the run's log.
///
/// Workers run ahead of one another, so a value waits here until nothing earlier can still log or fail. The log is
/// thus always a prefix of the interpreter's, and what a later attempt repeats is recognised by its path alone.
class LogOrder {
 public:
  /// `sampler` gets the small values for which the log has no room.
  LogOrder(PlanPtr plan, Log& log, uint64_t max_bytes, std::optional<LogSampler> sampler = {})
      : plan_(std::move(plan)), log_(log), max_bytes_(max_bytes), sampler_(std::move(sampler)) {}

  /// The value may be a piece.
  void add(protocol::LoggedValue value);
  /// Whether that value is in the log, or waits for it.
  bool has(NodeId node, const Path& path) const;
  uint64_t held_bytes() const { return held_bytes_; }
  bool awaits_pieces() const { return missing_bytes_ > 0; }
  void for_each_held(const auto& visit) const {
    for (const auto& [moment, held] : held_) visit(held.entry);
  }
  /// All values before this moment have been added, and nothing before it fails.
  void release_before(const plan::Moment& moment);

  /// How far the log has taken each operation's values, for those that have moved since the last call.
  protocol::LogMarks take_marks() { return std::exchange(marks_, {}); }

  /// The values that a checkpoint skips must be stored with it, even if they wait for an earlier loop. This says
  /// whether those are all at hand, and few enough.
  bool can_keep(const runtime::CheckpointName& checkpoint) const;
  /// Returns them, with what is left of those that were kept before.
  std::vector<EarlyValue> keep(const runtime::CheckpointName& checkpoint);
  /// Takes up what an earlier attempt kept.
  void restore(const std::vector<EarlyValue>& values);

 private:
  struct Held {
    NodeId node = 0;
    LogStream stream;
    Path place;  ///< For `Log::latest`.
    LogEntry entry;
    uint64_t bytes = 0;  ///< Its footprint, once all its pieces have come.
    bool kept = false;
  };

  void overflow_at(plan::Moment moment);
  bool can_sample(const Type& type, ByteView data) const;
  void mark(NodeId node, const Path& place);

  PlanPtr plan_;
  Log& log_;
  uint64_t max_bytes_;
  std::optional<LogSampler> sampler_;
  std::map<plan::Moment, Held> held_;
  uint64_t held_bytes_ = 0;
  uint64_t missing_bytes_ = 0;  ///< Of those.
  /// Kept values for which the log has no room. No attempt computes them again, and each must find that they don't fit.
  std::vector<EarlyValue> kept_beyond_;
  protocol::LogMarks marks_;
  plan::Moment overflow_ = plan::end_of_run();  ///< Of the first value that is known not to fit.
};

/// About what an entry takes in memory and in the store.
uint64_t footprint_of(const LogEntry& entry);

}  // namespace loomsplit::coordinator
