#pragma once

#include <map>

#include "coordinator/scheduler/records/compiled.h"
#include "coordinator/scheduler/runs/log_sampler.h"
#include "protocol/to_scheduler.h"

namespace loomsplit::coordinator {

/// Puts one attempt's logged values in the interpreter's order, and appends them to the run's log.
///
/// Workers run ahead of one another, so a value waits here until nothing earlier can still log or fail. The log is
/// thus always a prefix of the interpreter's, and what a later attempt repeats is recognised by its path alone.
class LogOrder {
 public:
  struct Room {
    uint64_t bytes = 0;
    /// Then the log itself has no bound, and what doesn't fit must be computed again. Otherwise the log ends there.
    bool is_for_waiting = false;
  };

  /// Takes up the `early` values that other attempts kept. `sampler` gets the small ones for which the log has no room.
  LogOrder(PlanPtr plan, Log& log, EarlyValues& early, Room room, std::optional<LogSampler> sampler = {});

  /// The value may be a piece.
  void add(protocol::LoggedValue value);
  /// Whether that value is in the log, or waits for it.
  bool has(NodeId node, const Path& path) const;
  uint64_t held_bytes() const { return held_bytes_; }
  bool awaits_pieces() const { return missing_bytes_ > 0; }
  bool is_crowded() const { return room_.is_for_waiting && held_bytes_ - missing_bytes_ > room_.bytes / 2; }
  void for_each_held(const auto& visit) const {
    for (const auto& [moment, held] : held_) visit(held.entry);
  }
  /// All values before this moment have been added, and nothing before it fails.
  void release_before(const plan::Moment& moment);

  /// The log has come to values that had no room to wait, so it takes another attempt to go on.
  bool is_stuck() const { return room_.is_for_waiting && overflow_ < released_; }

  /// How far the log has taken each operation's values, for those that have moved since the last call.
  protocol::LogMarks take_marks() { return std::exchange(marks_, {}); }

  /// The values that a checkpoint skips must be stored with it, even if they wait for an earlier loop. This says
  /// whether that can be done, and isn't about to be needless.
  bool can_keep(const runtime::CheckpointName& checkpoint) const;
  /// Adds them to the early values.
  void keep(const runtime::CheckpointName& checkpoint);

 private:
  struct Held {
    NodeId node = 0;
    LogStream stream;
    Path place;  ///< For `Log::latest`.
    LogEntry entry;
    uint64_t bytes = 0;  ///< Its footprint, once all its pieces have come.
    bool kept = false;
  };

  void restore();
  void forget_logged();
  bool is_overfull() const;
  void overflow_at(plan::Moment moment, EarlyValue value);
  bool can_sample(const Type& type, ByteView data) const;
  void mark(NodeId node, const Path& place);

  PlanPtr plan_;
  Log& log_;
  EarlyValues& early_;
  Room room_;
  std::optional<LogSampler> sampler_;
  std::map<plan::Moment, Held> held_;
  uint64_t held_bytes_ = 0;
  uint64_t missing_bytes_ = 0;  ///< Of those.
  protocol::LogMarks marks_;
  plan::Moment overflow_ = plan::end_of_run();  ///< Of the first value that is known not to fit.
  std::optional<EarlyValue> overflowing_;       ///< That value.
  plan::Moment released_;
};

/// For the values of `ls.log`, given the `Policy`'s setting.
LogOrder::Room room_for_log(const CompiledPlan& plan, uint64_t max_logged_bytes);

}  // namespace loomsplit::coordinator
