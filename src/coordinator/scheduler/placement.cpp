#include "coordinator/scheduler/placement.h"

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

struct Machine {
  std::vector<Worker*> taken;
  std::vector<Worker*> spare;
};

/// A machine that is in use already; else the smallest that is enough; else the largest.
Machine& next_machine(std::vector<Machine>& machines, size_t wanted) {
  return *std::ranges::max_element(machines, {}, [&](const Machine& machine) {
    const auto spare = std::ssize(machine.spare);
    const bool enough = machine.spare.size() >= wanted;
    return std::tuple(spare > 0, !machine.taken.empty(), enough, enough ? -spare : spare);
  });
}

/// Rank 0 usually gathers a run's sums, at a message for each machine. So runs that share machines start at
/// different ones. `machines` are largest first, and stay so.
void start_at_least_led(std::vector<Machine>& machines) {
  const auto largest = std::ranges::equal_range(machines, machines.front().taken.size(), std::greater{},
                                                [](const Machine& machine) { return machine.taken.size(); });
  std::ranges::rotate(largest, std::ranges::min_element(largest, {}, [](const Machine& machine) {
                        return std::ranges::count_if(machine.taken.front()->seats,
                                                     [](const auto& seat) { return seat.second.rank == 0; });
                      }));
}

/// `candidates` are in rank order, and at least `width` many.
std::vector<Worker*> pack(const std::vector<Worker*>& candidates, size_t width) {
  std::vector<size_t> loads;
  for (const Worker* worker : candidates) loads.push_back(worker->load());
  std::ranges::nth_element(loads, loads.begin() + static_cast<ptrdiff_t>(width) - 1);
  const size_t highest_load = loads[width - 1];

  std::vector<Machine> machines;
  size_t wanted = width;
  for (size_t i = 0; i < candidates.size(); ++i) {
    Worker* worker = candidates[i];
    if (i == 0 || worker->hello.machine != candidates[i - 1]->hello.machine) machines.emplace_back();
    if (worker->load() == highest_load) machines.back().spare.push_back(worker);
    if (worker->load() < highest_load) {
      machines.back().taken.push_back(worker);
      --wanted;
    }
  }
  while (wanted > 0) {
    Machine& machine = next_machine(machines, wanted);
    machine.spare.resize(std::min(wanted, machine.spare.size()));
    wanted -= machine.spare.size();
    std::vector<Worker*> merged;
    std::ranges::merge(machine.taken, machine.spare, std::back_inserter(merged), in_rank_order);
    machine = {.taken = std::move(merged)};
  }

  // Largest first, so that equal shapes give equal targets, and share a plan.
  std::ranges::stable_sort(machines, std::greater{}, [](const Machine& machine) { return machine.taken.size(); });
  start_at_least_led(machines);
  std::vector<Worker*> chosen;
  for (const Machine& machine : machines) chosen.insert(chosen.end(), machine.taken.begin(), machine.taken.end());
  return chosen;
}

}  // namespace

double speed_on(const std::vector<Worker*>& workers) {
  const Worker* busiest = std::ranges::max(workers, {}, [](const Worker* worker) { return worker->load(); });
  return static_cast<double>(workers.size()) / static_cast<double>(busiest->load() + 1);
}

size_t Placement::idle() {
  if (!idle_) idle_ = std::ranges::count_if(usable_, [](const Worker* worker) { return worker->load() == 0; });
  return *idle_;
}

size_t Placement::large_enough(uint64_t bytes) const {
  return std::ranges::count_if(usable_, [&](const Worker* worker) { return worker->hello.memory_bytes >= bytes; });
}

std::vector<Worker*> Placement::choose(const Demand& demand, Lane lane) {
  const auto refused = refused_.find(lane);
  if (refused != refused_.end() && demand.width >= refused->second.width && demand.bytes >= refused->second.bytes) {
    return {};
  }
  std::vector<Worker*> candidates;
  std::ranges::copy_if(usable_, std::back_inserter(candidates),
                       [&](const Worker* worker) { return has_room(*worker, demand.bytes, lane); });
  if (candidates.size() >= demand.width) {
    idle_.reset();
    return pack(candidates, demand.width);
  }
  refused_[lane] = {static_cast<uint32_t>(candidates.size() + 1), demand.bytes};
  return {};
}

std::vector<Worker*> Placement::choose_on_one_machine(uint32_t fewest, uint32_t width, Lane lane) {
  if (refused_on_one_machine_.contains({fewest, width, lane})) return {};
  std::vector<Worker*> best;
  double best_speed = 0;
  for (auto first = usable_.begin(); first != usable_.end();) {
    const auto end = std::find_if(
        first, usable_.end(), [&](const Worker* worker) { return worker->hello.machine != (*first)->hello.machine; });
    const size_t count = std::min<size_t>(width, end - first);
    std::vector<Worker*> candidates;
    std::copy_if(std::exchange(first, end), end, std::back_inserter(candidates),
                 [&](const Worker* worker) { return has_room(*worker, 0, lane); });
    if (count < fewest || candidates.size() < count) continue;
    std::vector<Worker*> chosen = pack(candidates, count);
    if (const double speed = speed_on(chosen); speed > best_speed) {
      best = std::move(chosen);
      best_speed = speed;
    }
  }
  if (best.empty()) {
    refused_on_one_machine_.emplace(fewest, width, lane);
  } else {
    idle_.reset();
  }
  return best;
}

void Placement::reserve(const Demand& demand) {
  std::vector<Worker*> nearest = usable_;
  std::erase_if(nearest, [&](const Worker* worker) { return worker->hello.memory_bytes < demand.bytes; });
  std::ranges::stable_sort(nearest, {}, [&](const Worker* worker) {
    return std::pair(!has_room(*worker, demand.bytes, Lane::normal), worker->seats_taken(false));
  });
  nearest.resize(std::min<size_t>(demand.width, nearest.size()));
  for (const Worker* worker : nearest) reserved_bytes_[worker] += demand.bytes;
}

uint64_t Placement::reserved_bytes(const Worker& worker) const {
  const auto reserved = reserved_bytes_.find(&worker);
  return reserved == reserved_bytes_.end() ? 0 : reserved->second;
}

bool Placement::has_room(const Worker& worker, uint64_t bytes, Lane lane) const {
  const bool is_reserved = reserved_bytes_.contains(&worker);
  if (worker.planned_bytes() + reserved_bytes(worker) + bytes > worker.hello.memory_bytes) return false;
  if (lane == Lane::express) return worker.seats_taken(true) == 0;
  return lane == Lane::restart || worker.seats_taken(false) + (is_reserved ? 1 : 0) < runs_per_worker_;
}

}  // namespace loomsplit::coordinator
