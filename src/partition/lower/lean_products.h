#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// Makes a `lean_matmul` of each product that can skip a large array's unfilled rows, or the copy that transposes it.
void make_products_lean(Graph& graph);

}  // namespace loomsplit::partition
