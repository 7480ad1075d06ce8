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

/// Reading what a large matrix was made from must cost no message.
bool is_made_here(const Graph& graph, const Node& matrix, Rank rank) {
  const Node& source = graph[matrix.operands[0]];
  return is_large_matrix(matrix.type) && (is_ambient(source) || (matrix.rank == rank && source.rank == rank));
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
  if (!multiplies_floats(graph, graph[id])) return;
  const Node product = graph[id];
  Operands operands = product.operands;
  LeanProduct lean = LeanProduct::of(product.op, product.attrs, graph[operands[1]].type.shape);
  NodeId& larger = operands[graph[operands[1]].type.elements() >= graph[operands[0]].type.elements()];
  const bool widens = is_widened_here(graph, graph[larger], product.rank);
  if (widens) larger = graph[larger].operands[0];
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
