#include "partition/expand/movement.h"

namespace loomsplit::partition {
namespace {

NodeId follow(Pieces& pieces, const Recipe& recipe, Rank rank) {
  Emitter& emitter = pieces.emitter();
  return recipe.follow(
      [&](const Recipe::Ingredient& part) {
        return part.integer ? emitter.integer(*part.integer) : pieces.fetch(part.value, part.box, rank);
      },
      [&](Op op, const Operands& operands, const Attrs& attrs) { return emitter.add(op, operands, attrs, rank); });
}

}  // namespace

NodeId move_box(Pieces& pieces, NodeId value, const Box& box, Rank rank) {
  return follow(pieces, movement_recipe(pieces.graph(), pieces.graph()[value], box), rank);
}

NodeId move_dynamic_box(Pieces& pieces, NodeId value, const Box& box, Box from, const std::optional<Band>& band,
                        Rank rank) {
  const Node node = pieces.graph()[value];
  if (node.op != Op::dynamic_slice) return follow(pieces, update_recipe(pieces.graph(), node, box, band), rank);
  Operands operands{0};
  for (size_t axis = 0; axis < box.rank(); ++axis) {
    const std::optional<int64_t> start = constant_start(pieces.graph(), node, axis);
    if (start) from.set(axis, *start + box.start[axis], *start + box.end(axis));
    operands.push_back(start ? pieces.emitter().integer(0) : pieces.fetch(node.operands[1 + axis], {}, rank));
  }
  operands[0] = pieces.fetch_dense(node.operands[0], from, rank);
  return pieces.emitter().add(Op::dynamic_slice, operands, band ? with_band(box.size, *band) : box.size, rank);
}

}  // namespace loomsplit::partition
