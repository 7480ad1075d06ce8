// Why the bits stay: `add_n` is a fixed tree of pairs, and workers get whole subtrees of it, whatever route the sum
// takes. The other all-reduces don't depend on order. A hub copies only operations that can't fail, and gives the
// copies equal operands; a copy of a carried value is a mirror. The leader still tests its own predicate, and decides
// alone.
#pragma once

#include "graph/graph.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// Gives each `all_reduce` a route, and the workers along it their additions. Where the route has several hubs, each
/// also works out the small values that follow from the total. The order of additions stays.
void route_all_reduces(Graph& graph, const Target& target);

}  // namespace loomsplit::partition
