#include "partition/lower/lean_products.h"

#include "graph/lean_matmul.h"
#include "partition/common/editor.h"
#include "partition/common/structure.h"
#include "partition/lower/filled_rows.h"

namespace loomsplit::partition {
namespace {

/// With fewer rows or columns than this, a tape does better to unroll the product into its neighbours' loop.
constexpr int64_t kShortestAxis = 8;
constexpr int64_t kFewestElements = 4096;

bool is_large_matrix(const Type& type) {
  return type.shape.size() == 2 && type.elements() >= kFewestElements && std::ranges::min(type.shape) >= kShortestAxis;
}

bool multiplies_two_matrices(const Graph& graph, const Node& node) {
  const auto is_matrix = [&](NodeId operand) {
    const Type& type = graph[operand].type;
    return is_float(type.dtype) && type.shape.size() == 2 && type.elements() > 0;
  };
  return (node.op == Op::matmul || node.op == Op::partial_matmul) && std::ranges::all_of(node.operands, is_matrix);
}

/// Reading what a large matrix was made from must cost no message.
bool is_made_here(const Graph& graph, const Node& matrix, Rank rank) {
  const Node& source = graph[matrix.operands[0]];
  return is_large_matrix(matrix.type) && matrix.rank == rank && (source.rank == rank || is_ambient(source));
}

bool is_transposed_here(const Graph& graph, const Node& matrix, Rank rank) {
  return matrix.op == Op::transpose && permutation_of(matrix)[0] != 0 && is_made_here(graph, matrix, rank);
}

bool is_widened_here(const Graph& graph, const Node& matrix, Rank rank) {
  return matrix.op == Op::cast && LeanProduct::can_widen(graph[matrix.operands[0]].type.dtype) &&
         is_made_here(graph, matrix, rank);
}

}  // namespace

void make_product_lean(Graph& graph, Editor& editor, NodeId id) {
  if (!multiplies_two_matrices(graph, graph[id])) return;
  const Node product = graph[id];
  Operands operands = product.operands;
  LeanProduct lean = LeanProduct::of(product.op, product.attrs, graph[operands[1]].type.shape);
  NodeId& larger = operands[graph[operands[1]].type.elements() > graph[operands[0]].type.elements()];
  const bool widens = is_widened_here(graph, graph[larger], product.rank);
  if (widens) larger = graph[larger].operands[0];
  lean.is_transposed = is_transposed_here(graph, graph[operands[0]], product.rank);
  if (lean.is_transposed) operands[0] = graph[operands[0]].operands[0];
  for (const LeanProduct::Operand operand : {LeanProduct::first, LeanProduct::second}) {
    if (widens || lean.filling != LeanProduct::neither || !is_large_matrix(graph[operands[operand]].type)) continue;
    const FilledRows rows = filled_rows_of(graph, operands[operand]);
    if (!rows.counter || rows.least >= graph[operands[operand]].type.shape[0]) continue;
    lean.filling = operand, lean.least_rows = rows.least, lean.rows_past_counter = rows.past_counter;
    operands.push_back(*rows.counter);
  }
  if (widens || lean.is_transposed || lean.filling != LeanProduct::neither)
    editor.replace(id, editor.insert_before(id, Op::lean_matmul, std::move(operands), lean.attrs()));
}

}  // namespace loomsplit::partition
