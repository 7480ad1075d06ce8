// However a product over several axes is written, it becomes one of two matrices.
#pragma once

#include "partition/simplify/boxes.h"

namespace loomsplit::partition {

/// A value with the bits of a `matmul`, whose operands are flattened before they are transposed. A long sum over what
/// a loop has stacked gets its leaves in an order that lets each of `workers` add up the part that it made.
std::optional<NodeId> with_plain_product(const Graph& graph, NodeId operation, const NodeMaker& make, size_t workers);

}  // namespace loomsplit::partition
