// The passes, in order. Each group has a folder, and includes only from common/ and the groups before it.
#include "partition/partition.h"

#include <algorithm>

#include "base/error.h"
#include "partition/expand/expand.h"
#include "partition/lower/blocks.h"
#include "partition/lower/control.h"
#include "partition/lower/memory.h"
#include "partition/lower/overlap.h"
#include "partition/lower/peers.h"
#include "partition/lower/routes.h"
#include "partition/lower/tasks.h"
#include "partition/place/placement.h"
#include "partition/simplify/invariants.h"
#include "partition/simplify/loads.h"
#include "partition/simplify/outputs.h"
#include "partition/traffic/exchanges.h"
#include "partition/traffic/mirrors.h"
#include "partition/traffic/shared_loads.h"
#include "partition/traffic/slices.h"
#include "partition/traffic/sums.h"
#include "partition/verify.h"

namespace loomsplit::partition {
namespace {

/// The passes add nodes, and moving all of them to a larger buffer would cost as much as several passes.
Graph copy_with_room(const Graph& source) {
  Graph graph;
  graph.nodes.reserve(source.nodes.size() + source.nodes.size() / 4);
  graph = source;
  return graph;
}

void simplify(Graph& graph) {
  drop_unchanging_state(graph);
  hoist_invariants(graph);
}

void reduce_traffic(Graph& graph, const Target& target) {
  slice_at_producers(graph);
  split_sums(graph, target);
  mirror_halos(graph);
  narrow_loads(graph);  // A mirror may start from a slice of an input.
  exchange_among_machines(graph, target);
  share_loads(graph);
}

plan::Plan lower(Graph graph, const Target& target) {
  const Participants participants = find_participants(graph);
  const Blocks blocks = cut_blocks(graph, participants);
  std::vector<LoweredWorker> workers = make_tasks(graph, participants, blocks, target.machines.size());
  add_routes(graph, participants, target, workers);
  add_control(graph, participants, blocks, target, workers);

  plan::Plan plan{.loops = summarize_loops(graph, participants, blocks)};
  plan.graph = std::move(graph);
  for (LoweredWorker& worker : workers) list_peers(plan.workers.emplace_back(std::move(worker.plan)), target);
  plan_memory(plan, target);
  return plan;
}

}  // namespace

uint32_t default_workers(const Graph& graph) {
  return std::min<size_t>(std::max(wanted_workers(graph), workers_for_arrays(graph)), kMaxWorkers);
}

plan::Plan partition(const Graph& source, const Target& target, const KnownInputs& known) {
  const size_t workers = target.machines.size();
  require(workers >= 1 && workers <= kMaxWorkers, "a run uses 1 to {} workers, not {}", kMaxWorkers, workers);

  // From graph to graph. Each pass keeps the bits and the failures.
  Graph graph = copy_with_room(source);
  simplify(graph);
  fold_devices(graph, workers);
  Patterns patterns(graph, known);
  std::vector<plan::Gather> gathers = expand(graph, lay_out(graph, patterns, target), patterns, target);
  narrow_loads(graph);
  const OutputParts outputs(graph, target.most_gathered_bytes);
  place(graph, workers);
  reduce_traffic(graph, target);

  plan::Plan plan = lower(std::move(graph), target);
  outputs.rejoin(plan);
  plan.gathers = std::move(gathers);
  verify(plan);
  return plan;
}

}  // namespace loomsplit::partition
