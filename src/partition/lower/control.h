#pragma once

#include <vector>

#include "partition/lower/tasks.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// Gives every participant of every loop its place in the decision tree and the progress tree. The trees follow
/// edges that carry data anyway, where they can.
void add_control(const Graph& graph, const Participants& participants, const Blocks& blocks, const Target& target,
                 std::vector<LoweredWorker>& workers);

}  // namespace loomsplit::partition
