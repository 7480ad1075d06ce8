#include "partition/common/cost.h"

#include <algorithm>
#include <cmath>

#include "graph/sum_order.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

constexpr double kAssumedTrips = 32;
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
  if (!has_kernel(node.op) || node.op == Op::reshape || node.op == Op::shard) return 0;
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

double repeats(const Graph& graph, RegionId region) {
  double times = 1;
  for (uint32_t depth = loop_depth(graph, region); depth > 0; --depth) times *= kAssumedTrips;
  return times;
}

double weighted_work(const Graph& graph, NodeId node) {
  return estimate_nanoseconds(graph, node) * repeats(graph, graph[node].region);
}

std::vector<RegionWork> measure_regions(const Graph& graph) {
  std::vector<RegionWork> regions(graph.regions.size());
  std::vector<double> finish(graph.nodes.size());
  for_each_node(graph, [&](NodeId id) {
    const Node& node = graph[id];
    if (node.pin != kUnpinned || node.rank != kUnplaced || !has_kernel(node.op)) return;
    for (const NodeId operand : node.operands) {
      if (graph[operand].region == node.region) finish[id] = std::max(finish[id], finish[operand]);
    }
    const double cost = estimate_nanoseconds(graph, id);
    RegionWork& region = regions[node.region];
    ++region.operations;
    region.elements += static_cast<double>(node.type.elements());
    region.nanoseconds += cost;
    region.longest_chain = std::max(region.longest_chain, finish[id] += cost);
  });
  return regions;
}

}  // namespace loomsplit::partition
