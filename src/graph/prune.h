#pragma once

#include "graph/graph.h"

namespace loomsplit {

/// Drops what no output, `check` or `emit` depends on, down to single carried values and branch results. All inputs
/// stay, and loops keep their names. Reads of an array move ahead of its update (`read_order.h`). The result's nodes
/// are numbered in program order; pruning it changes nothing.
Graph prune(const Graph& graph);

/// For each node, whether `prune` keeps it.
std::vector<bool> find_live_nodes(const Graph& graph);

/// Renumbers as `prune` does, but drops only the nodes that can't be reached through the regions.
Graph compact(const Graph& graph);

}  // namespace loomsplit
