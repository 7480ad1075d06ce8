#include "partition/predict/depths.h"

#include <algorithm>
#include <cmath>

#include "partition/common/structure.h"
#include "partition/predict/frame_time.h"

namespace loomsplit::partition {

void find_depths(plan::Plan& plan, const Target& target, const std::vector<bool>& counted) {
  if (std::ranges::count(counted, true) == 0) return;
  const std::vector<FrameTime> times = time_frames(plan, FrameIndex(plan), Hardware(target), /*with_control=*/false);
  for (LoopId id = 0; id < plan.loops.size(); ++id) {
    const FrameTime& time = times[plan::frame_of(id)];
    if (!counted[id] || time.period == 0) continue;
    plan.loops[id].depth = std::clamp<double>(std::round(time.first / time.period), 1, plan.loops[id].window);
  }
  // Mirrors save hops only if the iterations between two refreshes are released together.
  for (const Branch& branch : plan.graph.branches) {
    if (branch.period == 1) continue;
    const LoopId id = plan::loop_of(frame_of_region(plan.graph, plan.graph[branch.node].region));
    if (counted[id]) plan.loops[id].depth = std::max(plan.loops[id].depth, branch.period);
  }
}

}  // namespace loomsplit::partition
