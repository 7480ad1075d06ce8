// How a packed sparse matrix lies in memory.
//
// A slice is eight rows, one for each lane of a vector. It is multiplied in steps. A step has a mask of the rows that
// add their next product, so each row keeps its order. The entries lie in the order of the steps, with no padding.
// A pattern is a `PackedHeader`, a `Slice` for each slice, and then the words that those point to. Alike slices share
// their words. Zeros, which a failed run leaves, are a pattern with no slices.
//
// The entries are an `EntriesHeader`, each slice's place among the rest, and the rest. The values decide which way:
// - Slices with equal entries may share them, as with constant coefficients.
// - Or the upper diagonals lie in a table, [mirror_vectors, rows], with padding. A slice whose lower ones equal
//   their mirror images reads only that.
// - Doubles that floats can hold are kept as floats.
#pragma once

#include <cstdint>

#include "graph/packed_matrix.h"

namespace loomsplit::kernels {

struct PackedHeader {
  /// The first thing wrong with the matrix, for its product to report.
  struct Fault {
    enum Kind : int32_t { none, extent, index } kind;
    int32_t row;
    /// Each in two halves. `first` is also where a wrong index is kept.
    int32_t first[2], end[2];
  };

  /// The slices that read only the worker's own part of the vector come first.
  int32_t interior_slices, boundary_slices;
  int32_t gathered_at_boundary;  ///< The entries of the boundary's slices, but for those on diagonals.
  int32_t entries;               ///< Of the matrix as it was given.
  int32_t mirror_vectors;
  int32_t plane;  ///< The rows between most of the farthest entries and their images.
  Fault fault;
};

struct alignas(4) EntriesHeader {
  /// In the place of a slice that reads the table. The rest is that of its steps which have none there, or else 0.
  /// So no word looks like a NaN.
  static constexpr int32_t kMirrored = 1 << 30;

  bool are_narrow, has_mirrors;
};

/// Fewer entries stay in the cache anyway.
constexpr int64_t kLeastToCompress = 1 << 16;
/// The table of diagonals, and the slices that can't use it, must together be shorter than this.
constexpr int64_t most_with_mirrors(int64_t entries) { return entries - entries / 8; }
/// The table of diagonals is cleared so many rows at a time.
constexpr int64_t kMirrorRowsAtOnce = 512;
/// Of each of its vectors, so that those begin in different sets of the cache.
constexpr int64_t mirror_rows(int64_t rows) { return round_up(rows, kMirrorRowsAtOnce) + 80; }

struct Slice {
  enum class Kind : uint16_t {
    /// Adjacent rows, and a `Diagonal` for each step. Stencils and bands need no index for an entry, and load
    /// neighbours together.
    diagonals,
    /// The others open with `SliceRows`. These go on with a byte of mask for each step, filled up to a word, and then
    /// each entry's column, less the slice's origin.
    /// Zeros follow, so that eight columns can be read at every step.
    near_columns,  ///< In 16 bits.
    far_columns,   ///< In 32 bits.
    /// For rows of very unequal lengths: the eight lengths, and then the columns. The entries stay in their order.
    rows,
  };

  int32_t first_row;
  int32_t entries_before;
  int32_t first_word;
  int32_t origin;  ///< Columns count from here.
  uint16_t steps;
  Kind kind;
};

/// Each lane's row.
struct SliceRows {
  uint8_t past_first[kSliceRows];
};

constexpr unsigned kAllLanes = (1U << kSliceRows) - 1;

/// Lane `i` reads column `origin + offset + i`.
struct Diagonal {
  static constexpr int32_t kNoPlace = INT32_MIN;

  int32_t offset;
  int32_t place;  ///< In the table of diagonals, less the slice's first row.
  uint8_t mask;
  uint8_t part;  ///< Of the vector: before the worker's own, that one, or after it.
  bool is_image;
  uint8_t unused;
};

constexpr int64_t mask_words(int64_t steps) { return (steps + 3) / 4; }

/// What a product reads and writes.
struct PackedProduct {
  void* out;
  int64_t rows;
  const int32_t* words;
  const Slice* slices;
  int64_t count;          ///< Of slices.
  const int32_t* places;  ///< Of those slices.
  const void* entries;
  bool are_narrow;
  /// For each part of the vector, the address that column 0 would have.
  uintptr_t bases[3];
  int32_t own_begin, own_end;
};

}  // namespace loomsplit::kernels
