#pragma once

#include <vector>

#include "partition/expand/emitter.h"
#include "partition/layout/layout.h"

namespace loomsplit::partition {

/// One worker's share of a layout.
struct Cell {
  Box box;
  Rank rank = 0;
};

/// Those that aren't empty, in row-major order. `extents` are the factors'.
std::vector<Cell> cells_of(const Layout& layout, const Shape& extents);

struct Tile {
  Box box;
  NodeId node = 0;
};

/// The pieces that a divided value is stored in: a grid, in row-major order.
using Tiles = std::vector<Tile>;

}  // namespace loomsplit::partition
