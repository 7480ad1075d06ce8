#pragma once

#include "graph/graph.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// Captures unchanging state, folds small constant expressions, gives data movement its plainest form, and shares the
/// equal operations of a region. It keeps every operation that may fail, and never does the work of one device on
/// another.
void canonicalize(Graph& graph, const Target& target);

}  // namespace loomsplit::partition
