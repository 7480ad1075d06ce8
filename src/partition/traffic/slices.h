// Why the bits stay: a slice gives the same elements on whichever worker it is cut, and so does a cast.
#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// Gives what crosses between workers its form. A value is cut where it is made, if a worker reads only part of it;
/// overlapping parts travel as one; gathered parts travel before they are widened; and an `add_n` whose terms lie on
/// other workers becomes an `all_reduce`.
void shape_crossings(Graph& graph);

}  // namespace loomsplit::partition
