#include "partition/common/cost.h"

#include <algorithm>
#include <cmath>

#include "graph/sum_order.h"

namespace loomsplit::partition {
namespace {

constexpr double kCall = 3;
constexpr double kLightElement = 0.12;

double nanoseconds_an_element(Op op) {
  switch (op) {
    case Op::exp:
    case Op::log:
    case Op::log1p:
    case Op::expm1:
    case Op::log2:
    case Op::log10:
    case Op::threefry:
    case Op::tanh:
    case Op::sin:
    case Op::cos:
    case Op::pow:
    case Op::floor_div:
    case Op::mod:
      return 3;
    default:
      return is_elementwise(op) || is_reduction(op) || is_movement(op) ? kLightElement : 1;
  }
}

}  // namespace

bool is_light(Op op) { return nanoseconds_an_element(op) == kLightElement; }

double estimate_nanoseconds(const Graph& graph, NodeId id) {
  const Node& node = graph[id];
  if (!has_kernel(node.op) || node.op == Op::reshape) return 0;
  const auto elements_of = [&](size_t operand) {
    return static_cast<double>(graph[node.operands[operand]].type.elements());
  };
  const auto elements = static_cast<double>(node.type.elements());
  if (is_scatter(node.op)) return kCall + elements_of(2);
  switch (node.op) {
    case Op::lu:
    case Op::cholesky:
    case Op::solve_triangular:
      return kCall + elements * (1 + kLightElement * static_cast<double>(graph[node.operands[0]].type.shape.back()));
    case Op::matmul:
      return kCall + kLightElement * elements * static_cast<double>(graph[node.operands[0]].type.shape.back());
    case Op::partial_matmul:
      return kCall + elements / kAccumulatorWords *
                         (kCall + kLightElement * static_cast<double>(graph[node.operands[0]].type.shape.back()));
    case Op::partial_sum:
      return kCall + elements + kLightElement * elements_of(0);
    case Op::merge_sums:
      return kCall + 0.5 * elements * static_cast<double>(node.operands.size());
    case Op::round_sum:
      return kCall + 10 * elements;
    case Op::add_n:
      return kCall + (1 + kLightElement * elements) * static_cast<double>(node.operands.size());
    case Op::spmv:
      return kCall + elements + elements_of(2);
    case Op::sort:
    case Op::argsort:
      return kCall + 3 * elements * std::log2(elements + 2);
    case Op::slice:
    case Op::dynamic_slice:
    case Op::take:
    case Op::take_along_axis:
    case Op::iota:
      return kCall + nanoseconds_an_element(node.op) * elements;
    default:
      return kCall + nanoseconds_an_element(node.op) * std::max(elements, elements_of(0));
  }
}

}  // namespace loomsplit::partition
