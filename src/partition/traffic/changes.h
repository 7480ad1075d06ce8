// Distances, labels and masks settle: most of their elements are what they were an iteration before.
//
// Why the bits stay: changes are found bit by bit, against a carried copy that is equal at both ends. Both copies start
// alike, both take the value in each iteration, and a restart makes both zeros.
#pragma once

#include "graph/graph.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// Of such a value, only what has changed crosses between machines. Its home and its readers each carry the last one.
void send_changes(Graph& graph, const Target& target);

}  // namespace loomsplit::partition
