#include "partition/lanes.h"

#include <algorithm>

#include "partition/structure.h"

namespace loomsplit::partition {
namespace {

/// With this much, a lane whose progress rides on its sums never waits for the window.
constexpr uint32_t kWindowALane = 4;
constexpr uint32_t kMostLanes = 16;

}  // namespace

std::vector<uint32_t> count_lanes(const Graph& graph, const Participants& participants, const Blocks& blocks) {
  std::vector<uint32_t> lanes(graph.loops.size(), 1);
  std::vector<bool> contains_loop(graph.loops.size());
  for_each_node(graph, [&](NodeId id) {
    if (graph[id].op != Op::loop) return;
    const plan::FrameId parent = frame_of_region(graph, graph[id].region);
    if (parent == plan::kRootFrame) return;
    const auto inner = static_cast<LoopId>(graph[id].attrs[0]);
    const LoopId outer = plan::loop_of(parent);
    contains_loop[outer] = true;
    if (contains_loop[inner] || blocks.counted[inner] || !blocks.counted[outer]) return;
    if (participants.of_loop[inner].count() == 1) return;
    const uint32_t most = std::min(graph.loops[outer].window, kMostLanes);
    lanes[inner] = std::clamp(graph.loops[inner].window / kWindowALane, 1U, most);
  });
  return lanes;
}

}  // namespace loomsplit::partition
