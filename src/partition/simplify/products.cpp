#include "partition/simplify/products.h"

#include <algorithm>

#include "graph/factors.h"
#include "graph/sum_order.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

class Rewriter {
 public:
  Rewriter(const Graph& graph, NodeId id, const NodeMaker& make) : graph_(graph), node_(graph[id]), make_(make) {}

  std::optional<NodeId> run(int64_t workers) {
    const NodeId a = node_.operands[0], b = node_.operands[1];
    const Shape& result = node_.type.shape;
    const int64_t m = result[result.size() - 2], k = shape_of(a).back(), n = result.back();
    if (m * n != node_.type.elements() || k <= kMostShortTerms) return std::nullopt;
    if (result.size() > 2) return reshape(multiply(reshape(a, {m, k}), reshape(b, {k, n})), result);
    if (const std::optional<NodeId> flat = flat_behind(a)) return multiply(transpose(*flat), b);
    const NodeId rows = is_transpose(a) ? graph_[a].operands[0] : a;
    const int64_t stacked = std::max(rows == a ? 0 : stacked_terms(rows), stacked_terms(b));
    if (workers == 1 || rows == a || stacked < workers * kLeafLength || stacked % kLeafLength != 0) return std::nullopt;
    const NodeId dealt = deal_leaves(rows, stacked);
    return multiply(transpose(dealt), deal_leaves(b, stacked));
  }

 private:
  Shape shape_of(NodeId value) const { return graph_[value].type.shape; }
  NodeId reshape(NodeId value, const Shape& shape) { return make_.operation(Op::reshape, {value}, shape); }
  NodeId transpose(NodeId value, const Attrs& order = {1, 0}) { return make_.operation(Op::transpose, {value}, order); }
  NodeId multiply(NodeId a, NodeId b) { return make_.operation(Op::matmul, {a, b}, {}); }
  bool is(NodeId value, Op op) const { return graph_[value].op == op && graph_[value].pin == kUnpinned; }
  bool is_transpose(NodeId matrix) const { return is(matrix, Op::transpose) && permutation_of(graph_[matrix])[0] == 1; }

  /// The matrix's transpose, if that is just a reshape of the array that it is made from.
  std::optional<NodeId> flat_behind(NodeId matrix) {
    if (!is(matrix, Op::reshape) || !is(graph_[matrix].operands[0], Op::transpose)) return std::nullopt;
    const Node& turned = graph_[graph_[matrix].operands[0]];
    const auto order = permutation_of(turned);
    const Shape shape = shape_of(matrix);
    int64_t rows = 1;
    for (int64_t axis = 0, rank = std::ssize(order); axis < rank; ++axis) {
      if (order[axis] != (order[0] + axis) % rank) return std::nullopt;
      if (order[axis] >= order[0]) rows *= turned.type.shape[axis];
    }
    if (rows != shape[0] || rows == 1) return std::nullopt;
    return reshape(turned.operands[0], {shape[1], shape[0]});
  }

  /// The rows that each step of a loop gave to this matrix, or 0. Laps serve for a few steps.
  int64_t stacked_terms(NodeId matrix) const {
    if (!is(matrix, Op::reshape)) return 0;
    const NodeId array = graph_[matrix].operands[0];
    const int64_t steps = shape_of(array).empty() ? 0 : shape_of(array)[0], rows = shape_of(matrix)[0];
    size_t traced = 0;
    return steps > kMostLaps && rows % steps == 0 && comes_from_a_stack(array, traced) ? rows / steps : 0;
  }

  bool comes_from_a_stack(NodeId value, size_t& traced) const {
    const Node& node = graph_[value];
    if (++traced > kMostTraced || node.op == Op::transpose || node.op == Op::reshape) return false;
    if (node.op == Op::result && graph_[node.operands[0]].op == Op::loop) {
      const Op next = graph_[sources_of(graph_, sources_of(graph_, value).front()).front()].op;
      return next == Op::scatter || next == Op::dynamic_update_slice;
    }
    return has_kernel(node.op) && std::ranges::any_of(node.operands, [&](NodeId operand) {
             return shape_of(operand).size() == node.type.shape.size() && comes_from_a_stack(operand, traced);
           });
  }

  /// The first leaves of all steps come first. No bit depends on the order of leaves.
  NodeId deal_leaves(NodeId matrix, int64_t stacked) {
    const Shape shape = shape_of(matrix), leaves{shape[0] / stacked, stacked / kLeafLength, kLeafLength, shape[1]};
    return reshape(transpose(reshape(matrix, leaves), {1, 0, 2, 3}), shape);
  }

  const Graph& graph_;
  const Node node_;
  const NodeMaker& make_;
};

}  // namespace

std::optional<NodeId> with_plain_product(const Graph& graph, NodeId operation, const NodeMaker& make, size_t workers) {
  const Node& node = graph[operation];
  if (node.op != Op::matmul || node.pin != kUnpinned || node.type.elements() == 0) return std::nullopt;
  return Rewriter(graph, operation, make).run(static_cast<int64_t>(workers));
}

}  // namespace loomsplit::partition
