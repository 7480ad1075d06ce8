// What a restart on any set of workers could have. Restarts, drains, waits and moves all ask here.
#include <algorithm>

#include "coordinator/scheduler/placement/planner.h"

namespace loomsplit::coordinator {
namespace {

/// Half of their machines, or at last one worker, and then none. A plan that gathers can need more on each of many
/// workers than on few, and the smallest team sets the memory of all.
void narrow(Planner::Workers& workers) {
  std::vector<size_t> starts;
  for (size_t index = 0; index < workers.size(); ++index) {
    if (index == 0 || workers[index]->machine != workers[index - 1]->machine) starts.push_back(index);
  }
  workers.resize(starts.size() > 1 ? starts[starts.size() / 2] : std::min<size_t>(1, workers.size() - 1));
}

bool have_one_shape(const partition::Target& one, const partition::Target& other) {
  return one.machines == other.machines && one.memory_bytes == other.memory_bytes && one.team == other.team &&
         one.within_machine == other.within_machine;
}

}  // namespace

std::optional<Lineup> Planner::kept_lineup(const Placement& placement, size_t allowance, bool bears_strain) const {
  std::optional<Lineup> lineup = comeback.lineup(placement, allowance);
  if (!lineup || (comeback.is_outgrown() && lineup->plan->width() < wanted())) return std::nullopt;
  return lineup->strain == 1 || (bears_strain && is_worth_keeping(*lineup)) ? lineup : std::nullopt;
}

Prospect Planner::prospect(const Placement& placement, size_t allowance, Counting counting) const {
  const auto seats = [&](const Needs& needs) {
    if (needs.width() > allowance) return std::vector<Team>();
    return seat(needs, placement, context_.pool, [&](const Worker& worker, uint64_t bytes) {
      return bytes <=
             (counting == Counting::all_memory ? worker.hello.memory_bytes : room_for(run_, worker, placement));
    });
  };
  const auto line_up = [&](const PlanPtr& plan) -> std::optional<Lineup> {
    const std::vector<Team> teams = plan ? seats(Needs::of(*plan)) : std::vector<Team>();
    if (teams.empty()) return std::nullopt;
    return Lineup{plan, teams, strain_of(*plan, teams)};
  };
  const auto if_roomy = [&](const std::optional<Lineup>& lineup) {
    return lineup && has_room(*lineup, run_, placement) ? lineup : std::nullopt;
  };

  Prospect prospect;
  auto& [lineup, missing] = prospect;
  if (counting == Counting::free_memory) lineup = if_roomy(kept_lineup(placement, allowance, /*bears_strain=*/true));
  if (!lineup) lineup = line_up(comeback.last_plan());
  if (lineup) return prospect;

  std::vector<PlanPtr> at_hand = context_.plans.plans_of(source);
  std::ranges::stable_sort(at_hand, std::greater{}, &CompiledPlan::width);
  for (Workers large = placement.largest_first(); !large.empty() && !missing;) {
    uint64_t least_needed = UINT64_MAX;
    Workers workers(large.begin(), large.begin() + std::min<ptrdiff_t>({std::ssize(large), wanted(),
                                                                        static_cast<ptrdiff_t>(allowance)}));
    for (; !workers.empty() && !missing; narrow(workers)) {
      partition::Target target = partition::first_workers(context_.pool.target_for(workers), workers.size());
      target.use_every_worker = has_own_width_;
      for (const PlanPtr& plan : at_hand) {
        if (have_one_shape(plan->target, target) && (lineup = line_up(plan))) return prospect;
      }
      const auto tried =
          std::ranges::find_if(tried_, [&](const Needs& one) { return have_one_shape(one.target, target); });
      // One that would fit has left the cache.
      if (tried == tried_.end() || !seats(*tried).empty()) {
        missing = context_.plans.plan_like(source, target);
      } else if (!tried->ranks.empty()) {
        least_needed = std::min(least_needed, std::ranges::max(tried->ranks, {}, &Needs::Rank::bytes_each).bytes_each);
      }
    }
    // A plan is made for the memory of its smallest worker, so those go next, unless some are too full for any.
    const uint64_t smallest = context_.pool.target_for(large).memory_bytes;
    const auto is_full = [&](const Worker* worker) {
      return counting == Counting::free_memory && room_for(run_, *worker, placement) < std::min(least_needed, smallest);
    };
    if (std::erase_if(large, is_full) == 0)
      std::erase_if(large, [&](const Worker* worker) { return worker->hello.memory_bytes == smallest; });
  }

  if (counting == Counting::free_memory) lineup = if_roomy(comeback.lineup(placement, allowance));
  for (const PlanPtr& plan : at_hand) {
    if (!lineup) lineup = line_up(plan);
  }
  return prospect;
}

void Planner::try_target(const partition::Target& target, const Requester& requester, std::function<void()> then) {
  constexpr Duration kRetryAfter = std::chrono::seconds(1);
  if (is_trying()) return;
  trying_ = requester.stop;
  next_try_ = context_.now() + kRetryAfter;
  context_.plans.plan(source, target, requester, [this, target, then = std::move(then)](const Result<PlanPtr>& result) {
    trying_.reset();
    const auto* plan = std::get_if<PlanPtr>(&result);
    if (plan == nullptr && std::get<Problem>(result).kind == ErrorKind::unavailable) return;
    const bool is_news =
        std::erase_if(tried_, [&](const Needs& one) { return have_one_shape(one.target, target); }) == 0;
    tried_.emplace_back(plan != nullptr ? Needs::of(**plan) : Needs()).target = target;
    if (is_news) next_try_ = {};
    then();
  });
}

}  // namespace loomsplit::coordinator
