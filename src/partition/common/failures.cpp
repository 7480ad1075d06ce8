#include "partition/common/failures.h"

#include <algorithm>

#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

bool takes_constant_rows(const Graph& graph, const Node& take) {
  const Node& indices = graph[take.operands[1]];
  if (indices.op != Op::constant) return false;
  std::vector<int64_t> values(indices.type.elements());
  std::ranges::copy(constant_bytes(graph, indices), reinterpret_cast<char*>(values.data()));
  const int64_t size = graph[take.operands[0]].type.shape[axis_of(take)];
  return std::ranges::all_of(values, [&](int64_t index) { return index >= -size && index < size; });
}

}  // namespace

bool may_fail(const Graph& graph, const Node& node) {
  // Only indices that have been inspected are renumbered.
  const auto was_inspected = [&] { return graph[node.operands[1]].op == Op::renumber; };
  if (node.op == Op::take) return !was_inspected() && !takes_constant_rows(graph, node);
  if (node.op == Op::spmv) return !was_inspected();
  return can_fail(node.op, node.type.dtype);
}

}  // namespace loomsplit::partition
