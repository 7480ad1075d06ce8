// The operations on a packed sparse matrix, which only the compiler makes. Kernels trust a packed pattern, so no graph
// file may hold them.
#pragma once

#include <cstdint>

#include "base/rounding.h"
#include "graph/op.h"

namespace loomsplit {

/// Rows are packed, and multiplied, this many at a time.
constexpr int64_t kSliceRows = 8;
/// Of rows, columns or entries. Their numbers must fit in 32 bits, and their differences too.
constexpr int64_t kMostPackedCount = int64_t{1} << 30;

/// The attributes of `pack_pattern`. The vector comes in three parts, of which the worker itself made the middle one.
struct PackedColumns {
  int64_t own_begin = 0;
  int64_t own_end = 0;
  int64_t count = 0;

  static PackedColumns from(const Attrs& attrs) { return {attrs[0], attrs[1], attrs[2]}; }
  Attrs attrs() const { return {own_begin, own_end, count}; }
};

/// The attribute of `pack_entries`: whether the run's cores ask for more than their machine's memory delivers.
inline bool is_bus_full(const Attrs& attrs) { return attrs[0] != 0; }

constexpr int64_t slices_of(int64_t rows) { return divide_up(rows, kSliceRows); }

/// Room for any pattern, in 32-bit words. Most leave much of it untouched.
constexpr int64_t packed_pattern_words(int64_t rows, int64_t entries) {
  return 32 + 18 * slices_of(rows) + entries + entries / 8;
}

/// Packed entries begin with a header and a word for each slice.
constexpr int64_t bytes_before_entries(int64_t rows) { return 64 + round_up<int64_t>(4 * slices_of(rows), 64); }

}  // namespace loomsplit
