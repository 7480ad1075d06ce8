#pragma once

#include <optional>

#include "graph/graph.h"

namespace loomsplit::partition {

/// A view is never divided or stored. Whoever reads a box of it is given the boxes of its operands that lie behind,
/// straight from their owners. That is how a stencil's slices become halos.
bool is_view(const Graph& graph, const Node& node);

/// For a `take` of a few elements from a flattened array, that array. It is read where it lies, so the `take` has no
/// say in its layout.
std::optional<NodeId> grid_behind(const Graph& graph, const Node& node);

}  // namespace loomsplit::partition
