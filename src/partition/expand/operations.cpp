#include "partition/expand/operations.h"

#include <algorithm>

#include "graph/attributes.h"
#include "graph/sum_order.h"
#include "partition/expand/movement.h"

namespace loomsplit::partition {
namespace {

class Divider {
 public:
  Divider(Pieces& pieces, KnownIndices& known, NodeId id)
      : pieces_(pieces),
        known_(known),
        emitter_(pieces.emitter()),
        graph_(pieces.graph()),
        id_(id),
        node_(graph_[id]),
        pattern_(known.pattern_of(id)),
        factors_(factors_of(graph_, node_, pattern_ != nullptr)),
        axes_(node_.type.shape.size()) {}

  Tiles run(const Layout& layout) {
    Shape extents;
    for (const Factor& factor : factors_.factors) extents.push_back(factor.extent);
    const std::vector<Cell> cells = cells_of(layout, extents);
    Tiles tiles;
    // Reduced factors come last, so the cells of one tile are neighbours.
    for (auto first = cells.begin(); first != cells.end();) {
      const Box box = result_box(*first);
      const auto last = std::find_if(first, cells.end(), [&](const Cell& cell) { return result_box(cell) != box; });
      tiles.push_back({box, last - first == 1 ? whole_piece(*first) : combined({first, last})});
      first = last;
    }
    return tiles;
  }

 private:
  using Cells = std::span<const Cell>;

  Box result_box(const Cell& cell) const {
    Box box = cell.box;
    box.start.resize(axes_);
    box.size.resize(axes_);
    return box;
  }

  Shape shape_of(NodeId value) const { return graph_[value].type.shape; }

  std::vector<Box> operand_boxes(const Cell& cell) const {
    return partition::operand_boxes(graph_, node_, factors_, cell.box);
  }

  Operands fetch_operands(const Cell& cell) {
    const bool fuses = is_elementwise(node_.op) || is_reduction(node_.op);
    Operands operands;
    for (const Box& box : operand_boxes(cell)) {
      const NodeId value = node_.operands[operands.size()];
      operands.push_back(fuses ? pieces_.fetch(value, box, cell.rank) : pieces_.fetch_dense(value, box, cell.rank));
    }
    return operands;
  }

  /// If the cell has only part of an axis that the operation indexes at computed places.
  std::optional<Band> band_of(const Cell& cell) const {
    const bool is_dynamic = node_.op == Op::dynamic_slice || node_.op == Op::dynamic_update_slice;
    if (!is_dynamic && node_.op != Op::take && !is_scatter(node_.op)) return std::nullopt;
    const Shape whole = shape_of(node_.operands[0]);
    for (size_t axis = 0; axis < whole.size(); ++axis) {
      const bool is_indexed = is_dynamic             ? !constant_start(graph_, node_, axis)
                              : node_.op == Op::take ? axis == axis_of(node_)
                                                     : axis < indexed_axes(node_);
      const std::optional<Tie>& tie = factors_.operands[0][axis];
      if (is_indexed && tie && cell.box.size[tie->factor] < whole[axis]) {
        return Band{axis, cell.box.start[tie->factor], whole[axis]};
      }
    }
    return std::nullopt;
  }

  NodeId whole_piece(const Cell& cell) {
    if (pattern_ != nullptr) return known_.make_piece(id_, *pattern_, cell, operand_boxes(cell));
    const std::optional<Band> band = band_of(cell);
    if (node_.op == Op::dynamic_slice || node_.op == Op::dynamic_update_slice) {
      return move_dynamic_box(pieces_, id_, result_box(cell), operand_boxes(cell)[0], band, cell.rank);
    }
    if (shifts_boxes(node_.op)) return move_box(pieces_, id_, cell.box, cell.rank);
    return emitter_.add(node_.op, fetch_operands(cell), band ? with_band(node_.attrs, *band) : node_.attrs, cell.rank);
  }

  NodeId combined(Cells cells) {
    switch (node_.op) {
      case Op::check:
        for (const Cell& cell : cells.first(cells.size() - 1)) whole_piece(cell);
        return whole_piece(cells.back());
      case Op::argmax:
      case Op::argmin:
      case Op::top_k:
        return best_of_candidates(cells);
      case Op::sum:
      case Op::matmul:
        return is_float(node_.type.dtype) ? long_sum(cells) : merged(cells, Op::add_n);
      case Op::take:
      case Op::dynamic_slice:
        return merged(cells, Op::add_n);
      default:
        return merged(cells, node_.op);
    }
  }

  /// The total is at the first cell's worker.
  NodeId all_reduce(Cells cells, Op combiner, auto partial) {
    Operands terms;
    for (const Cell& cell : cells) terms.push_back(partial(cell));
    return emitter_.add(Op::all_reduce, terms, all_reduce_attrs(combiner), cells[0].rank);
  }

  NodeId merged(Cells cells, Op combiner) {
    return all_reduce(cells, combiner, [&](const Cell& cell) { return whole_piece(cell); });
  }

  NodeId long_sum(Cells cells) {
    const Shape first = shape_of(node_.operands[0]);
    const Op op = node_.op == Op::sum ? Op::partial_sum : Op::partial_matmul;
    const Attrs attrs = node_.op == Op::sum ? partial_sum_attrs(first, node_.attrs)
                                            : partial_matmul_attrs(first, shape_of(node_.operands[1]));
    const NodeId total = all_reduce(cells, Op::merge_sums, [&](const Cell& cell) {
      return emitter_.add(op, fetch_operands(cell), attrs, cell.rank);
    });
    return emitter_.add(Op::round_sum, {total}, {static_cast<int64_t>(node_.type.dtype)}, cells[0].rank);
  }

  /// Each cell names its best, and the same operation chooses among those. They stay in order, which settles ties.
  NodeId best_of_candidates(Cells cells) {
    const bool is_top = node_.op == Op::top_k;
    const int64_t axis = is_top ? static_cast<int64_t>(axes_) - 1 : static_cast<int64_t>(axis_of(node_));
    const auto choose = [&](NodeId among, Rank rank) {
      Shape shape = shape_of(among);
      shape[axis] = is_top ? std::min(node_.type.shape.back(), shape[axis]) : 1;
      return emitter_.reshape(emitter_.add(node_.op, {among}, {is_top ? shape[axis] : axis}, rank), shape, rank);
    };
    const auto pick = [&](NodeId among, NodeId chosen, Rank rank) {
      return emitter_.add(Op::take_along_axis, {among, chosen}, {axis}, rank);
    };
    Operands values, indices;
    for (const Cell& cell : cells) {
      const NodeId piece = fetch_operands(cell)[0], chosen = choose(piece, cell.rank);
      values.push_back(pick(piece, chosen, cell.rank));
      indices.push_back(emitter_.add(Op::add, {chosen, emitter_.integer(cell.box.start[axes_])}, {}, cell.rank));
    }
    const Rank root = cells[0].rank;
    const NodeId chosen = choose(emitter_.concatenate(values, axis, root), root);
    const NodeId best = pick(emitter_.concatenate(indices, axis, root), chosen, root);
    return emitter_.reshape(best, result_box(cells[0]).size, root);
  }

  Pieces& pieces_;
  KnownIndices& known_;
  Emitter& emitter_;
  const Graph& graph_;
  NodeId id_;
  const Node node_;
  const Pattern* pattern_;
  const Factors factors_;
  size_t axes_;
};

}  // namespace

Tiles divide_operation(Pieces& pieces, KnownIndices& known, NodeId id, const Layout& layout) {
  return Divider(pieces, known, id).run(layout);
}

}  // namespace loomsplit::partition
