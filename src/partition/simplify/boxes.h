// However a box of an array is picked or updated, it becomes a `slice`, `dynamic_slice` or `dynamic_update_slice`.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "graph/graph.h"

namespace loomsplit::partition {

/// Each gives a canonical node, and may invalidate references to others.
struct NodeMaker {
  absl::FunctionRef<NodeId(Op, Operands, Attrs)> operation;
  absl::FunctionRef<NodeId(int64_t)> integer;
};

/// A plainer value that can stand for the operation, and fails where it would. Indices that are a `Lattice`, or a few
/// slabs, become boxes. On the way it settles the masks, starts and checks that importers put around them.
std::optional<NodeId> with_plain_boxes(const Graph& graph, NodeId operation, const NodeMaker& make);

}  // namespace loomsplit::partition
