// Why the bits stay: a relay only copies a value, in that value's own region.
#pragma once

#include "graph/graph.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// Where an exchange in a loop would take many small packets between machines, its values go by way of relays, each of
/// which passes on in one packet what came in several. One worker of each machine relays for the rest. Many machines
/// form a grid, in which a value goes along its row and then down its reader's column.
void relay_exchanges(Graph& graph, const Target& target);

}  // namespace loomsplit::partition
