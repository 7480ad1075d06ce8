#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// Turns slices of inputs and constants into smaller inputs and constants, so that a worker loads only its part.
/// Each is a range of the same array as before: see `load_offset`.
void narrow_loads(Graph& graph);

}  // namespace loomsplit::partition
