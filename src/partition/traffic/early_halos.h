#pragma once

#include "graph/graph.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// Where another worker reads a small box of a long elementwise pass, works that box out by itself, from the same box
/// of the pass's operands. It can then travel while the pass runs.
void compute_halos_first(Graph& graph, const Target& target);

}  // namespace loomsplit::partition
