#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "graph/graph.h"
#include "partition/common/participants.h"
#include "partition/lower/blocks.h"
#include "plan/plan.h"

namespace loomsplit::partition {

/// A worker's frames, slots, tasks and tapes. Routes, control and memory are still to be added.
struct LoweredWorker {
  plan::WorkerPlan plan;
  absl::flat_hash_map<plan::FrameId, uint32_t> frame_index;
  absl::flat_hash_map<NodeId, plan::SlotId> slot_of;  ///< In the frame that defines the value.

  plan::Frame& frame(plan::FrameId id) { return plan.frames[frame_index.at(id)]; }
};

/// Gives each worker a task for each of its blocks, loops, branches and logs, and a slot for each value between them.
std::vector<LoweredWorker> make_tasks(const Graph& graph, const Participants& participants, const Blocks& blocks,
                                      const Target& target, bool allows_pipelines);

}  // namespace loomsplit::partition
