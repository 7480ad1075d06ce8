// Visiting several arrays together, each with its own strides.
#pragma once

#include <array>
#include <span>

#include "graph/type.h"

namespace loomsplit::kernels {

/// The strides of a dense array, in units of which an element has `item`.
inline Shape dense_strides(std::span<const int64_t> shape, int64_t item) {
  Shape strides(shape.size());
  for (size_t axis = shape.size(); axis-- > 0; item *= shape[axis]) strides[axis] = item;
  return strides;
}

/// The strides with which a dense array is read as one of `rank` axes that it broadcasts to.
inline Shape broadcast_strides(std::span<const int64_t> shape, size_t rank, int64_t item) {
  Shape strides = dense_strides(shape, item);
  for (size_t axis = 0; axis < shape.size(); ++axis) {
    if (shape[axis] == 1) strides[axis] = 0;
  }
  strides.insert(strides.begin(), rank - shape.size(), 0);
  return strides;
}

/// A nest of loops over `N` arrays, with as few levels as their strides allow.
template <size_t N>
class Walk {
 public:
  using Offsets = std::array<int64_t, N>;
  struct Axis {
    int64_t extent = 1;
    Offsets strides{};
  };

  Walk(std::span<const int64_t> shape, const std::array<Shape, N>& strides) {
    for (size_t index = 0; index < shape.size(); ++index) {
      if (shape[index] == 1) continue;
      Axis axis{shape[index]};
      bool joins = !axes_.empty();
      for (size_t i = 0; i < N; ++i) {
        axis.strides[i] = strides[i][index];
        joins = joins && axes_.back().strides[i] == axis.strides[i] * axis.extent;
      }
      if (joins) axis.extent *= take_innermost().extent;
      axes_.push_back(axis);
    }
  }

  /// Leaves the innermost level to the caller. With no level left, it gives one of a single step.
  Axis take_innermost() { return axes_.empty() ? Axis{} : take(axes_.size() - 1); }

  Axis take(size_t level) {
    const Axis axis = axes_[level];
    axes_.erase(axes_.begin() + level);
    return axis;
  }

  std::span<const Axis> axes() const { return axes_; }

  void for_each(const auto& visit) const { axes_.empty() ? visit(Offsets{}) : descend(0, {}, visit); }

 private:
  void descend(size_t level, Offsets at, const auto& visit) const {
    const Axis axis = axes_[level];
    const bool innermost = level + 1 == axes_.size();
    for (int64_t step = 0; step < axis.extent; ++step) {
      innermost ? visit(at) : descend(level + 1, at, visit);
      for (size_t i = 0; i < N; ++i) at[i] += axis.strides[i];
    }
  }

  absl::InlinedVector<Axis, 2> axes_;
};

}  // namespace loomsplit::kernels
