// The arrays of `block_pattern`, `block_factors` and `block_solve`. Each has a row for each of a sparse matrix's
// diagonal blocks, so blocks are divided among workers as any batch is.
//
// A block's triangles are listed in the order of a solve, as *lines*: the rows of the lower one from first to last,
// then those of the upper one from last to first. Within each *window* of rows, they may take their turns in another
// order, which changes no bit. A line has each column once, and ends with the nearest to the diagonal.
#pragma once

#include <cstdint>

#include "base/rounding.h"

namespace loomsplit {

/// Of a block's rows, and of its room for entries. All that is counted from them must fit in 32 bits.
constexpr int64_t kMostInABlock = (int64_t{1} << 30) - 256;
constexpr int32_t kRowsOfAWindow = 256;

enum class Factorization : uint8_t {
  gauss_seidel,  ///< Symmetric, with the matrix's own entries.
  ilu,           ///< With no fill.
  definite_ilu,  ///< The same, of a block whose diagonal is enlarged until each pivot has its sign.
};

struct BlockSize {
  int64_t rows = 0;
  int64_t room = 0;

  /// The bounds of the lines; their columns; for each of the matrix's entries its place among those, or -1; and a byte
  /// for each line, which counts its row within the window.
  int64_t pattern_words() const { return 2 * rows + 1 + 2 * room + divide_up(2 * rows, 4); }
  /// The reciprocals of the pivots, and the lines' entries. The lower factor has a unit diagonal.
  int64_t factor_elements() const { return rows + room; }
};

}  // namespace loomsplit
