// How a run leaves workers that are drained or stopping. If it can't take its work elsewhere, it stays on drained
// ones until it has finished, and waits for others in the place of stopping ones.
#include <algorithm>

#include "coordinator/scheduler/run.h"

namespace loomsplit::coordinator {
namespace {

/// After a move that was called off, or a plan that didn't fit.
constexpr Duration kLookAgainAfter = std::chrono::seconds(10);

}  // namespace

void Run::leave(const protocol::WorkerId& worker, const std::string& cause) {
  const bool has_just_begun = attempt().age().value_or(kShortestStint) < kShortestStint;
  if (has_just_begun && attempt().reading().all_iterations == 0) return set_back({worker, cause, /*strikes=*/0});
  planner_->forced_moves.insert(record().attempts);
  move(phase::Stop::Purpose::move, fmt::format("worker {} {}", worker, cause));
}

void Run::heed_notice() {
  const auto stopping = std::ranges::find_if(crew(), [](const Worker* one) { return one->stopping_since.has_value(); });
  if (stopping == crew().end()) return;
  if (in<phase::Compiling>()) return wait_again();
  if (!heeds_notice() || may_hear_of_old_checkpoint()) return;
  in<phase::Working>()->has_notice = true;
  if (in<phase::Executing>()) leave((*stopping)->hello.id, "was stopped");
}

/// Workers with no more room than `too_few_bytes` have been tried, and won't do.
void Run::leave_drained(uint64_t too_few_bytes) {
  if (context_.registry.cluster().drained.empty()) return;
  const auto drained = std::ranges::find_if(crew(), &Worker::drained);
  if (drained == crew().end()) return;
  const protocol::WorkerId worker = (*drained)->hello.id;
  std::vector<Worker*> others = context_.pool.sound(context_.now(), id_);
  if (others.empty()) return;
  if (in<phase::Compiling>()) return wait_again();
  if (!in<phase::Executing>() || !can_checkpoint() || may_hear_of_old_checkpoint()) return;
  if (too_few_bytes == 0 && context_.now() < in<phase::Working>()->stays_until) return;

  // Other runs may keep their memory for longer than this one needs to finish.
  const auto room_on = [this](const Worker* other) { return other->room_for(id_); };
  std::erase_if(others, [&](const Worker* other) { return room_on(other) <= too_few_bytes; });
  if (others.empty()) return;

  const auto leave_for = [this, worker](const CompiledPlan& plan) {
    in<phase::Working>()->stays_until = context_.now() + kLookAgainAfter;
    leave(worker, "was drained");
    if (!in<phase::Stopping>()) return;
    planner_->note_need(plan);
    in<phase::Stopping>()->stop.elsewhere = {plan.width(), plan.most_memory_bytes()};
  };
  const auto has_the_memory = [&, bytes = attempt().plan().most_memory_bytes()](const Worker* other) {
    return room_on(other) >= bytes;
  };
  const size_t allowed = planner_->wanted();
  if (std::min<size_t>(std::ranges::count_if(others, has_the_memory), allowed) >= crew().size())
    return leave_for(attempt().plan());

  others.resize(std::min(others.size(), allowed));
  partition::Target target = context_.pool.target_for(others);
  target.use_every_worker = planner_->chose_its_width();
  in<phase::Working>()->stays_until = Instant::max();
  const uint64_t room = room_on(std::ranges::min(others, {}, room_on));
  const auto on_plan = [this, leave_for, room, bytes = target.memory_bytes](const Result<PlanPtr>& result) {
    in<phase::Working>()->stays_until = context_.now() + kLookAgainAfter;
    if (!in<phase::Executing>() || std::ranges::none_of(crew(), &Worker::drained)) return;
    const auto* plan = std::get_if<PlanPtr>(&result);
    const uint64_t needed = plan != nullptr ? (*plan)->most_memory_bytes() : UINT64_MAX;
    if (needed <= room) return leave_for(**plan);
    leave_drained(std::min(bytes, needed - 1));  // A plan is made for the memory of its smallest worker.
  };
  context_.plans.plan(planner_->source, target, requester(), in_this_phase(on_plan));
}

}  // namespace loomsplit::coordinator
