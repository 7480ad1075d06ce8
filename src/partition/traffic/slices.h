#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// Cuts a value where it is made, if a worker reads only part of it.
void slice_at_producers(Graph& graph);

}  // namespace loomsplit::partition
