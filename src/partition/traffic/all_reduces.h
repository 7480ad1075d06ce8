#pragma once

#include "graph/graph.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// Gives each `all_reduce` a route, and the workers along it their additions. Where the route has several hubs, each
/// also works out the small values that follow from the total. The order of additions stays.
void route_all_reduces(Graph& graph, const Target& target);

}  // namespace loomsplit::partition
