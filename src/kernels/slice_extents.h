// Where the entries of a slice's rows lie before they are packed.
#pragma once

#include <algorithm>
#include <array>

#include "kernels/packed_pattern.h"

namespace loomsplit::kernels {

struct SliceExtents {
  using PerRow = std::array<int64_t, kSliceRows>;

  /// Rows past the matrix's last are empty.
  template <class Index>
  SliceExtents(const Index* starts, int64_t rows, int64_t first_row, const SliceRows& lanes) {
    for (int64_t lane = 0; lane < kSliceRows; ++lane) {
      const int64_t row = first_row + lanes.past_first[lane];
      begin[lane] = starts[std::min(row, rows)];
      end[lane] = starts[std::min(row + 1, rows)];
      entries += length(lane);
      longest = std::max(longest, length(lane));
    }
  }

  int64_t length(int64_t lane) const { return end[lane] - begin[lane]; }

  PerRow begin{}, end{};
  int64_t entries = 0, longest = 0;
};

constexpr SliceRows kAdjacentRows = {{0, 1, 2, 3, 4, 5, 6, 7}};

}  // namespace loomsplit::kernels
