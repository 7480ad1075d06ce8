// How a run keeps an attempt that has lost its scheduler.
#include "coordinator/scheduler/run.h"

namespace loomsplit::coordinator {

/// An attempt whose end is on record stays ended: its chunks may have been collected since.
void Run::inherit() {
  const RunRecord& record = this->record();
  if (record.has_just_moved()) return wait_again();
  if (!record.failures.empty() && record.failures.back().attempt == record.attempts) return;
  context_.queue.charge(record.user, record.workers, context_.now());
  await_claims({.cause = "the scheduler changed", .strikes = 0});
}

void Run::orphan(const Setback& if_given_up) {
  if (phase_ != Phase::executing || stop_) return;
  checkpoints_->end_attempt();
  detail_->get().report = attempt_report();
  context_.host.discard(std::move(attempt_));
  for (Worker* worker : std::exchange(workers_, {})) worker->seats.erase(id_);
  await_claims(if_given_up);
}

void Run::await_claims(Setback if_given_up) {
  enter(Phase::adopting);
  adoption_ = std::make_unique<Adoption>(context_, record(), std::move(if_given_up));
}

bool Run::claim(Worker& worker, protocol::AttemptClaim claim) {
  // This scheduler may be deposed before the result is durable.
  if (phase_ == Phase::storing && !finishers_.empty() && claim.attempt.number == record().attempts) {
    finishers_.push_back(worker.channel);
    return true;
  }
  return adoption_ && adoption_->accept(worker, std::move(claim));
}

void Run::lose(Worker& worker, const Setback& setback) { adoption_ ? adoption_->withdraw(worker) : set_back(setback); }

void Run::pursue_adoption(bool stranded) {
  if (!adoption_) return;
  if (adoption_->is_hopeless(stranded)) return set_back(Setback(adoption_->if_given_up()));
  if (!most_workers() || !adoption_->is_whole()) return;
  // Compiling gives the same plan again, so none is stored.
  fetching_ = true;
  context_.plans.plan(source_, adoption_->charter().target.value_or(partition::Target{}), errand(),
                      in_this_phase([this](const Result<PlanPtr>& result) {
                        end_fetch();
                        if (const auto* problem = std::get_if<Problem>(&result)) return stumble(*problem, "compiling");
                        if (adoption_->is_whole()) adopt(std::get<PlanPtr>(result));
                      }));
}

void Run::adopt(const PlanPtr& plan) {
  if (!adoption_->fits(*plan, detail_->get())) return set_back(Setback(adoption_->if_given_up()));
  enter(Phase::executing);
  stint_ = {context_.now()};
  const std::unique_ptr<Adoption> adoption = std::move(adoption_);
  workers_ = adoption->workers();
  const protocol::AttemptId attempt{id_, record().attempts};
  checkpoints_->adopt_attempt(attempt.number, plan, workers_);
  CheckpointOrders orders;
  for (const runtime::CheckpointName& name : adoption->charter().resumed) orders.resumes.push_back({name});
  attempt_ = std::make_unique<Attempt>(context_, attempt, plan, workers_, detail_->get(), std::move(orders));
  attempt_->adopt();
  ++context_.counters.attempts_adopted;
}

}  // namespace loomsplit::coordinator
