// The passes, in order. Each group has a folder, and includes only from common/ and the groups before it.
#include "partition/partition.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <future>
#include <ranges>

#include "base/error.h"
#include "partition/common/cost.h"
#include "partition/common/structure.h"
#include "partition/expand/expand.h"
#include "partition/forecast/forecasts.h"
#include "partition/halos/halos.h"
#include "partition/layout/column_sort.h"
#include "partition/layout/divided_arrays.h"
#include "partition/layout/index_forms.h"
#include "partition/layout/renumbering.h"
#include "partition/layout/sparse_products.h"
#include "partition/layout/unknown_matrices.h"
#include "partition/lower/blocks.h"
#include "partition/lower/bundles.h"
#include "partition/lower/control.h"
#include "partition/lower/memory.h"
#include "partition/lower/overlap.h"
#include "partition/lower/packing.h"
#include "partition/lower/peers.h"
#include "partition/lower/positions.h"
#include "partition/lower/recompute.h"
#include "partition/lower/routes.h"
#include "partition/lower/tasks.h"
#include "partition/place/placement.h"
#include "partition/predict/depths.h"
#include "partition/predict/frame_time.h"
#include "partition/predict/teams.h"
#include "partition/reroll/reroll.h"
#include "partition/simplify/canonicalize.h"
#include "partition/simplify/groups.h"
#include "partition/simplify/invariants.h"
#include "partition/simplify/loads.h"
#include "partition/simplify/outputs.h"
#include "partition/simplify/rolling.h"
#include "partition/simplify/shifts.h"
#include "partition/simplify/widening.h"
#include "partition/traffic/all_reduces.h"
#include "partition/traffic/changes.h"
#include "partition/traffic/early_halos.h"
#include "partition/traffic/relays.h"
#include "partition/traffic/rotation.h"
#include "partition/traffic/slices.h"
#include "partition/verify.h"

