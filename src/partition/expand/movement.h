#pragma once

#include "partition/common/recipe.h"
#include "partition/expand/pieces.h"

namespace loomsplit::partition {

/// Makes a box of a view, or of an operation that `shifts_boxes`, from just the parts that lie behind it.
NodeId move_box(Pieces& pieces, NodeId value, const Box& box, Rank rank);

/// The same for a `dynamic_update_slice`.
NodeId update_box(Pieces& pieces, NodeId value, const Box& box, Rank rank);

/// The same for a `dynamic_slice`, as far as its elements lie `within` a box of the array.
NodeId read_window(Pieces& pieces, NodeId value, const Box& box, const Box& within, Rank rank);

}  // namespace loomsplit::partition
