#pragma once

#include "partition/common/recipe.h"
#include "partition/expand/pieces.h"

namespace loomsplit::partition {

/// Makes a box of a view, or of an operation that `shifts_boxes`, from just the parts that lie behind it.
NodeId move_box(Pieces& pieces, NodeId value, const Box& box, Rank rank);

/// The same for a dynamic slice or update. Along the axes that have computed starts, it reads `from`.
NodeId move_dynamic_box(Pieces& pieces, NodeId value, const Box& box, Box from, const std::optional<Band>& band,
                        Rank rank);

}  // namespace loomsplit::partition
