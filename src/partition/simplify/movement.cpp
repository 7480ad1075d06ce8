#include "partition/simplify/movement.h"

#include <algorithm>

#include "partition/simplify/constants.h"

namespace loomsplit::partition {
namespace {

std::optional<Progressions> take_as_slice(const Graph& graph, const Node& take) {
  auto indices = progression_in(graph, take.operands[1]);
  if (!indices || (indices->step == 0 && indices->count > 1)) return std::nullopt;
  const Shape& shape = graph[take.operands[0]].type.shape;
  const int64_t extent = shape[axis_of(take)];
  if (indices->count == 1) indices->step = 1;
  if (indices->start < 0 && indices->at(indices->count - 1) < 0) indices->start += extent;
  const auto [lowest, highest] = std::minmax({indices->start, indices->at(indices->count - 1)});
  if (lowest < 0 || highest >= extent) return std::nullopt;
  Progressions axes = progressions_of(Box::whole(shape));
  axes[axis_of(take)] = *indices;
  return axes;
}

std::optional<Progressions> dynamic_slice_as_slice(const Graph& graph, const Node& node) {
  const Shape& whole = graph[node.operands[0]].type.shape;
  Box box = Box::whole(node.type.shape);
  for (size_t axis = 0; axis < box.rank(); ++axis) {
    const auto index = progression_in(graph, node.operands[1 + axis]);
    if (!index || index->start < 0 || index->start + box.size[axis] > whole[axis]) return std::nullopt;
    box.start[axis] = index->start;
  }
  return progressions_of(box);
}

}  // namespace

bool is_identity(const Graph& graph, const Node& node) {
  const auto keeps_type = [&] { return graph[node.operands[0]].type == node.type; };
  switch (node.op) {
    case Op::cast:
    case Op::reshape:
    case Op::broadcast:
    case Op::pad:
    case Op::concatenate:
      return keeps_type();
    case Op::transpose:
      return std::ranges::is_sorted(permutation_of(node));
    case Op::slice:
      return keeps_type() && box_of_slice(node);
    default:
      return false;
  }
}

std::optional<Progressions> as_slice(const Graph& graph, const Node& node) {
  if (node.op == Op::take) return take_as_slice(graph, node);
  return node.op == Op::dynamic_slice ? dynamic_slice_as_slice(graph, node) : std::nullopt;
}

Progressions compose(const Progressions& inner, Progressions outer) {
  for (size_t axis = 0; axis < outer.size(); ++axis) {
    auto& [start, step, count] = outer[axis];
    start = count == 0 ? 0 : inner[axis].at(start);
    step = count <= 1 ? 1 : inner[axis].step * step;
  }
  return outer;
}

}  // namespace loomsplit::partition
