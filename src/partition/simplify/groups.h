// A restart runs from the top, and a loop's checkpoint skips no other loop. So a long row of loops is wrapped in
// groups: loops of one iteration, whose state is all that the rest of the program reads of them. The checkpoint at a
// group's exit skips its loops and the work between them.
//
// Groups nest like the ranges of a Fenwick tree. With stretches a to g, they are a, ab, c, abcd, e and ef: one ends
// after each stretch, and all that went before is covered by a few.
//
// Why the bits stay: a group's body runs once, in the program's order, and reads what the program read. Only operations
// that can't fail go ahead of it, and those that are added can't fail either. The result is a graph like any other.
#pragma once

#include <optional>

#include "graph/graph.h"

namespace loomsplit::partition {

struct Grouping {
  /// In the smallest groups. A row of up to twice as many is left as it is.
  double loops = 4;
  /// A loop that is known to take less counts only as that share of one.
  double loop_nanoseconds = 5e8;
};

/// Nothing if no group is made, as when the graph has its groups. Its loops keep their numbers. Checkpoints name the
/// groups and their state, so those depend on nothing but the graph.
std::optional<Graph> group_loops(const Graph& graph, const Grouping& grouping = {});

}  // namespace loomsplit::partition
