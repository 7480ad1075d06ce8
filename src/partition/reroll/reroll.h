// Why the bits stay: a batch is one operation along a new first axis, which changes no row's order of arithmetic, and
// `add_rows` adds in `add_n`'s order. A batch's members lie equally deep in one block, so batches form no cycle and add
// no wait. No member can fail, and none moves an operation that can. A carried stack starts as its rows and is updated
// as they were; a checkpoint saves each row under its own name.
#pragma once

#include "graph/graph.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// Turns alike operations of one block into one operation on stacked values, and alike carried values into one
/// carried stack. So a program that holds each row of a grid as an array of its own runs as if it held whole strips.
void reroll(Graph& graph, const Target& target);

}  // namespace loomsplit::partition
