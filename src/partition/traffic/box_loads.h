#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// Lets each worker load only the boxes that it slices from an input or a large constant: each box alone, or the one
/// around them all if that is no larger. `narrow_loads` has already done so for slices that are one range of bytes.
void load_boxes(Graph& graph);

}  // namespace loomsplit::partition
