#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>

#include "protocol/to_scheduler.h"
#include "protocol/to_worker.h"

namespace loomsplit::protocol {

/// What a worker has said of one attempt, and would have to say again to a scheduler that adopts it.
///
/// Only logged values can pile up. The attempt can't wait for them to be saved, since the log may be waiting for an
/// earlier loop of this very worker. So at twice `log_backlog_bytes` the oldest values are dropped, and the attempt
/// can't be adopted until they are saved, in the log or with a checkpoint.
class ReplayBuffer {
 public:
  explicit ReplayBuffer(const StartAttempt& order)
      : claim_{order.attempt, order.plan_key, order.charter},
        saves_(order.saves),
        max_log_bytes_(order.log_backlog_bytes) {}

  void said(ToScheduler message);
  void heard(const StartAttempt& /*order*/) { lacks_plan_ = false; }
  void heard(const CheckpointSettled& order);
  void heard(const LogSaved& order);

  /// How far the values here are from `log_backlog_bytes`.
  size_t room() const { return max_log_bytes_ - std::min(log_bytes_, max_log_bytes_); }
  AttemptClaim claim() const;
  /// The answer to `Adopt`. It counts as unsaid, until it is said again.
  std::vector<ToScheduler> take_back(const Adopt& order, size_t piece_bytes = kLogPieceBytes);

 private:
  void keep(Logged logged);

  AttemptClaim claim_;
  std::set<NodeId> saves_;  ///< These go on when the log is truncated.
  size_t max_log_bytes_;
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
