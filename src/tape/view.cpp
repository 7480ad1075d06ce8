#include "tape/view.h"

#include <algorithm>

namespace loomsplit::tape {
namespace {

constexpr size_t kRowAxis = kLastAxis - 1;

Extents dense_strides(const Extents& shape) {
  return {shape[1] * shape[2] * shape[3], shape[2] * shape[3], shape[3], 1};
}

void shift(Piece& piece, size_t axis, int64_t by) {
  piece.begin[axis] += by;
  piece.end[axis] += by;
  piece.origin -= by * piece.strides[axis];
}

Extents with_last_two_as(const Extents& extents, int64_t first, int64_t last) {
  return {first, extents[0], extents[1], last};
}

}  // namespace

Extents extents_of(const Shape& shape) {
  Extents extents = {1, 1, 1, 1};
  std::copy_backward(shape.begin(), shape.end(), extents.end());
  return extents;
}

Extents with_rows_joined(const Extents& shape) {
  return with_last_two_as(shape, 1, shape[kRowAxis] * shape[kLastAxis]);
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

void View::slice(const Extents& start, const Extents& counts) {
  shape = counts;
  size_t kept = 0;
  for (Piece piece : pieces) {
    bool inside = true;
    for (size_t axis = 0; axis < kViewRank; ++axis) {
      shift(piece, axis, -start[axis]);
      piece.begin[axis] = std::max<int64_t>(piece.begin[axis], 0);
      piece.end[axis] = std::min(piece.end[axis], counts[axis]);
      inside = inside && piece.begin[axis] < piece.end[axis];
    }
    if (inside) pieces[kept++] = piece;
  }
  pieces.resize(kept);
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

bool View::can_join_rows() const {
  const int64_t length = shape[kLastAxis];
  return shape[kRowAxis] == 1 || std::ranges::all_of(pieces, [length](const Piece& piece) {
           if (length == 1) return piece.strides[kRowAxis] <= 1;
           return piece.end[kLastAxis] - piece.begin[kLastAxis] == length &&
                  piece.strides[kRowAxis] == piece.strides[kLastAxis] * length;
         });
}

void View::join_rows() {
  const int64_t length = shape[kLastAxis];
  const size_t moving_axis = length == 1 && shape[kRowAxis] > 1 ? kRowAxis : kLastAxis;
  for (Piece& piece : pieces) {
    piece.begin = with_last_two_as(piece.begin, 0, piece.begin[kRowAxis] * length + piece.begin[kLastAxis]);
    piece.end = with_last_two_as(piece.end, 1, (piece.end[kRowAxis] - 1) * length + piece.end[kLastAxis]);
    piece.strides = with_last_two_as(piece.strides, 0, piece.strides[moving_axis]);
  }
  shape = with_rows_joined(shape);
}

}  // namespace loomsplit::tape
