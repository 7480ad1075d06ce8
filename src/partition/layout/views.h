#pragma once

#include <optional>
#include <vector>

#include "graph/graph.h"

namespace loomsplit::partition {

/// A view is never divided or stored. Whoever reads a box of it is given the boxes of its operands that lie behind,
/// straight from their owners. That is how a stencil's slices become halos.
bool is_view(const Graph& graph, const Node& node);

/// By node, the transposed or widened inputs that are only the second operands of products. Each worker makes what it
/// needs of those itself, which a `lean_matmul` then mostly spares it.
std::vector<bool> find_weights(const Graph& graph);

/// For a `take` of a few elements from a flattened array, that array. It is read where it lies, so the `take` has no
/// say in its layout.
std::optional<NodeId> grid_behind(const Graph& graph, const Node& node);

}  // namespace loomsplit::partition
