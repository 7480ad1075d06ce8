#pragma once

#include "graph/graph.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// Turns alike operations of one block into one operation on stacked values, and alike carried values into one
/// carried stack. So a program that holds each row of a grid as an array of its own runs as if it held whole strips.
void reroll(Graph& graph, const Target& target);

}  // namespace loomsplit::partition
