#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// Roughly how long one execution of a node takes. It orders and balances work; no result depends on it.
double estimate_nanoseconds(const Graph& graph, NodeId id);

/// Whether the node does next to nothing for each element, so that its cost is that of moving its data.
bool is_light(Op op);

}  // namespace loomsplit::partition
