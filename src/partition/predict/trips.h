#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// The iterations of one instance of a loop: exact if it counts between constants, and otherwise a guess.
double expected_trips(const Graph& graph, const Loop& loop);

}  // namespace loomsplit::partition
