#pragma once

#include <vector>

#include "partition/lower/blocks.h"
#include "plan/plan.h"

namespace loomsplit::partition {

/// Sums up each loop, and works out how many of its instances can overlap.
std::vector<plan::LoopSummary> summarize_loops(const Graph& graph, const Participants& participants,
                                               const Blocks& blocks);

/// The most that a window has room for.
uint32_t tracks_in(uint32_t window);

/// The narrowest window that keeps the loop's pipeline or tracks full.
uint32_t useful_window(const plan::Plan& plan, LoopId id);

}  // namespace loomsplit::partition
