#pragma once

#include <cstdint>

#include "graph/graph.h"
#include "partition/place/affinity.h"

namespace loomsplit::partition {

/// How many workers the graph's unpinned work can keep busy enough to pay for their messages, or else busy at all.
uint32_t useful_workers(const Graph& graph, bool at_any_cost);

/// Deals the unpinned nodes out to ranks below `workers`, evening out the work while cutting few ties.
void spread(Graph& graph, const AffinityGraph& affinity, uint32_t workers);

}  // namespace loomsplit::partition
