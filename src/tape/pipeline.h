// Large loops that go through their arrays together, a tile at a time. Each runs a plane or so behind the one that
// feeds it, and what passes between them stays in rings of a few planes. A tile works out again the rims that it needs
// of its neighbours, and reads nothing that another writes, so tiles can run in any order. See journal/pipelines.md.
//
// Why the bits stay: each element is made by its own formula from the same operands, and no leaf of a sum is cut.
#pragma once

#include "base/rounding.h"
#include "tape/formula.h"

namespace loomsplit::tape {

/// A plane, a row and a column, in a domain that all the loops share.
using Point = std::array<int64_t, 3>;
constexpr size_t kPlanes = 0, kRows = 1, kColumns = 2;

/// The first argument of its statement points at the number of a tile.
struct Pipeline {
  struct Axis {
    int64_t extent = 1, tiles = 1;
    int64_t granule = 1;  ///< Tiles start at its multiples.
    bool wraps = false;   ///< A rim that leaves the domain goes on at the other end.

    int64_t first(int64_t tile) const { return std::min(extent, divide_up(extent, granule) * tile / tiles * granule); }
    int64_t widest() const { return std::min(extent, divide_up(divide_up(extent, granule), tiles) * granule); }
    void serialize(auto& archive) { archive(extent, tiles, granule, wraps); }
  };

  /// What an argument of the statement points at.
  struct Array {
    int64_t bytes = 0;
    bool is_written = false;
    bool is_updated = false;  ///< It may lie where an array does that is read.

    void serialize(auto& archive) { archive(bytes, is_written, is_updated); }
  };

  struct Argument {
    uint32_t array = 0;  ///< Or the number of its ring.
    /// In an array, for the first point of the step's box. In the rings, for the first point of the tile.
    int64_t offset = 0;
    Point strides{};
    int64_t ring_planes = 0;  ///< 0 for an array.
    int64_t shift = 0;        ///< From the step's plane to that in the ring.

    void serialize(auto& archive) { archive(array, offset, strides, ring_planes, shift); }
  };

  /// A formula over those points of its box that lie in the tile or its rim. It is `after[kPlanes]` planes ahead.
  struct Step {
    Formula formula;
    Point begin{}, end{};
    Point before{}, after{};
    std::vector<Argument> arguments;

    void serialize(auto& archive) { archive(formula, begin, end, before, after, arguments); }
  };

  std::array<Axis, 3> axes;
  std::vector<Array> arrays;
  std::vector<Step> steps;
  uint64_t ring_bytes = 0;
  int64_t effort = 0;  ///< See effort.h.

  int64_t tiles() const { return axes[kPlanes].tiles * axes[kRows].tiles * axes[kColumns].tiles; }
  void serialize(auto& archive) { archive(axes, arrays, steps, ring_bytes, effort); }
};

}  // namespace loomsplit::tape
