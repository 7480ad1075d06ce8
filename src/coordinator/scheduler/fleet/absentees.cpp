#include "coordinator/scheduler/fleet/absentees.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

constexpr size_t kMostNamed = 8;

bool has_been_away(const KnownMachine& machine, Duration time, const Registry& registry) {
  return machine.away_since && registry.age() - *machine.away_since >= to_seconds(time);
}

}  // namespace

void record_machines(FleetContext& context) {
  Registry& registry = context.registry;
  std::map<std::string, KnownMachine> machines = registry.cluster().machines;
  for (auto& [name, known] : machines) known.away_since = known.away_since.value_or(registry.age());
  for (const auto& [name, machine] : context.pool.machines()) {
    if (std::ranges::all_of(machine.workers, [](const Worker* worker) { return worker->stopping_since.has_value(); })) {
      machines.erase(name);
    } else if (std::ranges::any_of(machine.workers, &Worker::connected)) {
      machines[name] = {.workers = static_cast<uint32_t>(machine.workers.size())};
    }
  }
  std::erase_if(machines, [&](const auto& entry) { return has_been_away(entry.second, kForgetLostAfter, registry); });
  if (machines == registry.cluster().machines) return;
  ClusterRecord& cluster = registry.edit_cluster();
  cluster.machines = std::move(machines);
  cluster.age = registry.age();  // Or the next scheduler would begin before `away_since`.
}

std::vector<WorkerView> absent_workers(FleetContext& context) {
  std::vector<WorkerView> views;
  for (const auto& [name, known] : context.registry.cluster().machines) {
    if (!has_been_away(known, kAbsentAfter, context.registry) || !context.pool.workers_of(name).empty()) continue;
    for (uint32_t index = 0; index < known.workers; ++index)
      views.push_back({.id = fmt::format("{}/{}", name, index), .machine = name, .state = "lost"});
  }
  return views;
}

std::optional<std::string> warning_of_absentees(const FleetContext& context) {
  const ClusterRecord& cluster = context.registry.cluster();
  std::vector<std::string_view> names;
  for (const auto& [name, known] : cluster.machines) {
    const bool is_back = std::ranges::any_of(context.pool.workers_of(name), &Worker::connected);
    if (has_been_away(known, kAbsentAfter, context.registry) && !is_back && !cluster.drained.contains(name))
      names.push_back(name);
  }
  if (names.empty()) return std::nullopt;
  const size_t unnamed = names.size() - std::min(names.size(), kMostNamed);
  names.resize(names.size() - unnamed);
  return fmt::format("the workers on {}{} are lost", fmt::join(names, ", "),
                     unnamed > 0 ? fmt::format(" and {} more", unnamed) : "");
}

}  // namespace loomsplit::coordinator
