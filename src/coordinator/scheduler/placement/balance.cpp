#include "coordinator/scheduler/placement/balance.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "coordinator/scheduler/plans/pace.h"

namespace loomsplit::coordinator {
namespace {

/// Beyond one in so many, the slow machines together do too much of the work.
constexpr size_t kMachinesForOneLeftOut = 3;

const Lag& lag_of(const Team& machine) { return machine.front()->machine->lag; }

}  // namespace

std::vector<Worker*> by_pace(const WorkerPool& pool, const std::vector<Worker*>& workers, bool may_leave_out) {
  std::vector<Team> machines = Roster(workers).by_machine;
  std::ranges::stable_sort(
      machines, {}, [](const Team& machine) { return lag_of(machine).sits_out() ? lag_of(machine).times() : 0; });
  const size_t fewest = machines.size() - (may_leave_out ? machines.size() / kMachinesForOneLeftOut : 0);
  while (machines.size() > fewest && lag_of(machines.back()).sits_out()) machines.pop_back();
  std::ranges::stable_sort(machines, std::greater{}, [&](const Team& machine) {
    return std::pair(machine.size(), pool.quickness_of(*machine.front()).first * lag_of(machine).pace());
  });
  std::vector<Worker*> ordered;
  for (const Team& machine : machines) ordered.insert(ordered.end(), machine.begin(), machine.end());
  return ordered;
}

void cut_to_lags(partition::Target& target, const std::vector<Worker*>& workers) {
  for (size_t seat = 0; seat < workers.size(); ++seat) {
    if (seat == 0 || target.machines[seat] != target.machines[seat - 1])
      target.speeds[target.machines[seat]].pace *= workers[seat]->machine->lag.pace();
  }
}

double capacity_of(std::span<Worker* const> workers) {
  double capacity = 0;
  for (const Worker* worker : workers) capacity += worker->machine->lag.pace();
  return capacity;
}

std::string describe_lags(const std::vector<Worker*>& workers, const Placement& placement) {
  constexpr size_t kMostNamed = 24;
  std::set<const Machine*> used;
  for (const Worker* worker : workers) used.insert(worker->machine);
  std::vector<Team> lagging = placement.machines();
  std::erase_if(lagging, [&](const Team& machine) {
    return used.contains(machine.front()->machine) ? lag_of(machine).pace() == 1 : !lag_of(machine).sits_out();
  });
  std::ranges::stable_sort(lagging, std::greater{}, [](const Team& machine) { return lag_of(machine).times(); });
  std::vector<std::string> names;
  size_t smaller = 0;
  for (const Team& machine : lagging) {
    const bool is_used = used.contains(machine.front()->machine);
    smaller += is_used ? 1 : 0;
    if (names.size() < kMostNamed)
      names.push_back(fmt::format("{} {:.1f}{}", machine.front()->hello.machine, lag_of(machine).times(),
                                  is_used ? "" : " (left out)"));
  }
  return fmt::format("{} machines, with smaller pieces for {}, and without {} slow ones. Times slower: {}", used.size(),
                     smaller, lagging.size() - smaller, fmt::join(names, ", "));
}

Busiest Busiest::of(const WorkerPool& pool, const CompiledPlan& plan, const std::vector<Team>& teams) {
  const std::vector<float>& work = plan.placement.chosen.prediction.work_by_rank;
  Busiest most;
  for (size_t rank = 0; rank < work.size(); ++rank) {
    const Worker& head = *teams[rank].front();
    const double time = work[rank] / pool.quickness_of(head).first;
    most = {std::max(most.as_planned, time), std::max(most.with_lags, time * head.machine->lag.times())};
  }
  return most;
}

double iteration_with(const partition::Prediction& predicted, double lag) {
  return predicted.iteration * (1 + busy_share(predicted) * (lag - 1));
}

double iteration_on(const WorkerPool& pool, const Lineup& lineup) {
  return iteration_with(lineup.plan->placement.chosen.prediction, Busiest::of(pool, *lineup.plan, lineup.teams).lag());
}

}  // namespace loomsplit::coordinator
