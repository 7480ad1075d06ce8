#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// Roughly the most nanoseconds that all devices together compute for between two waits for a round trip among them.
/// Workers that can do that much within one round trip gain nothing from other machines. It is infinite if a loop
/// never waits.
double work_between_round_trips(const Graph& graph);

}  // namespace loomsplit::partition
