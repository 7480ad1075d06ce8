// Gives operations with indices the forms that the layout rules are written for.
//
// Why the bits stay: operations on the rows of an array of indices, one after another, keep the order of terms and of
// checks. Indices leave a loop only if the compiler has computed them with no failure.
#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// Reads int32 indices as they are, and gives `take` what `is_flat_take`. It also makes an operation for each index of
/// a short axis that comes before a long one: only pieces of the outermost axis keep the order of terms and of
/// failures.
void simplify_indices(Graph& graph);

}  // namespace loomsplit::partition
