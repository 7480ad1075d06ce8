#pragma once

#include "graph/graph.h"

namespace loomsplit {

/// Moves each read of an array ahead of the indexed update that replaces it, so that the update needs no copy. A read
/// stays if it depends on an update, or would pass a `check` or `emit`. So does a loop, which could hide the update's
/// failure for ever. Returns whether any node moved.
bool put_reads_before_updates(Graph& graph);

}  // namespace loomsplit
