// Why a new scheduler may adopt a running attempt. Executors hear from a scheduler only to mark checkpoints and to skip
// work after a failure, so losing one changes no value. Its successor must learn every logged value, failure and
// checkpoint part that isn't durable, before anything that vouches for it:
// - Only the last attempt on record is adopted, and not once its end is on record (`Run::inherit`). That of a cancelled
//   run ends with `RunRecord::crew`.
// - Each claim names the plan that was stored or is compiled again, checkpoints that the record covers, and no more
// saved values
//   than the record has (`Adoption::fits`). So moments mean the same to both sides, and the log has no gap.
// - A worker tells of an attempt only the scheduler that started or adopted it (`AttemptLine`), so no scheduler hears
//   the end of a stream without its beginning.
// - A worker forgets a value that it has sent only when told that it is durable. If it must drop one sooner, it refuses
//   adoption until then, or until a checkpoint in the detail skips it, and so has kept it (`ReplayBuffer`).
// - On adoption it replays values, then the failure, frontier, parts and result, ahead of the messages that wait. They
//   could have been said in that order at first. That holds again if this adoption is cut short.
// - The leader names the last checkpoint that was settled (`SettledBefore`), so each mark is settled once. A repeated
//   value is known by its path (`LogOrder::add`).
// - No chunk is collected until every worker has ended its replay, nor while word of its chunks waits behind logged
//   values. A finished worker stays until the result is durable.
//
// If any condition fails, the run restarts from its checkpoints, which is always right.
#pragma once

#include "coordinator/scheduler/runs/attempt.h"

namespace loomsplit::coordinator {

/// Gathers the workers of an attempt that has lost its scheduler, as they join and claim their parts.
///
/// An attempt's number is used once, and each of its seats is given to one process. So a claim for each seat and rank
/// of the number on record shows that the whole attempt is there. Each claimant has an assignment meanwhile.
class Adoption {
 public:
  /// `if_given_up` is what then goes on record.
  Adoption(Context& context, const RunRecord& record, Setback if_given_up);

  /// Returns false if the claim is for another attempt.
  bool accept(Worker& worker, protocol::AttemptClaim claim);
  /// The worker is lost, and may come back.
  void withdraw(Worker& worker);
  void pulse(const Worker& worker, const protocol::AttemptPulse& pulse);
  /// As far as their leaders have told, which needs no plan.
  std::vector<LoopReport> loops() const;

  Duration age() const { return context_.now() - began_; }
  bool has_claims() const { return !members_.empty(); }
  /// A claimant has told of work that a restart would lose, or has only just come.
  bool may_have_work() const;
  bool is_whole() const { return seated_ == width_; }
  /// A part has failed, or the missing ones are no longer expected. `stranded` says that most workers are known to be
  /// alive and out of reach, in which case the next scheduler may find the attempt whole.
  bool is_hopeless(bool stranded) const;
  const Setback& if_given_up() const { return if_given_up_; }

  // Once it is whole.
  const protocol::Charter& charter() const { return members_.begin()->second.claim.charter; }
  /// By rank, as the claims have them.
  std::vector<Team> teams(size_t ranks) const;
  /// Whether the workers are those on record, run this plan, and have passed over no logged value that the detail
  /// lacks.
  bool fits(const CompiledPlan& plan, const RunDetail& detail) const;
  Slots::Booking take_booking() { return std::move(booking_); }

  /// Ends the claimants' parts.
  void dismiss(bool returning);

 private:
  struct Member {
    Worker* worker = nullptr;
    protocol::AttemptClaim claim;
    Instant claimed_at;
    std::vector<runtime::LoopStats> counts;
    bool has_worked = false;
  };

  Context& context_;
  const protocol::AttemptId id_;
  const uint32_t width_;
  const ProcessMark crew_;
  Slots::Booking booking_;
  const Setback if_given_up_;
  const Instant began_ = context_.now();
  Instant changed_ = began_;
  std::map<std::pair<uint32_t, uint8_t>, Member> members_;  ///< By seat and berth.
  uint32_t seated_ = 0;
};

}  // namespace loomsplit::coordinator
