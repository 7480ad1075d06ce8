// How a run keeps an attempt that has lost its scheduler.
#include "coordinator/scheduler/runs/run.h"

namespace loomsplit::coordinator {
namespace {

/// A run that has ended waits this long for its attempt to be adopted.
constexpr Duration kLongestLastAdoption = std::chrono::seconds(10);
/// Shorter attempts pay for no write.
constexpr Duration kPlanStoredAfter = std::chrono::seconds(1);

}  // namespace

bool Run::may_have_attempt(const Context& context, const RunRecord& record) {
  if (!has_ended(record.state)) return record.state == RunState::running;
  // Earlier releases never cleared `crew`.
  return record.resumable && record.crew != 0 &&
         context.registry.age() - record.ended_age < to_seconds(protocol::kOrphanTimeout);
}

/// An attempt whose end is on record stays ended: its chunks may have been collected since.
void Run::inherit() {
  const RunRecord& record = this->record();
  if (!has_ended(record.state) && record.has_just_moved()) return wait_again();
  if (record.has_just_moved() || (!record.failures.empty() && record.failures.back().attempt == record.attempts))
    return;
  await_claims({.cause = "the scheduler changed", .strikes = 0});
}

void Run::orphan(const Setback& if_given_up) {
  if (!is_working()) return;
  close_attempt();
  await_claims(if_given_up);
}

void Run::await_claims(Setback if_given_up) {
  enter(phase::Adopting{{}, std::make_unique<Adoption>(context_, record(), std::move(if_given_up))});
}

bool Run::claim(Worker& worker, protocol::AttemptClaim claim) {
  // This scheduler may be deposed before the result is durable.
  auto* storing = in<phase::Storing>();
  if (storing && !storing->finishers.empty() && claim.attempt.number == record().attempts) {
    storing->finishers.emplace_back(worker.channel, claim.attempt);
    return true;
  }
  return in<phase::Adopting>() && in<phase::Adopting>()->adoption->accept(worker, std::move(claim));
}

void Run::lose(Worker& worker, const Setback& setback) {
  in<phase::Adopting>() ? in<phase::Adopting>()->adoption->withdraw(worker) : set_back(setback);
}

bool Run::may_heed_notice(Duration age) const {
  const auto* adopting = in<phase::Adopting>();
  if (adopting == nullptr || is_winding_down() || !adopting->adoption->may_have_work()) return false;
  return age < protocol::kLeaversPatience || adopting->awaited == phase::Preparing::Awaited::plan;
}

bool Run::may_hear_of_old_checkpoint() const {
  constexpr Duration kLongestAwaited = std::chrono::seconds(10);
  return attempt().has_unknown_chunks() && stint() < kLongestAwaited;
}

void Run::pursue_adoption(bool stranded) {
  if (!in<phase::Adopting>()) return;
  const Adoption& adoption = *in<phase::Adopting>()->adoption;
  if (adoption.is_hopeless(stranded)) return set_back(Setback(adoption.if_given_up()));
  if (is_winding_down()) {
    if (adoption.age() > kLongestLastAdoption || (detail_ && !checkpoints_->is_on())) return let_go();
    if (!adoption.has_claims()) return;  // Its detail may be another build's, which must stay as it is.
  }
  if (!prepare() || !fetch_stored_plan() || !adoption.is_whole()) return;
  // If none was stored, compiling gives the same plan again.
  await(phase::Preparing::Awaited::plan, "");
  context_.plans.plan(planner_->source, adoption.charter().target.value_or(partition::Target{}), requester(),
                      in_this_phase([this, &adoption](const Result<PlanPtr>& result) {
                        end_fetch();
                        if (const auto* problem = std::get_if<Problem>(&result)) return stumble(*problem, "compiling");
                        if (adoption.is_whole()) adopt(std::get<PlanPtr>(result));
                      }));
}

void Run::leave_plan_for_successor() {
  if (stint() < kPlanStoredAfter) return;
  const StoredPlan plan{record().attempts, context_.plans.stored_form(attempt().shared_plan())};
  if (!plan.blob.chunks.empty() && std::exchange(detail_->get().plan, plan) != plan) detail_->save();
}

/// Returns false while it is being read. A restart can use it too, if the attempt turns out to be lost.
bool Run::fetch_stored_plan() {
  const StoredPlan& plan = detail_->get().plan;
  if (plan.attempt != record().attempts || std::exchange(in<phase::Adopting>()->has_sought_plan, true)) return true;
  await(phase::Preparing::Awaited::plan, "");
  context_.plans.load(planner_->source, plan.blob, requester(), in_this_phase([this] { end_fetch(); }));
  return false;
}

void Run::adopt(const PlanPtr& plan) {
  Adoption& adoption = *in<phase::Adopting>()->adoption;
  if (!adoption.fits(*plan, detail_->get())) return set_back(Setback(adoption.if_given_up()));
  Slots::Booking booking = adoption.take_booking();
  booking.form_teams(plan->ranks, adoption.teams(plan->ranks.size()));
  note_plan(plan, booking.teams(), /*is_makeshift=*/strain_of(*plan, booking.teams()) > 1);
  const protocol::AttemptId id{id_, record().attempts};
  checkpoints_->adopt_attempt(id.number, plan, heads_of(booking.teams()));
  CheckpointOrders orders;
  const protocol::Charter& charter = adoption.charter();
  for (size_t index = 0; index < charter.resumed.size(); ++index)
    orders.resumes.push_back({.name = charter.resumed[index], .inner = charter.resumed_inner[index]});
  auto adopted = std::make_unique<Attempt>(context_, id, plan, booking.teams(), detail_->get(), std::move(orders));
  execute({std::move(booking), std::move(adopted)});
  attempt().adopt();
  ++context_.counters.attempts_adopted;
  if (!is_winding_down()) return;
  can_checkpoint() ? begin_stop(phase::Stop::Purpose::ended, "", kLastCheckpointAfterAdoption) : let_go();
}

}  // namespace loomsplit::coordinator
