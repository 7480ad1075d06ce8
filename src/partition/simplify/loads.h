// Why the bits stay: a worker reads the same elements, from a smaller load.
#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// A slice that is one range of an input or a constant becomes an input or constant of its own: see `load_offset`.
/// That decides nothing, since a worker's ranges share their memory where they overlap.
void name_input_ranges(Graph& graph);

/// Each worker loads only the boxes that it slices from an input or a large constant: each box alone, or the one
/// around them all if that is no larger. Ranks must be set.
void choose_loads(Graph& graph);

}  // namespace loomsplit::partition
