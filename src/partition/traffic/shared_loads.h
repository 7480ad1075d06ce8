#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// Undoes `narrow_loads` where a worker would load the same bytes many times, as for a filter's shifted slices of one
/// input. The worker loads one range that covers them, and each reader slices that.
void share_loads(Graph& graph);

}  // namespace loomsplit::partition
