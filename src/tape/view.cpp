#include "tape/view.h"

#include <algorithm>

namespace loomsplit::tape {
namespace {

Extents dense_strides(const Extents& shape) {
  return {shape[1] * shape[2] * shape[3], shape[2] * shape[3], shape[3], 1};
}

void shift(Piece& piece, size_t axis, int64_t by) {
  piece.begin[axis] += by;
  piece.end[axis] += by;
  piece.origin -= by * piece.strides[axis];
}

Extents padding_of(const Node& pad, int64_t Padding::*side) {
  Extents widths{};
  for (size_t axis = 0; axis < pad.type.shape.size(); ++axis)
    widths[view_axis(pad.type, axis)] = padding_along(pad, axis).*side;
  return widths;
}

/// Axes `first` to `end` of a shape.
struct Axes {
  size_t first = 0, end = 0;
};

/// Evenly spaced elements among those of several axes, counted in row-major order.
struct Range {
  int64_t begin = 0, end = 1, stride = 0;
};

std::optional<Range> range_along(const Piece& piece, const Extents& shape, Axes axes) {
  Range range;
  int64_t size = 1;
  for (size_t axis = axes.end; axis-- > axes.first; size *= shape[axis]) {
    if (size == 1) range.stride = piece.strides[axis];
    const bool continues = range.end - range.begin == size && piece.strides[axis] == range.stride * size;
    if (piece.end[axis] - piece.begin[axis] > 1 && !continues) return std::nullopt;
    range.begin += piece.begin[axis] * size;
    range.end += (piece.end[axis] - 1) * size;
  }
  return range;
}

/// False unless the range is a box of these axes.
bool set_range(Piece& piece, const Extents& shape, Axes axes, Range range) {
  for (size_t axis = axes.end; axis-- > axes.first;) {
    const int64_t extent = shape[axis], first_row = range.begin / extent, last_row = (range.end - 1) / extent;
    piece.begin[axis] = range.begin - first_row * extent;
    piece.end[axis] = range.end - last_row * extent;
    piece.strides[axis] = range.stride;
    if (first_row < last_row && piece.end[axis] - piece.begin[axis] < extent) return false;
    range = {first_row, last_row + 1, range.stride * extent};
  }
  return true;
}

}  // namespace

Extents extents_of(const Shape& shape) {
  Extents extents = {1, 1, 1, 1};
  std::copy_backward(shape.begin(), shape.end(), extents.end());
  return extents;
}

int64_t Piece::offset_of(const Extents& index) const {
  int64_t offset = origin;
  for (size_t axis = 0; axis < kViewRank; ++axis) offset += index[axis] * strides[axis];
  return offset;
}

View View::dense(const Extents& shape, StorageId storage, int64_t origin) {
  return {shape, {Piece{{}, shape, dense_strides(shape), origin, storage}}};
}

bool View::is_dense() const {
  const Extents strides = dense_strides(shape);
  for (size_t axis = 0; axis < kViewRank; ++axis) {
    if (shape[axis] > 1 && pieces[0].strides[axis] != strides[axis]) return false;
  }
  return pieces.size() == 1;
}

bool View::coincides_with(const View& other) const {
  for (size_t axis = 0; axis < kViewRank; ++axis) {
    if (shape[axis] > 1 && pieces[0].strides[axis] != other.pieces[0].strides[axis]) return false;
  }
  return pieces.size() == 1 && other.pieces.size() == 1 && pieces[0].origin == other.pieces[0].origin;
}

void View::slice(size_t axis, const Progression& taken) {
  const int64_t step = taken.count == 1 ? 1 : taken.step;
  // The first of the taken indices that lies this far from the start, or further.
  const auto reaching = [&](int64_t distance) {
    return std::clamp<int64_t>((distance + std::abs(step) - 1) / std::abs(step), 0, taken.count);
  };
  shape[axis] = taken.count;
  size_t kept = 0;
  for (Piece piece : pieces) {
    const int64_t begin = piece.begin[axis] - taken.start, end = piece.end[axis] - taken.start;
    piece.begin[axis] = reaching(step > 0 ? begin : 1 - end);
    piece.end[axis] = reaching(step > 0 ? end : 1 - begin);
    piece.origin += taken.start * piece.strides[axis];
    piece.strides[axis] *= step;
    if (piece.begin[axis] < piece.end[axis]) pieces[kept++] = piece;
  }
  pieces.resize(kept);
}

void View::transpose(const Extents& permutation) {
  const auto permute = [&](Extents& numbers) {
    const Extents old = numbers;
    for (size_t axis = 0; axis < kViewRank; ++axis) numbers[axis] = old[permutation[axis]];
  };
  permute(shape);
  for (Piece& piece : pieces) {
    permute(piece.begin);
    permute(piece.end);
    permute(piece.strides);
  }
}

void View::broadcast(const Extents& to) {
  for (size_t axis = 0; axis < kViewRank; ++axis) {
    if (shape[axis] == to[axis]) continue;
    for (Piece& piece : pieces) {
      piece.end[axis] = to[axis];
      piece.strides[axis] = 0;
    }
  }
  shape = to;
}

void View::append(const View& part, size_t axis) {
  for (const Piece& piece : part.pieces) shift(pieces.emplace_back(piece), axis, shape[axis]);
  shape[axis] += part.shape[axis];
}

void View::pad(const Extents& before, const Extents& after, const View& fill) {
  const auto add_border = [&](size_t axis, int64_t begin, int64_t end) {
    if (begin == end) return;
    Piece& border = pieces.emplace_back(Piece{{}, shape, {}, fill.pieces[0].origin, fill.pieces[0].storage});
    border.begin[axis] = begin;
    border.end[axis] = end;
  };
  // The last axis goes first, so that the borders of the others are whole rows.
  for (size_t axis = kViewRank; axis-- > 0;) {
    for (Piece& piece : pieces) shift(piece, axis, before[axis]);
    shape[axis] += before[axis] + after[axis];
    add_border(axis, 0, before[axis]);
    add_border(axis, shape[axis] - after[axis], shape[axis]);
  }
}

/// From the last axis to the first, the fewest old and new axes that hold the same elements are matched.
std::optional<View> View::reshaped(const Extents& to) const {
  View view{to, pieces};
  for (Axes old_axes{kViewRank, kViewRank}, axes = old_axes; axes.first > 0;) {
    old_axes.end = old_axes.first;
    axes.end = axes.first--;
    for (int64_t old_size = 1, size = to[axes.first]; old_size != size;)
      old_size < size ? old_size *= shape[--old_axes.first] : size *= to[--axes.first];
    for (size_t k = 0; k < pieces.size(); ++k) {
      const std::optional<Range> range = range_along(pieces[k], shape, old_axes);
      if (!range || !set_range(view.pieces[k], to, axes, *range)) return std::nullopt;
    }
  }
  for (size_t k = 0; k < pieces.size(); ++k)
    view.pieces[k].origin += pieces[k].offset_of(pieces[k].begin) - view.pieces[k].offset_of(view.pieces[k].begin);
  return view;
}

View part_of(View view, const Box& box) {
  for (size_t axis = 0; axis < box.rank(); ++axis)
    view.slice(kViewRank - box.rank() + axis, {box.start[axis], 1, box.size[axis]});
  return view;
}

View view_through(const Node& node, absl::FunctionRef<View(size_t)> operand) {
  View view = operand(0);
  if (node.op == Op::broadcast) view.broadcast(extents_of(node.type.shape));
  if (node.op == Op::slice) {
    for (size_t axis = 0; axis < node.type.shape.size(); ++axis)
      view.slice(view_axis(node.type, axis), slice_along(node, axis));
  }
  if (node.op == Op::transpose) {
    Extents permutation = {0, 1, 2, 3};
    for (size_t axis = 0; axis < node.type.shape.size(); ++axis)
      permutation[view_axis(node.type, axis)] = view_axis(node.type, permutation_of(node)[axis]);
    view.transpose(permutation);
  }
  if (node.op == Op::pad) view.pad(padding_of(node, &Padding::before), padding_of(node, &Padding::after), operand(1));
  if (node.op == Op::concatenate) {
    for (size_t k = 1; view.shape != extents_of(node.type.shape); ++k)
      view.append(operand(k), view_axis(node.type, axis_of(node)));
  }
  return view;
}

}  // namespace loomsplit::tape
