#include "coordinator/scheduler/placement/ground.h"

#include <algorithm>

namespace loomsplit::coordinator {

Ground::Ground(WorkerPool& pool, RosterPtr usable) : roster(std::move(usable)), pool_(pool) {
  pool.update_speeds();
  std::multimap<std::pair<double, double>, const Workers*, std::greater<>> by_speed;
  for (const Workers& machine : roster->by_machine) by_speed.emplace(pool.quickness_of(*machine.front()), &machine);
  for (const auto& [speed, machine] : by_speed) {
    by_speed_.push_back(machine);
    machines.push_back(*machine);
    cores += std::min<size_t>(machine->size(), machine->front()->hello.speed.cores);
    has_lags |= machine->front()->machine->lag.pace() < 1;
  }
  if (has_lags) {
    std::ranges::stable_sort(machines, std::greater{}, [&](const Workers& machine) {
      return pool.quickness_of(*machine.front()).first * machine.front()->machine->lag.pace();
    });
  }
  for (const Workers& machine : machines) workers.insert(workers.end(), machine.begin(), machine.end());
  for (const Worker* worker : workers) {
    slowdown = std::max(slowdown, worker->slowdown);
    if (worker->slowdown == 1) ++quick;
    total_bytes += worker->hello.memory_bytes;
    least_bytes = std::min(least_bytes, worker->hello.memory_bytes);
    most_bytes = std::max(most_bytes, worker->hello.memory_bytes);
  }
}

Ground::Workers Ground::largest_first(uint64_t least_memory) const {
  std::vector<const Workers*> by_size = by_speed_;
  std::ranges::stable_sort(by_size, std::greater{}, [](const Workers* machine) {
    return std::pair(machine->front()->slowdown == 1, machine->size());
  });
  Workers all;
  for (const Workers* machine : by_size) all.insert(all.end(), machine->begin(), machine->end());
  std::erase_if(all,
                [&](const Worker* worker) { return worker->hello.memory_bytes < std::min(least_memory, most_bytes); });
  return all;
}

const std::shared_ptr<const partition::Target>& Ground::target(uint64_t least_memory) {
  auto& target = targets_[least_memory];
  if (!target) target = pool_.shared_target_for(largest_first(least_memory));
  return target;
}

}  // namespace loomsplit::coordinator
