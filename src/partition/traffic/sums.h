#pragma once

#include "graph/graph.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// Hands the subtrees of each `add_n` to the workers on the way from its terms to it. The order of additions stays.
void split_sums(Graph& graph, const Target& target);

}  // namespace loomsplit::partition
