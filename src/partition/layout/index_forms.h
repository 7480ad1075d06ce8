// Gives operations with indices the forms that the layout rules are written for.
//
// Why the bits stay: operations on the rows of an array of indices, one after another, keep the order of terms and of
// checks. Indices leave a loop only if the compiler has computed them with no failure.
#pragma once

#include "partition/layout/pattern.h"

namespace loomsplit::partition {

/// Reads int32 indices as they are, gives `take` what `is_flat_take`, and makes a `reorder` of one that is. It also
/// makes an operation for each index of a short axis that comes before a long one: only pieces of the outermost axis
/// keep the order of terms and of failures. A sum that may have hubs stays one operation, with known indices laid end
/// to end.
void simplify_indices(Graph& graph, const KnownInputs& known, const Target& target);

/// Marks the sums whose known indices make no hub, so that their kernels needn't count terms.
void rule_out_hubs(Graph& graph, Patterns& patterns);
/// The compiler reads no indices for a plan of one worker. So that worker looks for hubs itself, before the loops that
/// don't change the indices.
void find_hubs_early(Graph& graph, const Target& target);

}  // namespace loomsplit::partition
