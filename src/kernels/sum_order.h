// The order in which sums add their terms. It is part of every graph's meaning: see docs/arithmetic.md.
#pragma once

#include <cstdint>
#include <span>

namespace loomsplit::kernels {

/// Term i of a leaf goes to lane i modulo the lanes that fit in this many bytes. Lanes start at +0. At the end the
/// upper half of the lanes is added to the lower half until one is left.
constexpr int64_t kLaneBytes = 128;

/// A longer run is cut into leaves of this length, whose sums are then summed as a run.
constexpr int64_t kLeafLength = 2048;

constexpr int64_t leaves_of(int64_t length) { return (length + kLeafLength - 1) / kLeafLength; }

/// Given the trailing axes that a sum reduces, the length of the rows that it sums first. The rows' sums are then
/// summed as a run. Keeping long rows apart lets a fused stencil sum each row as it goes, whatever its length.
constexpr int64_t summed_row_length(std::span<const int64_t> extents) {
  constexpr int64_t kShortestRow = 128;
  int64_t length = 1;
  for (size_t axis = extents.size(); axis > 0 && length < kShortestRow; --axis) length *= extents[axis - 1];
  return length;
}

}  // namespace loomsplit::kernels
