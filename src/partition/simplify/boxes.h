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

/// A plainer value that can stand for the operation, if its indices or its condition are a `Lattice`. It fails where
/// the operation would.
std::optional<NodeId> without_index_arrays(const Graph& graph, NodeId operation, const NodeMaker& make);

}  // namespace loomsplit::partition
