// A few elements of a large grid, which are read or written where they lie, however the grid is tiled.
#pragma once

#include "partition/expand/pieces.h"

namespace loomsplit::partition {

/// For a `take` of which `grid_behind` tells: each tile offers the elements that it has, and the offers are added.
/// Nothing if the grid isn't divided.
std::optional<NodeId> read_points(Pieces& pieces, const Layouts& layouts, NodeId take);

/// One tile of a scatter.
NodeId write_points(Pieces& pieces, const Node& scatter, const Operands& operands, const Cell& tile);

}  // namespace loomsplit::partition
