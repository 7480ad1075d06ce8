#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// Folds small constant expressions, gives data movement its plainest form, and shares the equal operations of a
/// region. It keeps every operation that may fail, and never does the work of one device on another.
void canonicalize(Graph& graph);

}  // namespace loomsplit::partition
