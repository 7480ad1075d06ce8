// Whether any plan fits on some workers, whatever is predicted. A run fails for memory only if none does.
#include <algorithm>

#include "coordinator/scheduler/placement/chooser.h"

namespace loomsplit::coordinator {
namespace {

/// Half of their machines, or at last one worker, and then none. A plan that gathers can need more on each of many
/// workers than on few, and the smallest team sets the memory of all.
void narrow(std::vector<Worker*>& workers) {
  std::vector<size_t> starts;
  for (size_t index = 0; index < workers.size(); ++index) {
    if (index == 0 || workers[index]->machine != workers[index - 1]->machine) starts.push_back(index);
  }
  workers.resize(starts.size() > 1 ? starts[starts.size() / 2] : std::min<size_t>(1, workers.size() - 1));
}

/// Whether each team would lie on one machine.
bool keeps_teams_whole(const CompiledPlan& plan, std::span<Worker* const> workers) {
  for (const RankPlan& rank : plan.ranks) {
    if (workers.front()->machine != workers[rank.team - 1]->machine) return false;
    workers = workers.subspan(rank.team);
  }
  return true;
}

Demand demand_of(const CompiledPlan& plan) {
  return {plan.width(), plan.most_memory_bytes(), plan.target.machine_count() == 1};
}

}  // namespace

Choice Chooser::any_shape(const Shortfall& of_best) const {
  // Only a run that has had its turn may take a lesser plan in the place of one that waits for room.
  if (want_.slot_class == SlotClass::restart) {
    auto [lineup, missing] = search_shapes(want_.most_workers, Counting::free_memory);
    if (missing && want_.has_workers) return Compile{*std::move(missing)};
    if (lineup) return *std::move(lineup);
  }
  if (want_.has_workers) return Shortfall{Shortfall::Of::room, of_best.demand};
  if (of_best.of != Shortfall::Of::forecast) return of_best;

  auto [lineup, missing] = search_shapes(planner_.wanted(), Counting::all_memory);
  if (!lineup) return missing ? Choice(Compile{*std::move(missing)}) : Shortfall{Shortfall::Of::size};
  const Demand demand = demand_of(*lineup->plan);
  if (demand.width > want_.most_workers) return Shortfall{Shortfall::Of::allowance, demand};
  lineup = line_up(lineup->plan, Counting::free_memory);
  return lineup ? Choice(*std::move(lineup)) : Shortfall{Shortfall::Of::room, demand};
}

/// All machines, half as many, and so on down to one worker. And then the same without the smallest workers.
Chooser::Shapes Chooser::search_shapes(size_t most_workers, Counting counting) const {
  const auto if_allowed = [&](const PlanPtr& plan) {
    return plan && plan->width() <= most_workers ? line_up(plan, counting) : std::nullopt;
  };
  Shapes shapes{if_allowed(planner_.comeback.last_plan())};
  auto& [lineup, missing] = shapes;
  if (lineup) return shapes;

  const std::vector<PlanPtr> compiled = compiled_plans();
  const size_t widest = std::min<size_t>(planner_.wanted(), most_workers);
  for (Workers large = placement_.largest_first(); !large.empty() && !missing;) {
    uint64_t least_needed = UINT64_MAX;
    Workers workers(large.begin(), large.begin() + static_cast<ptrdiff_t>(std::min(large.size(), widest)));
    for (; !workers.empty() && !missing; narrow(workers)) {
      partition::Target target = planner_.target_among(context_.pool.target_for(workers), workers.size());
      target.use_every_worker = planner_.has_own_width_;
      for (const PlanPtr& plan : compiled) {
        if (have_one_shape(plan->target, target) && (lineup = if_allowed(plan))) return shapes;
      }
      // One that would fit has left the cache.
      if (const Needs* tried = planner_.tried(target); tried == nullptr || !seats(*tried, counting).empty()) {
        missing = context_.plans.plan_like(planner_.source, target);
      } else if (!tried->ranks.empty()) {
        least_needed = std::min(least_needed, std::ranges::max(tried->ranks, {}, &Needs::Rank::bytes_each).bytes_each);
      }
    }
    // A plan is made for the memory of its smallest worker, so those go next, unless some are too full for any.
    const uint64_t smallest = context_.pool.target_for(large).memory_bytes;
    const auto is_full = [&](const Worker* worker) {
      return counting == Counting::free_memory &&
             room_for(record_.id, *worker, placement_) < std::min(least_needed, smallest);
    };
    if (std::erase_if(large, is_full) == 0)
      std::erase_if(large, [&](const Worker* worker) { return worker->hello.memory_bytes == smallest; });
  }

  if (counting == Counting::free_memory) lineup = own_with_room();
  for (const PlanPtr& plan : compiled) {
    if (!lineup) lineup = if_allowed(plan);
  }
  return shapes;
}

/// The widest first, and then tuned ones.
std::vector<PlanPtr> Chooser::compiled_plans() const {
  std::vector<PlanPtr> plans = context_.plans.plans_of(planner_.source);
  std::erase_if(plans, [&](const PlanPtr& plan) {
    const bool run_has_a_say = context_.policy.team == 0 && plan->target.within_machine == partition::kSharedMemory;
    return run_has_a_say && plan->target.team != planner_.team_;
  });
  if (const PlanPtr last = planner_.comeback.last_plan(); last && std::ranges::count(plans, last) == 0)
    plans.push_back(last);
  std::ranges::stable_sort(plans, std::greater{},
                           [](const PlanPtr& plan) { return std::pair(plan->width(), !plan->target.is_hasty); });
  return plans;
}

std::vector<Team> Chooser::seats(const Needs& needs, Counting counting) const {
  return seat(needs, placement_, context_.pool, [&](const Worker& worker, uint64_t bytes) {
    return counting == Counting::all_memory ? bytes <= worker.hello.memory_bytes
                                            : placement_.has_room(worker, bytes, want_.slot_class, apart_from_);
  });
}

/// On the least busy workers if those suit its teams, or else wherever the teams fit.
std::optional<Lineup> Chooser::line_up(const PlanPtr& plan, Counting counting) const {
  const Workers workers =
      counting == Counting::free_memory ? placement_.pick(demand_of(*plan), want_.slot_class, apart_from_) : Workers();
  const bool suit =
      !workers.empty() && keeps_teams_whole(*plan, workers) && context_.pool.can_post(plan->target, workers);
  const std::vector<Team> teams = suit ? teams_as_planned(*plan, workers) : seats(Needs::of(*plan), counting);
  if (teams.empty()) return std::nullopt;
  const Lineup lineup{plan, teams, strain_of(*plan, teams)};
  return counting == Counting::free_memory ? suited_to_lags(lineup) : lineup;
}

}  // namespace loomsplit::coordinator
