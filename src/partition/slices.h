#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// Turns slices of inputs and constants into smaller inputs and constants, so that a worker loads only its part.
/// Such an input has the attributes [index in `Graph::inputs`, offset in bytes].
void narrow_loads(Graph& graph);

/// In a placed graph: cuts a value where it is made, if a worker reads only part of it.
void slice_at_producers(Graph& graph);

}  // namespace loomsplit::partition
