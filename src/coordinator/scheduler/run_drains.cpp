// How a run leaves drained workers. One that can't take its work elsewhere finishes where it is.
#include <algorithm>

#include "coordinator/scheduler/run.h"

namespace loomsplit::coordinator {
namespace {

/// After a move that was called off, or a plan that didn't fit.
constexpr Duration kLookAgainAfter = std::chrono::seconds(10);

}  // namespace

void Run::leave_drained(const protocol::WorkerId& worker, uint64_t too_few_bytes) {
  std::vector<Worker*> others = context_.pool.usable(context_.now());
  std::erase_if(others, [&](const Worker* other) { return other->hello.memory_bytes <= too_few_bytes; });
  if (others.empty()) return;
  if (in<phase::Compiling>()) return wait_again();
  if (!in<phase::Executing>() || !can_checkpoint()) return;
  if (too_few_bytes == 0 && context_.now() < current_stint().next_drain_check) return;

  const auto leave = [this, worker] {
    current_stint().next_drain_check = context_.now() + kLookAgainAfter;
    const bool has_just_begun = attempt().age().value_or(kShortestStint) < kShortestStint;
    if (has_just_begun && attempt().reading().all_iterations == 0)
      return set_back({worker, "was drained", /*strikes=*/0});
    current_stint().workers_to_move_to = context_.pool.usable(context_.now()).size();
    move(/*set_aside=*/false, fmt::format("worker {} was drained", worker));
  };
  const auto has_the_memory = [bytes = attempt().plan().most_memory_bytes()](const Worker* other) {
    return other->hello.memory_bytes >= bytes;
  };
  const size_t allowed = *context_.limits_of(record().user).max_workers;
  if (std::min<size_t>(std::ranges::count_if(others, has_the_memory), allowed) >= crew().size()) return leave();

  others.resize(std::min<size_t>({others.size(), wanted_workers(), allowed}));
  partition::Target target = context_.pool.target_for(others);
  target.use_every_worker = chose_its_width();
  current_stint().next_drain_check = Instant::max();
  const auto on_plan = [this, worker, leave, bytes = target.memory_bytes](const Result<PlanPtr>& result) {
    current_stint().next_drain_check = context_.now() + kLookAgainAfter;
    if (!in<phase::Executing>() || std::ranges::none_of(crew(), &Worker::drained)) return;
    const auto* plan = std::get_if<PlanPtr>(&result);
    if (plan != nullptr && (*plan)->most_memory_bytes() <= bytes) return leave();
    leave_drained(worker, bytes);  // A plan is made for the memory of its smallest worker.
  };
  context_.plans.plan(source_, target, requester(), in_this_phase(on_plan));
}

}  // namespace loomsplit::coordinator
