#include "graph/window.h"

#include <cstring>

#include "graph/attributes.h"

namespace loomsplit {
namespace {

constexpr size_t kAttrsAnAxis = 4;

size_t own_attrs(Op op, size_t rank) { return op == Op::dynamic_slice ? rank : 0; }

}  // namespace

bool has_window(Op op, const Attrs& attrs, size_t rank) {
  return is_windowed(op) && rank > 0 && attrs.size() == own_attrs(op, rank) + kAttrsAnAxis * rank;
}

Window window_of(Op op, const Attrs& attrs, const Shape& array, const Shape& part) {
  Window window;
  for (size_t axis = 0; axis < array.size(); ++axis) {
    const size_t at = own_attrs(op, array.size()) + kAttrsAnAxis * axis;
    window.push_back(has_window(op, attrs, array.size())
                         ? WindowAxis{attrs[at], attrs[at + 1], attrs[at + 2], attrs[at + 3]}
                         : WindowAxis::stepping(1, part[axis], array[axis]));
  }
  return window;
}

Window window_of(const Graph& graph, const Node& node) {
  return window_of(node.op, node.attrs, graph[node.operands[0]].type.shape, part_shape(graph, node));
}

Attrs window_attrs(Op op, const Window& window, const Shape& array, const Shape& part) {
  Attrs attrs = op == Op::dynamic_slice ? part : Attrs{};
  if (window == window_of(op, attrs, array, part)) return attrs;
  for (const auto [step, shift, span, whole] : window) attrs.insert(attrs.end(), {step, shift, span, whole});
  return attrs;
}

const Shape& part_shape(const Graph& graph, const Node& node) {
  return (node.op == Op::dynamic_slice ? node : graph[node.operands[1]]).type.shape;
}

std::optional<int64_t> constant_start(const Graph& graph, const Node& node, size_t axis) {
  const Node& given = graph[start_of(node, axis)];
  if (given.op != Op::constant) return std::nullopt;
  const WindowAxis along = window_of(graph, node)[axis];
  const int64_t extent = graph[node.operands[0]].type.shape[axis];
  if (along != WindowAxis::stepping(along.step, part_shape(graph, node)[axis], extent)) return std::nullopt;
  int64_t start = 0;
  std::memcpy(&start, graph.constants[array_of(given)].read(load_offset(given), sizeof start).data(), sizeof start);
  return start >= 0 && start <= along.last_start() ? std::optional(start) : std::nullopt;
}

}  // namespace loomsplit
