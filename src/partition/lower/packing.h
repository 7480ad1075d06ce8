// Why the bits stay: each row adds the same products in the same order, also when an operand is read transposed. Sums
// start from +0, so leaving out terms that are zeros changes none, and a row of zeros is skipped only if the other
// operand is finite. Packing never fails: it keeps the first fault for the product to report.
#pragma once

#include "graph/graph.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// Packs each sparse matrix that a loop multiplies by vectors and doesn't change, before that loop. The product then
/// reads the worker's own part of the vector where it lies, and does the rows that need no more while the rest travels.
/// Products just outside that loop use it too. Dense products are made lean.
void choose_kernels(Graph& graph, const Target& target);

}  // namespace loomsplit::partition
