#include "partition/lower/lean_products.h"

#include <absl/container/flat_hash_set.h>

#include <numeric>

#include "graph/lean_matmul.h"
#include "partition/common/editor.h"
#include "partition/common/structure.h"
#include "partition/lower/filled_rows.h"

namespace loomsplit::partition {
namespace {

/// With fewer rows or columns than this, a tape does better to unroll the product into its neighbours' loop.
constexpr int64_t kShortestAxis = 8;
constexpr int64_t kFewestElements = 4096;
/// A worker's matrices of up to this size in all stay in its caches, where it pays to transpose them before a loop.
constexpr int64_t kMostBytesToKeepTransposed = 4 << 20;

bool is_large_matrix(const Type& type) {
  const int64_t rows = type.shape.rbegin()[1], columns = type.shape.back();
  return rows * columns >= kFewestElements && std::min(rows, columns) >= kShortestAxis;
}

bool multiplies_floats(const Graph& graph, const Node& node) {
  const auto has_floats = [&](NodeId operand) {
    const Type& type = graph[operand].type;
    return is_float(type.dtype) && type.elements() > 0;
  };
  return (node.op == Op::matmul || node.op == Op::partial_matmul) && std::ranges::all_of(node.operands, has_floats);
}

/// Reading what it was made from must cost no message.
bool lies_here(const Graph& graph, const Node& array, Rank rank) {
  const Node& source = graph[array.operands[0]];
  return is_ambient(source) || (array.rank == rank && source.rank == rank);
}

bool is_made_here(const Graph& graph, const Node& matrix, Rank rank) {
  return is_large_matrix(matrix.type) && lies_here(graph, matrix, rank);
}

bool is_transposed_here(const Graph& graph, const Node& matrix, Rank rank) {
  if (matrix.op != Op::transpose) return false;
  Attrs swapped(matrix.type.shape.size());
  std::iota(swapped.begin(), swapped.end(), 0);
  std::swap(swapped.back(), swapped.rbegin()[1]);
  return matrix.attrs == swapped && is_made_here(graph, matrix, rank);
}

bool is_widened_here(const Graph& graph, const Node& matrix, Rank rank) {
  return matrix.op == Op::cast && LeanProduct::can_widen(graph[matrix.operands[0]].type.dtype) &&
         is_made_here(graph, matrix, rank);
}

bool is_bytes(const Graph& graph, const Node& node) {
  return node.op == Op::cast && graph[node.operands[0]].type.dtype == DType::int8;
}

/// What a large matrix is the transposed cast of, in either order.
std::optional<NodeId> transposed_bytes(const Graph& graph, const Node& matrix, Rank rank) {
  const bool casts_last = is_bytes(graph, matrix);
  if (!casts_last && matrix.op != Op::transpose) return std::nullopt;
  const Node &inner = graph[matrix.operands[0]], &cast = casts_last ? matrix : inner;
  const bool fits = is_bytes(graph, cast) && is_made_here(graph, cast, rank) &&
                    is_transposed_here(graph, casts_last ? inner : matrix, rank);
  return fits ? std::optional(inner.operands[0]) : std::nullopt;
}

/// The operands for `x @ q.T` in `int32`, where both are cast from `int8`.
std::optional<Operands> of_bytes(const Graph& graph, const Node& product) {
  const Node& rows = graph[product.operands[0]];
  if (!is_bytes(graph, rows) || !lies_here(graph, rows, product.rank)) return std::nullopt;
  const std::optional<NodeId> weights = transposed_bytes(graph, graph[product.operands[1]], product.rank);
  return weights ? std::optional(Operands{rows.operands[0], *weights}) : std::nullopt;
}

/// The operands for `x @ (q * scales).T` and `x @ (q.T * scales)`, with a scale for each row of an `int8` matrix.
std::optional<Operands> of_scaled_bytes(const Graph& graph, const Node& product) {
  const Node& second = graph[product.operands[1]];
  const bool turns_last = is_transposed_here(graph, second, product.rank);
  const Node& scaled = turns_last ? graph[second.operands[0]] : second;
  if (scaled.op != Op::mul || scaled.rank != product.rank || scaled.type.shape.size() != 2) return std::nullopt;
  const int64_t columns = second.type.shape[1];
  for (const size_t side : {0, 1}) {
    const Node &matrix = graph[scaled.operands[side]], &scales = graph[scaled.operands[1 - side]];
    const bool runs_along = turns_last ? scales.type.shape == Shape{columns, 1}
                                       : scales.type.elements() == columns && scales.type.shape.back() == columns;
    if (matrix.type != scaled.type || !runs_along) continue;
    const bool is_widened = is_bytes(graph, matrix) && is_made_here(graph, matrix, product.rank);
    const std::optional<NodeId> weights = !turns_last  ? transposed_bytes(graph, matrix, product.rank)
                                          : is_widened ? std::optional(matrix.operands[0])
                                                       : std::nullopt;
    if (weights) return Operands{product.operands[0], *weights, scaled.operands[1 - side]};
  }
  return std::nullopt;
}

/// The operands and the form, if it has 8-bit weights that the rules for floats don't serve.
std::optional<std::pair<Operands, LeanProduct>> as_quantised(const Graph& graph, const Node& product) {
  const Node& second = graph[product.operands[1]];
  LeanProduct lean = LeanProduct::of(product.op, product.attrs, second.type.shape);
  if (lean.has_runs || graph[product.operands[0]].type.elements() == 0 || !is_large_matrix(second.type))
    return std::nullopt;
  const bool is_exact = second.type.dtype == DType::int32;
  std::optional<Operands> operands = is_exact ? of_bytes(graph, product) : std::nullopt;
  if (is_float(second.type.dtype)) operands = of_scaled_bytes(graph, product);
  lean.is_second_transposed = operands.has_value();
  if (!operands && is_exact && is_bytes(graph, second) && is_made_here(graph, second, product.rank))
    operands = {product.operands[0], second.operands[0]};
  return operands ? std::optional(std::pair(*operands, lean)) : std::nullopt;
}

}  // namespace

LeanProducts::LeanProducts(const Graph& graph) {
  absl::flat_hash_set<NodeId> counted;
  for_each_node(graph, [&](NodeId id) {
    const Node& product = graph[id];
    if (!multiplies_floats(graph, product)) return;
    const Node& second = graph[product.operands[1]];
    if (second.region != product.region && is_transposed_here(graph, second, product.rank) &&
        counted.insert(product.operands[1]).second)
      kept_bytes_[product.rank] += second.type.bytes();
  });
}

void LeanProducts::choose(Graph& graph, Editor& editor, NodeId id) const {
  if (graph[id].op != Op::matmul && graph[id].op != Op::partial_matmul) return;
  const Node product = graph[id];
  if (const auto found = as_quantised(graph, product))
    return editor.replace(id, editor.insert_before(id, Op::lean_matmul, found->first, found->second.attrs()));
  if (!multiplies_floats(graph, product)) return;
  Operands operands = product.operands;
  LeanProduct lean = LeanProduct::of(product.op, product.attrs, graph[operands[1]].type.shape);
  // A cast that hides a transposition would cost two copies.
  const bool hides_one = is_widened_here(graph, graph[operands[1]], product.rank) &&
                         is_transposed_here(graph, graph[graph[operands[1]].operands[0]], product.rank);
  NodeId& dearer = operands[hides_one || graph[operands[1]].type.elements() >= graph[operands[0]].type.elements()];
  const bool widens = is_widened_here(graph, graph[dearer], product.rank);
  if (widens) dearer = graph[dearer].operands[0];
  lean.is_transposed = is_transposed_here(graph, graph[operands[0]], product.rank);
  if (lean.is_transposed) operands[0] = graph[operands[0]].operands[0];
  const auto kept = kept_bytes_.find(product.rank);
  const bool is_kept = graph[product.operands[1]].region != product.region && kept != kept_bytes_.end() &&
                       kept->second <= kMostBytesToKeepTransposed;
  lean.is_second_transposed = !is_kept && is_transposed_here(graph, graph[operands[1]], product.rank);
  if (lean.is_second_transposed) operands[1] = graph[operands[1]].operands[0];
  const bool may_skip = !widens && !lean.is_second_transposed && product.type.shape.size() == 2U + lean.is_partial;
  for (const LeanProduct::Operand operand : {LeanProduct::first, LeanProduct::second}) {
    if (!may_skip || lean.filling != LeanProduct::neither || !is_large_matrix(graph[operands[operand]].type)) continue;
    const FilledRows rows = filled_rows_of(graph, operands[operand]);
    if (!rows.counter || rows.least >= graph[operands[operand]].type.shape[0]) continue;
    lean.filling = operand, lean.least_rows = rows.least, lean.rows_past_counter = rows.past_counter;
    operands.push_back(*rows.counter);
  }
  if (widens || lean.is_transposed || lean.is_second_transposed || lean.filling != LeanProduct::neither)
    editor.replace(id, editor.insert_before(id, Op::lean_matmul, std::move(operands), lean.attrs()));
}

}  // namespace loomsplit::partition
