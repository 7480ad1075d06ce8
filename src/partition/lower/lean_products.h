#pragma once

#include "graph/graph.h"
#include "partition/common/editor.h"

namespace loomsplit::partition {

/// Makes a `lean_matmul` of a product that can skip a large array's unfilled rows, or a copy that transposes or widens
/// it.
void make_product_lean(Graph& graph, Editor& editor, NodeId id);

}  // namespace loomsplit::partition
