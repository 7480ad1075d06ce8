#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "partition/common/forecast_branches.h"
#include "partition/common/frame_index.h"
#include "partition/explain.h"

namespace loomsplit::partition {
namespace {

uint64_t count_blocks(const plan::Frame& frame) {
  return std::ranges::count(frame.tasks, plan::TaskKind::compute, &plan::Task::kind);
}

uint64_t count_pipelines(const plan::WorkerPlan& worker, const plan::Frame& frame) {
  uint64_t count = 0;
  for (const plan::Task& task : frame.tasks)
    count += task.kind == plan::TaskKind::compute ? worker.tapes[task.target].pipelines.size() : 0;
  return count;
}

struct Traffic {
  uint64_t values = 0;
  uint64_t bytes = 0;
  uint64_t messages = 0;
};

/// A scope that refreshes deep halos opens once in this many iterations.
uint32_t period_of(const plan::Frame& frame, plan::ScopeId scope) {
  const auto opens = [&](const plan::BranchScopes& branch) { return branch.arms[1] == scope; };
  const auto branch = std::ranges::find_if(frame.branches, opens);
  return branch == frame.branches.end() ? 1 : branch->period;
}

/// Whether an iteration whose forecast holds leaves the scope shut.
bool is_detour(const Graph& graph, const plan::Frame& frame, plan::ScopeId scope) {
  return std::ranges::any_of(frame.branches, [&](const plan::BranchScopes& branch) {
    return branch.arms[0] == scope && ForecastBranch::of(graph[branch.node]);
  });
}

/// The values that one task makes for one peer share a packet. A posted value is sent once, however many read it.
void add_traffic(const Graph& graph, const plan::WorkerPlan& worker, const plan::Frame& frame, Traffic& traffic) {
  std::vector<size_t> batch(frame.slots.size());
  for (size_t id = 0; id < batch.size(); ++id) batch[id] = frame.tasks.size() + id;
  for (size_t id = 0; id < frame.tasks.size(); ++id) {
    for (const plan::SlotId output : frame.tasks[id].outputs) batch[output] = id;
  }
  absl::flat_hash_set<std::pair<size_t, plan::Rank>> packets;
  for (size_t id = 0; id < batch.size(); ++id) {
    const plan::Slot& slot = frame.slots[id];
    if (is_detour(graph, frame, slot.scope)) continue;
    const auto add = [&](plan::Rank peer) {
      ++traffic.values;
      traffic.bytes += slot.bytes / period_of(frame, slot.scope);
      packets.emplace(batch[id], peer);
    };
    if (slot.bundle && slot.leaves()) {
      ++traffic.values;
      const uint64_t parts = worker.circles[slot.bundle->circle].size();
      traffic.bytes += slot.bytes / parts * (parts - 1);
      traffic.messages += parts - 1;
    } else if (slot.post && !slot.sends.empty()) {
      add(plan::kEveryone);
    } else {
      for (const plan::Send& send : slot.sends) add(send.peer);
    }
  }
  traffic.messages += packets.size();
}

Traffic traffic_of(const plan::Plan& plan, std::span<const FramePart> parts) {
  Traffic traffic;
  for (const FramePart& part : parts) add_traffic(plan.graph, plan.workers[part.rank], *part.frame, traffic);
  return traffic;
}

uint64_t busiest_link(const plan::Plan& plan, std::span<const FramePart> parts, std::span<const uint32_t> machines) {
  if (machines.empty()) return 0;
  std::vector<uint64_t> bytes(2 * machines.size());  // Out and in, for each machine.
  for (const FramePart& part : parts) {
    const std::vector<plan::Circle>& circles = plan.workers[part.rank].circles;
    const auto is_far = [&](Rank peer) { return peer != kUnplaced && machines[peer] != machines[part.rank]; };
    std::vector<uint64_t> far;
    for (const plan::Circle& circle : circles) far.push_back(std::ranges::count_if(circle, is_far));
    for (const plan::Slot& slot : part->slots) {
      if (const auto& bundle = slot.bundle)
        bytes[2 * machines[part.rank] + (bundle->is_received ? 1 : 0)] +=
            slot.bytes / circles[bundle->circle].size() * far[bundle->circle];
      if (!slot.sender || machines[*slot.sender] == machines[part.rank]) continue;
      for (const size_t way : {2 * machines[*slot.sender], 2 * machines[part.rank] + 1})
        bytes[way] += slot.bytes / period_of(*part.frame, slot.scope);
    }
  }
  return std::ranges::max(bytes);
}

ParticipantFigures participant_figures(const FramePart& part) {
  const plan::Control& control = part->control;
  ParticipantFigures figures{.rank = part.rank,
                             .decisions_from = control.decisions_from,
                             .progress_from = control.progress_from,
                             .blocks = count_blocks(*part.frame)};
  for (const plan::ControlLink& link : control.decisions_to) figures.decisions_to.push_back(link.peer);
  if (control.progress_to) figures.progress_to = control.progress_to->peer;
  figures.gated_tasks = std::ranges::count(part->tasks, plan::kBodyScope, &plan::Task::scope);
  return figures;
}

uint32_t tree_depth(const std::vector<ParticipantFigures>& participants,
                    std::optional<plan::Rank> ParticipantFigures::*parent) {
  uint32_t deepest = 0;
  for (const ParticipantFigures& start : participants) {
    uint32_t depth = 0;
    for (const ParticipantFigures* at = &start; at->*parent; ++depth) {
      at = &*std::ranges::lower_bound(participants, *(at->*parent), {}, &ParticipantFigures::rank);
    }
    deepest = std::max(deepest, depth);
  }
  return deepest;
}

LoopFigures loop_figures(const plan::Plan& plan, LoopId loop, std::span<const FramePart> parts) {
  const Traffic traffic = traffic_of(plan, parts);
  LoopFigures figures{.name = plan.graph.loops[loop].name,
                      .window = plan.loops[loop].window,
                      .leader = plan.loops[loop].leader,
                      .values_per_iteration = traffic.values,
                      .messages_per_iteration = traffic.messages,
                      .bytes_per_iteration = traffic.bytes};
  if (parts[0]->parent != plan::kRootFrame) figures.parent = plan.graph.loops[plan::loop_of(parts[0]->parent)].name;
  const auto count_edge = [&](const plan::ControlLink& link) {
    ++figures.control_edges;
    figures.control_edges_on_data += link.carrier.has_value();
  };
  for (const FramePart& part : parts) {
    figures.participants.push_back(participant_figures(part));
    for (const plan::BranchScopes& branch : part->branches) {
      if (parts.size() > 1) figures.halo_period = std::max(figures.halo_period, branch.period);
      figures.forecasts_sums |= ForecastBranch::of(plan.graph[branch.node]).has_value();
    }
    figures.pipelines = std::max(figures.pipelines, count_pipelines(plan.workers[part.rank], *part.frame));
    for (const plan::Leap& leap : part->leaps.choices)
      figures.longest_leap = std::max(figures.longest_leap, leap.rounds);
    figures.blocks += figures.participants.back().blocks;
    std::ranges::for_each(part->control.decisions_to, count_edge);
    if (part->control.progress_to) count_edge(*part->control.progress_to);
  }
  figures.decision_hops = tree_depth(figures.participants, &ParticipantFigures::decisions_from);
  figures.progress_hops = tree_depth(figures.participants, &ParticipantFigures::progress_to);
  return figures;
}

}  // namespace

Explanation explain(const plan::Plan& plan, std::span<const uint32_t> machines) {
  const FrameIndex index(plan);
  const Traffic outside = traffic_of(plan, index.parts_of(plan::kRootFrame));
  Explanation figures{.values_outside_loops = outside.values, .bytes_outside_loops = outside.bytes};
  for (const plan::WorkerPlan& worker : plan.workers) {
    figures.workers.push_back(
        {.rank = worker.rank, .peers = worker.peers.size(), .memory = worker.memory, .team = worker.team});
    for (const plan::Frame& frame : worker.frames) {
      figures.workers.back().blocks += count_blocks(frame);
      for (const plan::Slot& slot : frame.slots) {
        if (slot.arrives()) figures.workers.back().received_bytes += slot.bytes / period_of(frame, slot.scope);
      }
    }
  }
  for (const Region& region : plan.graph.regions) {
    for (const NodeId id : region.nodes) {
      const Node& node = plan.graph[id];
      if (!has_kernel(node.op) || node.rank == kUnplaced) continue;
      ++figures.operations;
      ++figures.workers.at(node.rank).operations;
    }
  }
  for (LoopId loop = 0; loop < plan.loops.size(); ++loop) {
    figures.loops.push_back(loop_figures(plan, loop, index.parts_of(plan::frame_of(loop))));
    figures.loops.back().link_bytes_per_iteration = busiest_link(plan, index.parts_of(plan::frame_of(loop)), machines);
  }
  return figures;
}

}  // namespace loomsplit::partition
