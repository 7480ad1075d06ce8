#pragma once

#include "graph/attributes.h"
#include "partition/expand/pieces.h"

namespace loomsplit::partition {

/// Whether the operation only moves data, and reads other boxes of its operands than its factors say.
bool shifts_boxes(Op op);

/// Makes a box of such an operation's result, or of a view, from just the parts of its operands that lie behind it.
NodeId move_box(Pieces& pieces, NodeId value, const Box& box, Rank rank);

/// The same for a dynamic slice or update. Along the axes that have computed starts, it reads `from`.
NodeId move_dynamic_box(Pieces& pieces, NodeId value, const Box& box, const Box& from, const std::optional<Band>& band,
                        Rank rank);

}  // namespace loomsplit::partition
