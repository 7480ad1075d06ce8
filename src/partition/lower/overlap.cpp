#include "partition/lower/overlap.h"

#include <algorithm>

#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

/// With this much, a track whose progress rides on its sums never waits for the window.
constexpr uint32_t kWindowATrack = 4;
constexpr uint32_t kMostTracks = 16;

/// An innermost loop whose condition waits for its body can't fill its window alone. Under a counted loop, the solves
/// of several outer iterations share it.
uint32_t count_tracks(const Graph& graph, const Blocks& blocks, LoopId id) {
  const Loop& loop = graph.loops[id];
  const plan::FrameId parent = frame_of_region(graph, graph[loop.node].region);
  if (parent == plan::kRootFrame || blocks.counted[id] || !blocks.counted[plan::loop_of(parent)]) return 1;
  bool has_loop = false;
  for (const RegionId region : regions_of(graph, loop.node)) {
    for_each_node(
        graph, [&](NodeId node) { has_loop |= graph[node].op == Op::loop; }, region);
  }
  const uint32_t most = std::min(graph.loops[plan::loop_of(parent)].window, kMostTracks);
  return has_loop ? 1 : std::min(tracks_in(loop.window), most);
}

}  // namespace

std::vector<plan::LoopSummary> summarize_loops(const Graph& graph, const Participants& participants,
                                               const Blocks& blocks) {
  std::vector<plan::LoopSummary> loops;
  for (LoopId id = 0; id < graph.loops.size(); ++id) {
    loops.push_back({participants.leaders[id], ranks_in(participants.of_loop[id]), graph.loops[id].window});
    loops.back().is_rounds = graph.loops[id].is_rounds;
    loops.back().is_group = graph.loops[id].is_group;
    if (loops.back().participants.size() > 1) loops.back().tracks = count_tracks(graph, blocks, id);
  }
  return loops;
}

uint32_t tracks_in(uint32_t window) { return std::max(window / kWindowATrack, 1U); }

uint32_t useful_window(const plan::Plan& plan, LoopId id) {
  const plan::LoopSummary& loop = plan.loops[id];
  if (loop.tracks > 1) {
    const plan::FrameId outer = frame_of_region(plan.graph, plan.graph[plan.graph.loops[id].node].region);
    const uint32_t overlapping = std::min(loop.tracks, plan.loops[plan::loop_of(outer)].depth);
    return overlapping > 1 ? overlapping * kWindowATrack : 1;
  }
  return loop.depth > 1 ? 2 * loop.depth : 1;  // The leader lets half a window drain before it goes on.
}

}  // namespace loomsplit::partition
