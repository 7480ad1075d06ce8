// A relay is a copy of a value that a worker makes only to pass it on. It is a reshape that changes nothing.
#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

inline Node relay_of(const Graph& graph, NodeId value, Rank rank) {
  const Node& original = graph[value];
  return {.op = Op::reshape,
          .rank = rank,
          .source = original.source,
          .type = original.type,
          .operands = {value},
          .attrs = {original.type.shape.begin(), original.type.shape.end()}};
}

inline bool is_relay(const Graph& graph, const Node& node) {
  return node.op == Op::reshape && node.type == graph[node.operands[0]].type;
}

}  // namespace loomsplit::partition
