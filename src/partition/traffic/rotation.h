#pragma once

#include "graph/graph.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// Takes a loop's decision off its critical path. The leading operations of the body that could start before `go`
/// arrives, and that another worker waits for, move to the end of the condition. They are pure and can't fail, so on
/// `exit` their values are simply dropped.
void rotate_loops(Graph& graph, const Target& target);

}  // namespace loomsplit::partition
