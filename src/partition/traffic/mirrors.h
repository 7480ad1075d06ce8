#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// Takes a halo exchange off a loop's critical path. Where a worker reads part of a neighbour's carried value, and
/// that value's last step only waits for a scalar that the reader gets too (as p = r + beta * p does), the reader
/// carries a mirror of the part and takes the step itself. What crosses is then the step's earlier operand, which
/// travels while the scalar is being worked out.
void mirror_halos(Graph& graph);

}  // namespace loomsplit::partition
