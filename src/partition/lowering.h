#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "graph/graph.h"
#include "partition/blocks.h"
#include "partition/participants.h"
#include "plan/plan.h"

namespace loomsplit::partition {

/// A worker's frames, slots, tasks and tapes. Routes, control and memory are still to be added.
struct LoweredWorker {
  plan::WorkerPlan plan;
  absl::flat_hash_map<plan::FrameId, uint32_t> frame_index;
  absl::flat_hash_map<NodeId, plan::SlotId> slot_of;  ///< In the frame that defines the value.

  plan::Frame& frame(plan::FrameId id) { return plan.frames[frame_index.at(id)]; }
};

std::vector<LoweredWorker> lower(const Graph& graph, const Participants& participants, const Blocks& blocks,
                                 size_t workers);

}  // namespace loomsplit::partition
