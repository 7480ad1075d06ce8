#include "partition/expand/saves.h"

#include "graph/attributes.h"
#include "partition/layout/cuts.h"

namespace loomsplit::partition {
namespace {

std::vector<Cell> cells_to_save(const Pieces& pieces, const Layouts& layouts, NodeId value, const Target& target) {
  const Graph& graph = pieces.graph();
  const Shape& shape = graph[value].type.shape;
  const size_t axis = outermost_axis(shape);
  if (graph[value].type.elements() <= 1) return {};
  std::vector<Cell> cells = pieces.cells_of(value, layouts);
  if (!cells.empty() || !pieces.is_spread(value)) return cells;
  return cells_of({{axis, 1, even_cuts(shape[axis], target.machines.size())}}, shape);
}

}  // namespace

bool divide_save(Pieces& pieces, const Layouts& layouts, NodeId save, const Target& target) {
  const Node whole = pieces.graph()[save];
  const NodeId value = whole.operands[0];
  const Shape shape = pieces.graph()[value].type.shape;
  const std::vector<Cell> cells = cells_to_save(pieces, layouts, value, target);
  if (cells.size() < 2) return false;
  for (const auto& [box, rank] : cells) {
    Node piece = whole;
    piece.rank = rank;
    piece.operands = {pieces.fetch_dense(value, box, rank)};
    piece.attrs = save_attrs(string_of(whole), {shape, box});
    pieces.emitter().add(std::move(piece));
  }
  return true;
}

}  // namespace loomsplit::partition
