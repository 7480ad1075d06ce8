// Slices, pads, concatenations and broadcasts as ways of reading stored values, with nothing copied.
#pragma once

#include "tape/memory.h"

namespace loomsplit::tape {

/// Shapes are filled up in front with axes of size 1. Arrays of a higher rank are left to the kernels.
constexpr size_t kViewRank = 4;
constexpr size_t kLastAxis = kViewRank - 1;
using Extents = std::array<int64_t, kViewRank>;

Extents extents_of(const Shape& shape);

/// A box of a view. Its element at `index` lies `origin + index * strides` elements into the storage.
struct Piece {
  Extents begin{}, end{};
  Extents strides{};  ///< The last is 0 or 1.
  int64_t origin = 0;
  StorageId storage = 0;

  int64_t offset_of(const Extents& index) const;
};

/// An array with elements, cut into pieces.
struct View {
  static View dense(const Extents& shape, StorageId storage, int64_t origin = 0);

  bool is_dense() const;

  void slice(const Extents& start, const Extents& counts);
  void broadcast(const Extents& to);
  void append(const View& part, size_t axis);
  /// `fill` is a view of one element.
  void pad(const Extents& before, const Extents& after, const View& fill);

  /// Whether the last two axes can be read as one.
  bool can_join_rows() const;
  void join_rows();

  Extents shape{};
  absl::InlinedVector<Piece, 3> pieces;
};

/// The shape once the last two axes are one.
Extents with_rows_joined(const Extents& shape);

}  // namespace loomsplit::tape
