// Why the bits stay: a cast is pure and goes element by element, so it may be repeated, and may follow a movement.
#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// Moves each cast that widens a large array of a storage dtype on to the operations that read it, also into loops.
/// Fused loops and products widen as they load, so the wide array is then never stored.
void widen_late(Graph& graph);

}  // namespace loomsplit::partition