namespace loomsplit::partition {
namespace {

/// Pipelines and forecasts save passes over memory, but take more of it.
struct Fusion {
  bool is_allowed = true;
  bool has_shaped_plan = false;
};

plan::Plan lower(Graph graph, const Target& target, const Fusion& fusion) {
  const Participants participants = find_participants(graph);
  Blocks blocks = cut_blocks(graph, participants, target);
  recompute_large_values(graph, blocks, target);
  std::vector<LoweredWorker> workers = make_tasks(graph, participants, blocks, target, fusion.is_allowed);
  add_routes(graph, participants, target, workers);
  add_bundles(graph, workers);
  add_control(graph, participants, blocks, target, workers);

  plan::Plan plan{.loops = summarize_loops(graph, participants, blocks)};
  plan.graph = std::move(graph);
  for (LoweredWorker& worker : workers) list_peers(plan.workers.emplace_back(std::move(worker.plan)), target);
  add_positions(plan);
  find_depths(plan, target, blocks.counted);
  plan_memory(plan, target);
  return plan;
}

}  // namespace

uint32_t most_workers(const Graph& graph) {
  /// A device's work in one region is worth another core for each so many elements.
  constexpr double kElementsACore = 1 << 20;
  absl::flat_hash_set<Device> devices;
  std::vector<double> elements(graph.regions.size());
  bool has_hints = false;
  Device last = kUnpinned;
  for_each_node(graph, [&](NodeId id) {
    const Node& node = graph[id];
    has_hints |= node.op == Op::shard;
    if (!is_work(node) || node.pin == kUnpinned) return;
    if (node.pin != last) devices.insert(last = node.pin);
    if (node.region != kRootRegion) elements[node.region] += static_cast<double>(node.type.elements());
  });
  if (!devices.empty() && !has_hints) {
    const auto count = static_cast<double>(devices.size());
    const double team =
        std::clamp<double>(std::floor(std::ranges::max(elements) / count / kElementsACore), 1, kLargestTeam);
    return static_cast<uint32_t>(std::min<double>(count * team, kMaxWorkers));
  }
  double ways = 1;
  for_each_node(graph, [&](NodeId id) {
    const Node& node = graph[id];
    if (!is_work(node)) return;
    ways = std::max(ways, static_cast<double>(node.type.elements()));
    for (const NodeId operand : node.operands)
      ways = std::max(ways, static_cast<double>(graph[operand].type.elements()));
  });
  for (const RegionWork& region : measure_regions(graph)) ways = std::max(ways, region.parallelism() + 0.5);
  return static_cast<uint32_t>(std::min<double>(ways, kMaxWorkers));
}

namespace {

/// The share of its memory that the fullest rank needs.
double fullest(const plan::Plan& plan, const Target& target) {
  return std::ranges::max(plan.workers | std::views::transform([&](const plan::WorkerPlan& worker) {
                            return static_cast<double>(worker.memory.total()) /
                                   static_cast<double>(target.memory_of(worker.rank));
                          }));
}

/// A forecast must be quicker, and may not fit in memory less well.
plan::Plan better_of(plan::Plan plain, plan::Plan forecast, const Target& target) {
  const auto speedup_on = [&](const Target& some) {
    const auto time_of = [&](const plan::Plan& plan) {
      return time_frames(plan, FrameIndex(plan), Hardware(some))[plan::kRootFrame].instance();
    };
    return time_of(plain) / time_of(forecast);
  };
  const Target sustained = with_sustained_buses(target);
  // Within a machine, the prediction gives each of the leader's predicates a packet. So links can hide a gain.
  Target unlinked = sustained;
  unlinked.between_machines = unlinked.within_machine = {.byte_ns = 0};
  const bool fits = fullest(forecast, target) <= std::max(1.0, fullest(plain, target));
  return fits && (speedup_on(sustained) > 1 || speedup_on(unlinked) > 1.1) ? std::move(forecast) : std::move(plain);
}

/// The last passes of tuning.
plan::Plan finish(PassRunner&& passes, const Target& target, const Fusion& fusion) {
  passes.run("compute_halos_first", compute_halos_first, target);
  passes.run("rotate_loops", rotate_loops, target);
  passes.run("relay_exchanges", [&](Graph& graph) {
    relay_exchanges(graph, target);
    send_changes(graph, target);
  });
  passes.run("choose_loads", choose_loads);
  passes.run("shift_late", shift_late);
  passes.run("choose_kernels", choose_kernels, target);

  return lower(std::move(passes).finish(), target, fusion);
}

plan::Plan compile(const Graph& source, const Target& target, const KnownInputs& known, const PassWatcher& watcher,
                   Fusion& fusion) {
  const size_t workers = target.machines.size();
  require(workers <= kMaxRanks, "a run's workers form at most {} teams, not {}", kMaxRanks, workers);

  // From graph to graph. Each pass keeps the bits and the failures.
  PassRunner passes(source, workers, watcher);

  // Simplifying.
  passes.run("canonicalize", canonicalize, target);
  std::optional<Patterns> patterns;
  passes.run("simplify_indices", [&](Graph& graph) {
    const auto is_plain = [](Op op) {
      return !has_kernel(op) || is_elementwise(op) || is_reduction(op) || is_movement(op);
    };
    if (std::ranges::all_of(graph.nodes, is_plain, &Node::op)) return void(patterns.emplace(graph, known, target));
    simplify_indices(graph, known, target);
    hoist_known_indices(graph, patterns.emplace(graph, known, target).values());
    spell_out_unknown_matrices(graph, *patterns);
    find_sparse_products(graph, *patterns);
    rule_out_hubs(graph, *patterns);
  });
  passes.run("hoist_invariants", [&](Graph& graph) {
    hoist_invariants(graph, target);
    find_hubs_early(graph, target);
  });
  passes.run("renumber_matrices", [&](Graph& graph) { renumber_matrices(graph, *patterns, target); });
  passes.run("widen_late", widen_late);
  passes.run("roll_up_repeats", roll_up_repeats, target);

  // Dividing.
  std::vector<plan::DividedArrays> divided;
  OutputParts outputs;
  passes.run("fold_devices", fold_devices, target);
  passes.run("expand", [&](Graph& graph) {
    sort_in_columns(graph, *patterns);
    outputs.skip_reshapes(graph);
    const Layouts layouts = lay_out(graph, *patterns, target);
    divided = list_divided_arrays(graph, layouts);
    expand(graph, layouts, *patterns, target);
    patterns.reset();
  });
  passes.run("name_ranges", [&](Graph& graph) {
    name_input_ranges(graph);
    split_outputs(graph, target.most_gathered_bytes);
  });
  passes.require_ranks();
  passes.run("place", place, target);

  // Tuning.
  passes.run("shape_crossings", [&](Graph& graph) {
    if (workers > 1) shape_crossings(graph);
  });
  size_t halo_nodes = 0;
  passes.run("deepen_halos", [&](Graph& graph) {
    const size_t before = graph.nodes.size();
    if (workers == 1 || target.is_hasty) return;
    const auto gains = fusion.is_allowed ? gains_of_forecasts(graph, target) : std::map<LoopId, double>();
    fusion.has_shaped_plan = !gains.empty();
    deepen_halos(graph, target, gains);
    halo_nodes = std::max(graph.nodes.size(), before) - before;
  });
  passes.run("route_all_reduces", route_all_reduces, target);
  passes.run("reroll", reroll, target);
  std::optional<Graph> unforecast;
  passes.run("forecast_sums", [&](Graph& graph) {
    if (fusion.is_allowed) unforecast = forecast_sums(graph, target);
  });

  std::future<plan::Plan> plain;
  if (unforecast)
    plain = std::async(std::launch::async,
                       [&] { return finish(PassRunner(source, *std::move(unforecast), workers), target, fusion); });
  plan::Plan plan = finish(std::move(passes), target, fusion);
  if (plain.valid()) plan = better_of(plain.get(), std::move(plan), target);
  for (const plan::WorkerPlan& worker : plan.workers)
    fusion.has_shaped_plan |=
        std::ranges::any_of(worker.tapes, [](const auto& tape) { return !tape.pipelines.empty(); });
  outputs.rejoin(plan);
  plan.divided = std::move(divided);
  plan.halo_nodes = halo_nodes;
  verify(plan);
  return plan;
}

plan::Plan compile_to_fit(const Graph& source, const Target& target, const KnownInputs& known,
                          const PassWatcher& watcher) {
  Fusion fusion{.is_allowed = !target.minimizes_memory()};
  plan::Plan plan = compile(source, target, known, watcher, fusion);
  if (target.minimizes_memory()) return plan;
  fusion.is_allowed = false;
  const auto shrink_with = [&](const Target& other) {
    if (fullest(plan, target) <= 1) return;
    plan::Plan smaller = compile(source, other, known, watcher, fusion);
    if (fullest(smaller, target) < fullest(plan, target)) plan = std::move(smaller);
  };
  if (fusion.has_shaped_plan) shrink_with(target);
  Target low_memory = target;
  low_memory.spare_bytes = 0;
  shrink_with(low_memory);
  // A layout that saves hops or bytes on slow links may need room to deal arrays out again.
  low_memory.between_machines = kSharedMemory;
  if (target.machine_count() > 1) shrink_with(low_memory);
  return plan;
}

plan::Plan partition_in_best_teams(const Graph& source, const Target& target, const KnownInputs& known,
                                   const PassWatcher& watcher, std::optional<PlacementOption>& runner_up) {
  const size_t workers = target.machines.size();
  require(workers >= 1 && workers <= kMaxWorkers, "a run uses 1 to {} workers, not {}", kMaxWorkers, workers);
  if (const std::optional<Graph> grouped = group_loops(source))
    return partition_in_best_teams(*grouped, target, known, watcher, runner_up);
  const auto compile = [&](uint32_t team) { return compile_to_fit(source, in_teams(target, team), known, watcher); };
  return with_best_teams(source, target, compile, runner_up);
}

}  // namespace

plan::Plan partition(const Graph& source, const Target& target, const KnownInputs& known, const PassWatcher& watcher) {
  std::optional<PlacementOption> runner_up;
  return partition_in_best_teams(source, target, known, watcher, runner_up);
}

plan::Plan partition_weighing_teams(const Graph& source, const Target& target, const KnownInputs& known,
                                    std::optional<PlacementOption>& runner_up) {
  return partition_in_best_teams(source, target, known, {}, runner_up);
}

}  // namespace loomsplit::partition
