#pragma once

#include <deque>
#include <map>
#include <optional>

#include "protocol/to_scheduler.h"
#include "protocol/to_worker.h"

namespace loomsplit::protocol {

/// What a worker has said of one attempt, and would have to say again to a scheduler that adopts it.
///
/// Only logged values can pile up. At `max_log_bytes` an attempt that has no scheduler must stop computing. One that
/// has a scheduler can't wait, since the log may be waiting for an earlier loop of this very worker. So at twice that
/// the oldest values are dropped, and the attempt can't be adopted until they are saved.
class Recap {
 public:
  static constexpr size_t kMaxLogBytes = 16 << 20;

  explicit Recap(const StartAttempt& order, size_t max_log_bytes = kMaxLogBytes)
      : claim_{order.attempt, order.plan_key, order.charter}, saves_(order.saves), max_log_bytes_(max_log_bytes) {}

  /// Whether or not a scheduler hears it.
  void said(const ToScheduler& message);
  void heard(const StartAttempt& /*order*/) { lacks_plan_ = false; }
  void heard(const CheckpointSettled& order);
  void heard(const LogSaved& order);

  /// A message was lost for want of memory.
  void spoil() { spoilt_ = true; }

  bool is_full() const { return log_bytes_ >= max_log_bytes_; }
  AttemptClaim claim() const;
  /// The answer to `Adopt`.
  std::vector<ToScheduler> replay() const;

 private:
  bool is_whole() const { return !spoilt_ && !lacks_plan_ && dropped_.empty(); }
  void keep(const Logged& logged);

  AttemptClaim claim_;
  std::set<NodeId> saves_;  ///< These go on when the log is truncated.
  size_t max_log_bytes_;
  bool spoilt_ = false;
  bool lacks_plan_ = false;
  std::deque<LoggedValue> log_;
  size_t log_bytes_ = 0;
  LogMarks dropped_;
  plan::Moment frontier_;
  std::optional<OperationFailed> fault_;
  std::map<LoopId, CheckpointPart> parts_;             ///< The latest, since a loop has one under way at a time.
  std::map<LoopId, runtime::CheckpointName> settled_;  ///< The latest of each loop that this worker leads.
  std::optional<AttemptFinished> finished_;
  std::optional<AttemptFailed> failed_;
};

}  // namespace loomsplit::protocol
