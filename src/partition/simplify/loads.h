#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// Turns slices of inputs and constants into smaller inputs and constants, so that a worker loads only its part.
/// Such an input has the attributes [index in `Graph::inputs`, offset in bytes].
void narrow_loads(Graph& graph);

}  // namespace loomsplit::partition
