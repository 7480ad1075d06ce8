#pragma once

#include <vector>

#include "partition/lower/blocks.h"
#include "plan/plan.h"

namespace loomsplit::partition {

/// Sums up each loop, and works out how its iterations and instances can overlap.
std::vector<plan::LoopSummary> summarize_loops(const Graph& graph, const Participants& participants,
                                               const Blocks& blocks);

}  // namespace loomsplit::partition
