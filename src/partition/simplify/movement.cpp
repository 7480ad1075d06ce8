#include "partition/simplify/movement.h"

#include <algorithm>

namespace loomsplit::partition {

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

Progressions compose(const Progressions& inner, Progressions outer) {
  for (size_t axis = 0; axis < outer.size(); ++axis) {
    auto& [start, step, count] = outer[axis];
    start = count == 0 ? 0 : inner[axis].at(start);
    step = count <= 1 ? 1 : inner[axis].step * step;
  }
  return outer;
}

}  // namespace loomsplit::partition
