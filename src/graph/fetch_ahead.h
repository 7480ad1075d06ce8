// Walks mostly follow the order of memory, and wait for little else.
#pragma once

#include "graph/graph.h"

namespace loomsplit {

constexpr NodeId kNodesAhead = 24;

/// There needn't be such a node.
inline void fetch_ahead(const Graph& graph, NodeId id) {
  if (id >= graph.nodes.size()) return;
  __builtin_prefetch(&graph[id]);
  __builtin_prefetch(&graph[id].operands);
}

}  // namespace loomsplit
