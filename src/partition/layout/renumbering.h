// Why the bits stay: each row adds the same products in the same order, and its sum goes back to its old place.
#pragma once

#include "partition/layout/pattern.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// Gives a badly numbered square matrix, which a loop multiplies, numbers with which each worker reads a short stretch
/// of the vector. The vector is put in that order for the product, and the product is put back, so that sums over it
/// have the same leaves. Each row keeps the order of its entries.
void renumber_matrices(Graph& graph, Patterns& patterns, const Target& target);

}  // namespace loomsplit::partition
