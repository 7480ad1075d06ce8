#pragma once

#include "graph/graph.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// Where hops cost far more than messages, turns "gather, work out a scalar, broadcast it" into one exchange: every
/// machine gets the terms, and works the scalar out itself. A loop's predicate is never copied.
void exchange_among_machines(Graph& graph, const Target& target);

}  // namespace loomsplit::partition
