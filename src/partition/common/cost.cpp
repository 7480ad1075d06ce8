#include "partition/common/cost.h"

#include <algorithm>
#include <cmath>

#include "graph/sum_order.h"
#include "partition/common/structure.h"
#include "tape/element_times.h"

namespace loomsplit::partition {
namespace {

using tape::kLightElement;
using tape::nanoseconds_an_element;
using tape::width_of;

constexpr double kMultiplyAdd = 0.02;
/// Moving an element of a matrix into place for a product.
constexpr double kPackedElement = 0.05;
constexpr double kTransposedElement = 0.8;
/// Between that of a stencil and that of a mesh.
constexpr double kPackedEntry = 0.25;

}  // namespace

bool is_light(Op op) { return nanoseconds_an_element(op) == kLightElement; }

double estimate_nanoseconds(Op op, const Type& result, absl::FunctionRef<const Type&(size_t)> operand,
                            size_t operands) {
  if (!has_kernel(op) || op == Op::reshape || op == Op::shard || is_in_transit(op) || op == Op::make_room) return 0;
  const auto elements_of = [&](size_t index) { return static_cast<double>(operand(index).elements()); };
  const auto elements = static_cast<double>(result.elements());
  const auto product = [&](double results) {
    return width_of(operand(0).dtype) * (kMultiplyAdd * results * static_cast<double>(operand(0).shape.back()) +
                                         kPackedElement * (elements_of(0) + elements_of(1)));
  };
  if (op == Op::pack_changes || gives_bundle(op)) return kStartingACall + elements / 2;
  if (is_scatter(op)) return kStartingACall + elements_of(2);
  if (is_reduction(op))
    return kStartingACall + kLightElement * elements_of(0) + std::min(kStartingARow * elements, elements_of(0));
  switch (op) {
    case Op::route_rows:
    case Op::route_terms:
      return kStartingACall + 3 * elements_of(0);
    case Op::unpack_rows:
      return kStartingACall + kLightElement * elements_of(1);
    case Op::apply_terms:
      return kStartingACall + elements_of(operands > 3 ? 3 : 1);
    case Op::lu:
    case Op::lu_panel:
    case Op::cholesky:
    case Op::solve_triangular:
      return kStartingACall + elements * (3 + kMultiplyAdd * static_cast<double>(operand(0).shape.back()));
    case Op::qr:
      return kStartingACall + elements * (2 + 0.3 * static_cast<double>(operand(0).shape.back()));
    case Op::eigh:
    case Op::svd:
      return kStartingACall + elements * (150 + 0.5 * static_cast<double>(operand(0).shape.back()));
    case Op::fft:
    case Op::rfft:
    case Op::irfft:
      return kStartingACall + 1.5 * elements;
    case Op::searchsorted:
      return kStartingACall + elements * std::log2(elements_of(0) + 2);
    case Op::heaviest_columns:
    case Op::find_slots:
      return kStartingACall + elements + 2 * elements_of(1);
    case Op::slot_product:
    case Op::merge_rows:
    case Op::mean_with_mirrors:
    case Op::strongest_link:
    case Op::picked_slots: {  // Most slots are spare.
      const size_t rank = result.shape.size();
      const auto terms = static_cast<double>(rank == 3 ? 8 : rank == 4 ? result.shape[3] : 1);
      return kStartingACall + elements + elements_of(1) * terms / 2;
    }
    case Op::map:  // Its trips are unknown, but nobody maps what is cheap.
      return kStartingACall + 50 * std::max(elements, elements_of(0));
    case Op::block_pattern:
    case Op::block_factors:
      return kStartingACall + 5 * elements;
    case Op::block_solve:
      return kStartingACall +
             elements * (6 + 0.7 * elements_of(1) / static_cast<double>(result.shape[0] * result.shape[1] + 1));
    case Op::matmul:
      return kStartingACall + product(elements);
    case Op::partial_matmul:
      return kStartingACall + kStartingACall * elements / kAccumulatorWords + product(elements / kAccumulatorWords);
    case Op::lean_matmul: {
      const auto columns = static_cast<double>(result.shape.rbegin()[result.dtype == DType::int64 ? 1 : 0]);
      const double width =
          width_of(operand(0).dtype) / (operand(0).dtype == operand(1).dtype && result.dtype == DType::int32 ? 4 : 1);
      return kStartingACall +
             width * (kMultiplyAdd * elements_of(0) * columns + kPackedElement * (elements_of(0) + elements_of(1)));
    }
    case Op::transpose:
      return kStartingACall + kTransposedElement * elements;
    case Op::partial_sum:
      return kStartingACall + elements + kLightElement * elements_of(0);
    case Op::merge_sums:
      return kStartingACall + 0.5 * elements * static_cast<double>(operands);
    case Op::round_sum:
      return kStartingACall + 10 * elements;
    case Op::add_n:
    case Op::all_reduce:
      return kStartingACall + (1 + kLightElement * elements) * static_cast<double>(operands);
    case Op::add_rows:
      return kStartingACall + (elements == 1 ? 1 : kLightElement) * elements_of(0);
    case Op::spmv:
    case Op::spmv_transposed:
    case Op::edge_product:
      return kStartingACall + elements +
             elements_of(2) * (result.shape.size() == 1 ? 1 : 1 + kLightElement * static_cast<double>(result.shape[1]));
    case Op::sparse_diagonal:
      return kStartingACall + elements + elements_of(2);
    case Op::pack_pattern:
    case Op::pack_entries:
      return kStartingACall + 2 * elements;
    case Op::interior_product:
      return kStartingACall + kPackedEntry * elements_of(1);
    case Op::boundary_product:
      return kStartingACall +
             kPackedEntry * elements_of(2) * std::min(1.0, (elements_of(3) + elements_of(5)) / (elements + 1));
    case Op::sort:
    case Op::argsort:
      return kStartingACall + 2 * elements * std::log2(elements + 2);
    case Op::dynamic_update_slice:
      return kStartingACall + nanoseconds_an_element(op) * elements_of(1);
    case Op::slice:
    case Op::dynamic_slice:
    case Op::take:
    case Op::pick:
    case Op::take_along_axis:
    case Op::iota:
      return kStartingACall + nanoseconds_an_element(op) * elements;
    default:
      return kStartingACall + nanoseconds_an_element(op) * std::max(elements, elements_of(0));
  }
}

double estimate_nanoseconds(const Graph& graph, NodeId id) {
  const Node& node = graph[id];
  const auto operand = [&](size_t index) -> const Type& { return graph[node.operands[index]].type; };
  return estimate_nanoseconds(node.op, node.type, operand, node.operands.size());
}

double fused_nanoseconds(Op op, DType dtype) { return tape::nanoseconds_in_a_loop(op, dtype); }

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
