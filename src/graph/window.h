// The box of a `dynamic_slice` or a `dynamic_update_slice`, which has an offset and strides.
#pragma once

#include <optional>

#include "base/rounding.h"
#include "graph/graph.h"

namespace loomsplit {

constexpr bool is_windowed(Op op) { return op == Op::dynamic_slice || op == Op::dynamic_update_slice; }

/// A start must be from 0 to `whole - span`. Index `j` of the part then lies at `start - shift + j * step` of the
/// array. Only the compiler gives steps, and cuts pieces, of which some elements may lie outside their array. Nothing
/// is written there, and reading gives the zero that adding leaves no trace of.
struct WindowAxis {
  int64_t step = 1;
  int64_t shift = 0;
  int64_t span = 0;
  int64_t whole = 0;

  static WindowAxis stepping(int64_t step, int64_t count, int64_t extent) {
    return {step, 0, count <= 0 ? 0 : (count - 1) * step + 1, extent};
  }
  int64_t last_start() const { return whole - span; }
  /// The first index of the part that lies at or after `place` of the array.
  int64_t first_from(int64_t start, int64_t place) const {
    return divide_up(std::max<int64_t>(place - start + shift, 0), step);
  }
  bool operator==(const WindowAxis&) const = default;
};
using Window = absl::InlinedVector<WindowAxis, 4>;

/// Whether the attributes go on with a window. Without one it has steps of 1, and is no piece.
bool has_window(Op op, const Attrs& attrs, size_t rank);
Window window_of(Op op, const Attrs& attrs, const Shape& array, const Shape& part);
Window window_of(const Graph& graph, const Node& node);
Attrs window_attrs(Op op, const Window& window, const Shape& array, const Shape& part);

/// The result of a slice, or what an update writes.
const Shape& part_shape(const Graph& graph, const Node& node);
inline NodeId start_of(const Node& node, size_t axis) {
  return node.operands[(node.op == Op::dynamic_slice ? 1 : 2) + axis];
}
/// Where the box starts along an axis, if that is constant, and the box lies within its array.
std::optional<int64_t> constant_start(const Graph& graph, const Node& node, size_t axis);

}  // namespace loomsplit
