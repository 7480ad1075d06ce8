#include "partition/reroll/batching.h"

#include <algorithm>

#include "graph/attributes.h"
#include "partition/common/failures.h"
#include "tape/view.h"

namespace loomsplit::partition {
namespace {

bool names_axes(Op op) {
  return is_reduction(op) || op == Op::argmax || op == Op::argmin || op == Op::cumsum || op == Op::sort ||
         op == Op::argsort || op == Op::concatenate || op == Op::transpose;
}

bool fits_a_batch(const Type& type) { return type.shape.size() < tape::kViewRank && type.elements() > 0; }

}  // namespace

bool has_batched_form(const Graph& graph, const Node& node) {
  const Op op = node.op;
  const bool has_rule = is_elementwise(op) || names_axes(op) || op == Op::matmul || op == Op::top_k ||
                        op == Op::reshape || op == Op::broadcast || op == Op::slice || op == Op::pad;
  return has_rule && !may_fail(graph, node) && fits_a_batch(node.type) &&
         std::ranges::all_of(node.operands, [&](NodeId operand) { return fits_a_batch(graph[operand].type); });
}

bool reads_through_views(Op op) {
  return is_elementwise(op) || op == Op::sum || op == Op::broadcast || op == Op::slice || op == Op::pad ||
         op == Op::concatenate;
}

bool takes_unbatched(Op op, size_t operand) {
  return op == Op::pad ? operand == 1 : op == Op::matmul || (is_elementwise(op) && op != Op::add_n);
}

Attrs batched_attrs(const Node& node, int64_t rows) {
  Attrs attrs = node.attrs;
  if (names_axes(node.op)) {
    for (int64_t& axis : attrs) ++axis;
  }
  if (node.op == Op::transpose) attrs.insert(attrs.begin(), 0);
  if (node.op == Op::reshape || node.op == Op::broadcast) return stacked(node.type.shape, rows);
  if (node.op == Op::slice) {
    Progressions axes = progressions_of(node);
    axes.insert(axes.begin(), {.count = rows});
    return slice_attrs(axes);
  }
  if (node.op == Op::pad) {
    absl::InlinedVector<Padding, 4> axes(1);
    for (size_t axis = 0; axis < node.type.shape.size(); ++axis) axes.push_back(padding_along(node, axis));
    return pad_attrs(axes);
  }
  return attrs;
}

}  // namespace loomsplit::partition
