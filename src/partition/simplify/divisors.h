#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// A number that divides every element of an integer value in every run, overflow or not. It is 0 only for zeros.
int64_t divisor_of(const Graph& graph, NodeId value);

}  // namespace loomsplit::partition
