// Which operations can be done on many values at once, along a new first axis, and how.
#pragma once

#include "graph/graph.h"

namespace loomsplit::partition {

/// Whether each row of the batched operation has the bits of a single one. None of these can fail.
bool has_batched_form(const Graph& graph, const Node& node);

/// Whether the operation runs within a fused loop, and so reads an operand that lies in pieces without copying it.
bool reads_through_views(Op op);

/// Whether the batched operation takes as it is an operand that is the same for all rows.
bool takes_unbatched(Op op, size_t operand);

Attrs batched_attrs(const Node& node, int64_t rows);

inline Shape stacked(Shape shape, int64_t rows) {
  shape.insert(shape.begin(), rows);
  return shape;
}

}  // namespace loomsplit::partition
