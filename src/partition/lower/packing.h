#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// Packs each sparse matrix that a loop multiplies by vectors and doesn't change, before that loop. The product then
/// reads the worker's own part of the vector where it lies, and does the rows that need no more while the rest travels.
/// Dense products are made lean.
void choose_kernels(Graph& graph);

}  // namespace loomsplit::partition
