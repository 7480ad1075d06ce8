#include "partition/expand/movement.h"

#include <algorithm>

#include "graph/window.h"
#include "partition/common/failures.h"
#include "partition/common/scales.h"
#include "partition/simplify/movement.h"

namespace loomsplit::partition {
namespace {

NodeId follow(Pieces& pieces, const Recipe& recipe, Rank rank, auto&& fetch) {
  Emitter& emitter = pieces.emitter();
  return recipe.follow(
      [&](const Recipe::Ingredient& part) {
        return part.integer ? emitter.integer(*part.integer) : fetch(part.value, part.box);
      },
      [&](Op op, const Operands& operands, const Attrs& attrs) { return emitter.add(op, operands, attrs, rank); });
}

/// What `x.at[i].add(y)` writes is made from what was there. Each worker then reads only what it overwrites itself, so
/// no element has to travel.
class Update {
 public:
  Update(Pieces& pieces, NodeId update, const Box& box, Rank rank)
      : pieces_(pieces), graph_(pieces.graph()), update_(graph_[update]), box_(box), rank_(rank) {}

  NodeId run() {
    return follow(pieces_, update_recipe(graph_, update_, box_), rank_, [&](NodeId value, const Box& part) {
      return value == update_.operands[1] ? make(value, part, kShortChain) : pieces_.fetch(value, part, rank_);
    });
  }

 private:
  bool is_overwritten(NodeId value) const {
    const Node& read = graph_[value];
    return read.op == Op::dynamic_slice && pieces_.is_replaced(value) && read.operands[0] == update_.operands[0] &&
           read.type == graph_[update_.operands[1]].type && window_of(graph_, read) == window_of(graph_, update_) &&
           std::equal(read.operands.begin() + 1, read.operands.end(), update_.operands.begin() + 2);
  }

  bool reads_overwritten(NodeId value, int steps) const {
    if (is_overwritten(value)) return true;
    const Node& node = pieces_.original(value);
    return steps > 0 && is_elementwise(node.op) && !may_fail(graph_, node) &&
           std::ranges::any_of(node.operands, [&](NodeId operand) { return reads_overwritten(operand, steps - 1); });
  }

  NodeId make(NodeId value, const Box& part, int steps) {
    if (!reads_overwritten(value, steps)) return pieces_.fetch(value, part, rank_);
    if (is_overwritten(value)) return read_window(pieces_, value, part, box_, rank_);
    const Node node = pieces_.original(value);
    Operands operands;
    for (const Box& box : operand_boxes(graph_, node, factors_of(graph_, node), part)) {
      operands.push_back(make(node.operands[operands.size()], box, steps - 1));
    }
    return pieces_.emitter().add(node.op, operands, node.attrs, rank_);
  }

  Pieces& pieces_;
  const Graph& graph_;
  const Node update_;
  const Box& box_;
  Rank rank_;
};

}  // namespace

NodeId move_box(Pieces& pieces, NodeId value, const Box& box, Rank rank) {
  const Node node = pieces.graph()[value];
  if (node.op == Op::slice && !box_of_slice(node) && !pieces.tiles_of(node.operands[0]).empty()) {
    return pieces.pick(node.operands[0], compose(progressions_of(node), progressions_of(box)), rank);
  }
  if (const auto seam = node.op == Op::reshape ? seam_of_reshape(pieces.graph(), node, box) : std::nullopt) {
    Box before = box, after = box;
    before.set(seam->axis, box.start[seam->axis], seam->at);
    after.set(seam->axis, seam->at, box.end(seam->axis));
    const Operands halves{move_box(pieces, value, before, rank), move_box(pieces, value, after, rank)};
    return pieces.emitter().concatenate(halves, seam->axis, rank);
  }
  return follow(pieces, movement_recipe(pieces.graph(), node, box), rank,
                [&](NodeId operand, const Box& part) { return pieces.fetch(operand, part, rank); });
}

NodeId update_box(Pieces& pieces, NodeId value, const Box& box, Rank rank) {
  return Update(pieces, value, box, rank).run();
}

NodeId read_window(Pieces& pieces, NodeId value, const Box& box, const Box& within, Rank rank) {
  return follow(pieces, window_recipe(pieces.graph(), pieces.graph()[value], box, within), rank,
                [&](NodeId operand, const Box& part) { return pieces.fetch_dense(operand, part, rank); });
}

}  // namespace loomsplit::partition
