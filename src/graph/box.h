#pragma once

#include <algorithm>
#include <utility>

#include "graph/type.h"

namespace loomsplit {

/// A rectangular part of an array.
struct Box {
  Shape start;
  Shape size;

  static Box whole(const Shape& shape) { return {Shape(shape.size()), shape}; }

  size_t rank() const { return size.size(); }
  int64_t end(size_t axis) const { return start[axis] + size[axis]; }
  int64_t elements() const { return Type{.shape = size}.elements(); }
  bool empty() const { return elements() == 0; }

  /// Along `axis`, covers `from` up to `to`.
  void set(size_t axis, int64_t from, int64_t to) {
    start[axis] = from;
    size[axis] = std::max<int64_t>(to - from, 0);
  }

  /// The same elements, as indices of an array that holds only `outer`.
  Box within(const Box& outer) const {
    Box box = *this;
    for (size_t axis = 0; axis < rank(); ++axis) box.start[axis] -= outer.start[axis];
    return box;
  }

  /// The opposite of `within`.
  Box outside(const Box& outer) const {
    Box box = *this;
    for (size_t axis = 0; axis < rank(); ++axis) box.start[axis] += outer.start[axis];
    return box;
  }

  bool operator==(const Box&) const = default;
  void serialize(auto& archive) { archive(start, size); }

  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const Box& box) {
    return Hash::combine(std::move(hash), box.start, box.size);
  }
};

inline Box intersection(Box a, const Box& b) {
  for (size_t axis = 0; axis < a.rank(); ++axis) {
    a.set(axis, std::max(a.start[axis], b.start[axis]), std::min(a.end(axis), b.end(axis)));
  }
  return a;
}

/// The least box around both.
inline Box hull(Box a, const Box& b) {
  for (size_t axis = 0; axis < a.rank(); ++axis) {
    a.set(axis, std::min(a.start[axis], b.start[axis]), std::max(a.end(axis), b.end(axis)));
  }
  return a;
}

}  // namespace loomsplit
