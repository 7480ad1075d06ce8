#include "partition/common/failures.h"

#include <algorithm>

#include "graph/window.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

bool takes_constant_rows(const Graph& graph, const Node& take) {
  const Node& indices = graph[take.operands[1]];
  if (indices.op != Op::constant || cutout_of(indices)) return false;
  const int64_t size = graph[take.operands[0]].type.shape[axis_of(take)];
  const auto all_in_range = [&]<class Index>(std::vector<Index> values) {
    values.resize(indices.type.elements());
    std::ranges::copy(constant_bytes(graph, indices), reinterpret_cast<char*>(values.data()));
    return std::ranges::all_of(values, [&](int64_t index) { return index >= -size && index < size; });
  };
  return indices.type.dtype == DType::int32 ? all_in_range(std::vector<int32_t>())
                                            : all_in_range(std::vector<int64_t>());
}

bool updates_a_constant_box(const Graph& graph, const Node& update) {
  for (size_t axis = 0; axis < update.type.shape.size(); ++axis) {
    if (!constant_start(graph, update, axis)) return false;
  }
  return true;
}

}  // namespace

/// `renumber` keeps any index inside its table, and is made only for matrices whose `indptr` the compiler has checked.
static bool gives_rows_in_range(Op op) { return op == Op::renumber; }

bool may_fail(const Graph& graph, const Node& node) {
  if (node.op == Op::take) return !takes_constant_rows(graph, node);
  if (node.op == Op::spmv || is_scatter(node.op)) return !gives_rows_in_range(graph[node.operands[1]].op);
  if (node.op == Op::dynamic_update_slice) return !updates_a_constant_box(graph, node);
  return can_fail(node.op, node.type.dtype);
}

}  // namespace loomsplit::partition
