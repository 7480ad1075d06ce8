#include "partition/lower/overlap.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "partition/common/cost.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

/// With this much, a lane whose progress rides on its sums never waits for the window.
constexpr uint32_t kWindowALane = 4;
constexpr uint32_t kMostLanes = 16;
/// An inner loop's trips are unknown, so it is taken to outweigh all else.
constexpr double kInnerLoopNanoseconds = 1e12;

/// One iteration, as if each count of hops ended before the next began.
class Schedule {
 public:
  Schedule(const Graph& graph, const Blocks& blocks, const std::vector<plan::LoopSummary>& loops, const Loop& loop)
      : graph_(graph), blocks_(blocks), loops_(loops), loop_(loop) {
    for (const NodeId id : graph.regions[loop.body].nodes) add(id, hops_of(id));
  }

  /// How many iterations fit into the time of one. A busy worker limits that, and so does a carried value that is
  /// read early and made late.
  uint32_t depth() const {
    double period = std::max(1.0, busiest(by_worker_));
    for (const NodeId param : loop_.params) {
      const NodeId next = sources_of(graph_, param).front();
      const auto read = first_read_.find(param);
      if (read == first_read_.end() || graph_[next].region != loop_.body) continue;
      period = std::max(period, time_between(read->second, hops_of(next)));
    }
    return static_cast<uint32_t>(std::clamp<double>(std::round(time_between(0, UINT32_MAX) / period), 1, loop_.window));
  }

 private:
  using Work = absl::flat_hash_map<int32_t, double>;

  uint32_t hops_of(NodeId id) const { return blocks_.keys[id].stage.hops; }

  static double busiest(const Work& work) { return work.empty() ? 0 : std::ranges::max(work | std::views::values); }

  double time_between(uint32_t first, uint32_t last) const {
    double time = 0;
    for (auto stage = by_stage_.lower_bound(first); stage != by_stage_.end() && stage->first <= last; ++stage) {
      time += busiest(stage->second);
    }
    return time;
  }

  void note_read(NodeId value, uint32_t hops) {
    if (graph_[value].region != loop_.condition) return;
    uint32_t& first = first_read_.try_emplace(value, hops).first->second;
    first = std::min(first, hops);
  }

  void add(NodeId id, uint32_t hops) {
    const Node& node = graph_[id];
    for (const NodeId operand : node.operands) note_read(operand, hops);
    if (!is_control(node)) {
      const double cost = estimate_nanoseconds(graph_, id);
      by_stage_[hops][node.rank] += cost;
      by_worker_[node.rank] += cost;
      return;
    }
    for (const RegionId inner : regions_of(graph_, id)) {
      for (const NodeId nested : graph_.regions[inner].nodes) add(nested, hops);
      for (const NodeId result : graph_.regions[inner].results) note_read(result, hops);
    }
    if (node.op != Op::loop) return;
    const plan::LoopSummary& inner = loops_[loop_id_of(node)];
    for (const plan::Rank rank : inner.participants) {
      by_stage_[hops][rank] += kInnerLoopNanoseconds;
      by_worker_[rank] += kInnerLoopNanoseconds / inner.lanes;
    }
  }

  const Graph& graph_;
  const Blocks& blocks_;
  const std::vector<plan::LoopSummary>& loops_;
  const Loop& loop_;
  std::map<uint32_t, Work> by_stage_;
  Work by_worker_;
  absl::flat_hash_map<NodeId, uint32_t> first_read_;
};

/// An innermost loop whose condition waits for its body can't fill its window alone. Under a counted loop, the solves
/// of several outer iterations share it.
uint32_t count_lanes(const Graph& graph, const Blocks& blocks, LoopId id) {
  const Loop& loop = graph.loops[id];
  const plan::FrameId parent = frame_of_region(graph, graph[loop.node].region);
  if (parent == plan::kRootFrame || blocks.counted[id] || !blocks.counted[plan::loop_of(parent)]) return 1;
  bool has_loop = false;
  for (const RegionId region : regions_of(graph, loop.node)) {
    for_each_node(
        graph, [&](NodeId node) { has_loop |= graph[node].op == Op::loop; }, region);
  }
  const uint32_t most = std::min(graph.loops[plan::loop_of(parent)].window, kMostLanes);
  return has_loop ? 1 : std::clamp(loop.window / kWindowALane, 1U, most);
}

}  // namespace

std::vector<plan::LoopSummary> summarize_loops(const Graph& graph, const Participants& participants,
                                               const Blocks& blocks) {
  std::vector<plan::LoopSummary> loops;
  for (LoopId id = 0; id < graph.loops.size(); ++id) {
    loops.push_back({participants.leaders[id], ranks_in(participants.of_loop[id]), graph.loops[id].window});
    if (loops.back().participants.size() > 1) loops.back().lanes = count_lanes(graph, blocks, id);
  }
  for (LoopId id = 0; id < graph.loops.size(); ++id) {
    if (blocks.counted[id]) loops[id].depth = Schedule(graph, blocks, loops, graph.loops[id]).depth();
  }
  // Mirrors save hops only if the iterations between two refreshes are released together.
  for (const Branch& branch : graph.branches) {
    if (branch.period == 1) continue;
    const LoopId id = plan::loop_of(frame_of_region(graph, graph[branch.node].region));
    if (blocks.counted[id]) loops[id].depth = std::max(loops[id].depth, branch.period);
  }
  return loops;
}

uint32_t useful_window(const plan::LoopSummary& loop) {
  if (loop.lanes > 1) return loop.lanes * kWindowALane;
  return loop.depth > 1 ? 2 * loop.depth : 1;  // The leader lets half a window drain before it goes on.
}

}  // namespace loomsplit::partition
