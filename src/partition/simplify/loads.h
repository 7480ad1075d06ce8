#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// Turns slices of inputs and constants into smaller inputs and constants, so that a worker loads only its part.
/// Each is one range of the same array as before: see `load_offset`. Other slices are left to `load_boxes`.
void narrow_loads(Graph& graph);

}  // namespace loomsplit::partition
