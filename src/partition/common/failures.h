#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// Whether this very node can fail the run. One whose indices were seen to be in range while compiling can't.
/// Every pass that moves, copies or drops an operation asks here.
bool may_fail(const Graph& graph, const Node& node);

}  // namespace loomsplit::partition
