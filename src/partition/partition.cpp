#include "partition/partition.h"

#include <algorithm>

#include "base/error.h"
#include "partition/blocks.h"
#include "partition/control.h"
#include "partition/exchanges.h"
#include "partition/invariants.h"
#include "partition/lowering.h"
#include "partition/memory.h"
#include "partition/mirrors.h"
#include "partition/outputs.h"
#include "partition/overlap.h"
#include "partition/placement.h"
#include "partition/routes.h"
#include "partition/slices.h"
#include "partition/sums.h"
#include "partition/verify.h"

namespace loomsplit::partition {
namespace {

constexpr double kMessagesALinger = 2;

std::vector<plan::Rank> peers_of(const plan::WorkerPlan& worker) {
  RankSet peers;
  for (const plan::Frame& frame : worker.frames) {
    for (const plan::Slot& slot : frame.slots) {
      if (slot.sender) peers.set(*slot.sender);
      for (const plan::Send& send : slot.sends) peers.set(send.peer);
    }
    const plan::Control& control = frame.control;
    if (control.decisions_from) peers.set(*control.decisions_from);
    if (control.progress_to) peers.set(control.progress_to->peer);
    for (const plan::ControlLink& link : control.decisions_to) peers.set(link.peer);
    for (const plan::Rank child : control.progress_from) peers.set(child);
  }
  return ranks_in(peers);
}

/// A few times what the worker's dearest message costs.
Duration linger_of(const plan::WorkerPlan& worker, const Target& target) {
  const auto is_near = [&](plan::Rank peer) { return target.machines[peer] == target.machines[worker.rank]; };
  const LinkCost& link = std::ranges::all_of(worker.peers, is_near) ? target.within_machine : target.between_machines;
  return from_seconds(kMessagesALinger * link.message_us * 1e-6);
}

/// The passes add nodes, and moving all of them to a larger buffer would cost as much as several passes.
Graph copy_with_room(const Graph& source) {
  Graph graph;
  graph.nodes.reserve(source.nodes.size() + source.nodes.size() / 4);
  graph = source;
  return graph;
}

}  // namespace

plan::Plan partition(const Graph& source, const Target& target) {
  const size_t workers = target.machines.size();
  require(workers >= 1 && workers <= kMaxWorkers, "a run uses 1 to {} workers, not {}", kMaxWorkers, workers);

  // From graph to graph. Each pass keeps the bits and the failures.
  Graph graph = copy_with_room(source);
  const OutputParts outputs(graph, target.most_gathered_bytes);
  drop_unchanging_state(graph);
  narrow_loads(graph);
  hoist_invariants(graph);
  place(graph, workers);
  slice_at_producers(graph);
  split_sums(graph, target);
  mirror_halos(graph);
  narrow_loads(graph);  // A mirror may start from a slice of an input.
  exchange_among_machines(graph, target);

  // From graph to plan.
  const Participants participants = find_participants(graph);
  const Blocks blocks = cut_blocks(graph, participants);
  std::vector<LoweredWorker> lowered = lower(graph, participants, blocks, workers);
  add_routes(graph, participants, target, lowered);
  add_control(graph, participants, blocks, target, lowered);

  plan::Plan plan{.loops = summarize_loops(graph, participants, blocks)};
  plan.graph = std::move(graph);
  for (LoweredWorker& worker : lowered) {
    worker.plan.peers = peers_of(worker.plan);
    worker.plan.linger = linger_of(worker.plan, target);
    plan.workers.push_back(std::move(worker.plan));
  }
  outputs.rejoin(plan);
  plan_memory(plan, target.memory_bytes);
  verify(plan);
  return plan;
}

}  // namespace loomsplit::partition
