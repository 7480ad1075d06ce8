// A set of rows, as `mark_rows` makes it.
#pragma once

#include <cstdint>

namespace loomsplit::kernels {

constexpr uint64_t bit_of(uint64_t row) { return uint64_t{1} << row % 64; }

/// The baseline processor has no instruction for this, and a call takes longer.
constexpr int64_t count_of(uint64_t bits) {
  bits -= bits >> 1 & 0x5555555555555555;
  bits = (bits & 0x3333333333333333) + (bits >> 2 & 0x3333333333333333);
  return static_cast<int64_t>(((bits + (bits >> 4)) & 0x0f0f0f0f0f0f0f0f) * 0x0101010101010101 >> 56);
}

/// Of 64 rows.
struct Marks {
  uint64_t bits;
  int64_t before;

  uint64_t count_before(uint64_t row) const {
    return before + (bits == UINT64_MAX ? row % 64 : count_of(bits & (bit_of(row) - 1)));
  }
};

}  // namespace loomsplit::kernels
