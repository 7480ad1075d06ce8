#include "partition/predict/depths.h"

#include <algorithm>
#include <cmath>

#include "partition/common/cost.h"
#include "partition/common/structure.h"
#include "partition/predict/frame_time.h"

namespace loomsplit::partition {
namespace {

/// Where no data carries control, each release costs two packets for every participant. So the leader keeps only the
/// reserve that lasts until its answer arrives, and none to speak of if even a whole window wouldn't.
void choose_reserve(plan::Plan& plan, const FrameIndex& index, const Hardware& hardware, LoopId id, double period) {
  const plan::LoopSummary& loop = plan.loops[id];
  const plan::FrameId frame = plan::frame_of(id);
  double one_way = 0;
  size_t riding = 0;
  for (const FramePart& part : index.parts_of(frame)) {
    double way = 0;
    for (const FramePart* from = &part; const auto& up = (*from)->control.progress_to;) {
      way += hardware.passage(from->rank, up->peer, 0).flight();
      from = index.find(frame, up->peer);
    }
    one_way = std::max(one_way, way);
    riding += part->control.progress_to && part->control.progress_to->carrier ? 1 : 0;
  }
  if (2 * riding >= loop.participants.size()) return;
  const double meanwhile = 2 * one_way / period;
  std::ranges::find(plan.workers[loop.leader].frames, frame, &plan::Frame::id)->control.reserve =
      kDoubt * meanwhile >= loop.window ? 1 : std::ceil(kDoubt * meanwhile) + loop.depth - 1;
}

}  // namespace

void find_depths(plan::Plan& plan, const Target& target, const std::vector<bool>& counted) {
  if (std::ranges::count(counted, true) == 0) return;
  const FrameIndex index(plan);
  const Hardware hardware(target);
  const std::vector<FrameTime> times = time_frames(plan, index, hardware, /*with_control=*/false);
  for (LoopId id = 0; id < plan.loops.size(); ++id) {
    const FrameTime& time = times[plan::frame_of(id)];
    if (!counted[id] || time.period == 0) continue;
    plan.loops[id].depth = std::clamp<double>(std::round(time.first / time.period), 1, plan.loops[id].window);
    choose_reserve(plan, index, hardware, id, time.period);
  }
  // A group's instances overlap only as far as the iterations around them do.
  for (LoopId id = 0; id < plan.loops.size(); ++id) {
    if (!plan.loops[id].is_group) continue;
    const plan::FrameId outer = users_frame_of(plan.graph, plan.graph[plan.graph.loops[id].node].region);
    if (outer != plan::kRootFrame)
      plan.loops[id].depth = std::min(plan.loops[id].depth, plan.loops[plan::loop_of(outer)].depth);
  }
  // Mirrors save hops only if the iterations between two refreshes are released together.
  for (const Branch& branch : plan.graph.branches) {
    if (branch.period == 1) continue;
    const LoopId id = plan::loop_of(frame_of_region(plan.graph, plan.graph[branch.node].region));
    if (counted[id]) plan.loops[id].depth = std::max(plan.loops[id].depth, branch.period);
  }
}

}  // namespace loomsplit::partition
