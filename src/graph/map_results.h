#pragma once

#include "graph/graph.h"

namespace loomsplit {

/// A `map` has one value, in which its body's results lie side by side, so `prune` keeps or drops them together. This
/// puts zeros in place of those that no live slice reads, and drops the operands that only they needed. The graph's
/// nodes keep their numbers and types.
void drop_unused_map_results(Graph& graph);

}  // namespace loomsplit
