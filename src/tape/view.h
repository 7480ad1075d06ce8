// Slices, pads, concatenations, broadcasts and the like as ways of reading stored values, with nothing copied.
#pragma once

#include <absl/functional/function_ref.h>

#include "graph/attributes.h"
#include "tape/memory.h"

namespace loomsplit::tape {

/// Shapes are filled up in front with axes of size 1. Arrays of a higher rank are left to the kernels.
constexpr size_t kViewRank = 4;
constexpr size_t kLastAxis = kViewRank - 1;
static_assert(Extents().size() == kViewRank);

inline bool fits_a_view(const Type& type) { return type.shape.size() <= kViewRank && type.elements() > 0; }

Extents extents_of(const Shape& shape);

/// A box of a view. Its element at `index` lies `origin + index * strides` elements into the storage.
struct Piece {
  Extents begin{}, end{};
  Extents strides{};
  int64_t origin = 0;
  StorageId storage = 0;

  int64_t offset_of(const Extents& index) const;
};

/// An array with elements, cut into pieces.
struct View {
  static View dense(const Extents& shape, StorageId storage, int64_t origin = 0);

  bool is_dense() const;

  /// Whether both are of one piece, and find each element at the same offset. They have one shape.
  bool coincides_with(const View& other) const;

  void slice(size_t axis, const Progression& taken);
  /// For each new axis, the old one.
  void transpose(const Extents& permutation);
  void broadcast(const Extents& to);
  void append(const View& part, size_t axis);
  /// `fill` is a view of one element.
  void pad(const Extents& before, const Extents& after, const View& fill);

  /// Nothing if strides can't express it.
  std::optional<View> reshaped(const Extents& to) const;

  Extents shape{};
  absl::InlinedVector<Piece, 3> pieces;
};

/// The view's axis for one of an array's own.
inline size_t view_axis(const Type& type, size_t axis) { return kViewRank - type.shape.size() + axis; }

View part_of(View view, const Box& box);
/// What a `broadcast`, `slice`, `transpose`, `pad` or `concatenate` makes of its operands.
View view_through(const Node& node, absl::FunctionRef<View(size_t)> operand);

}  // namespace loomsplit::tape
