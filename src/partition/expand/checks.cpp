#include "partition/expand/checks.h"

#include "graph/attributes.h"

namespace loomsplit::partition {
namespace {

int64_t start_in(const Shape& whole, const Box& box) {
  int64_t place = 0;
  for (size_t axis = 0; axis < whole.size(); ++axis) place = place * whole[axis] + box.start[axis];
  return place;
}

bool lie_end_to_end(std::span<const CheckedPiece> pieces, const Shape& whole) {
  int64_t end = 0;
  return std::ranges::all_of(pieces, [&](const CheckedPiece& piece) {
    return start_in(whole, piece.box) == std::exchange(end, end + piece.box.elements());
  });
}

/// Its row-major place in the whole, or `none`.
NodeId first_false(Emitter& emitter, const CheckedPiece& piece, const Shape& whole, NodeId none) {
  const auto with = [&](Op op, NodeId value, int64_t number) {
    return emitter.add(op, {value, emitter.integer(number)}, {}, piece.rank);
  };
  const NodeId flat = emitter.reshape(piece.condition, {piece.box.elements()}, piece.rank);
  NodeId rest = emitter.add(Op::argmin, {flat}, {0}, piece.rank), place = emitter.integer(start_in(whole, piece.box));
  for (int64_t axis = std::ssize(whole) - 1, stride = 1; axis >= 0; stride *= whole[axis--]) {
    const NodeId along = with(Op::mod, rest, piece.box.size[axis]);
    place = emitter.add(Op::add, {place, with(Op::mul, along, stride)}, {}, piece.rank);
    if (axis > 0) rest = with(Op::floor_div, rest, piece.box.size[axis]);
  }
  return emitter.add(Op::where, {emitter.add(Op::all, {flat}, {0}, piece.rank), none, place}, {}, piece.rank);
}

}  // namespace

NodeId check_pieces(Emitter& emitter, std::span<const CheckedPiece> pieces, const Shape& whole, uint32_t message) {
  Attrs attrs{message};
  attrs.insert(attrs.end(), whole.begin(), whole.end());
  if (lie_end_to_end(pieces, whole)) {
    NodeId last = 0;
    for (const auto& [condition, box, rank] : pieces) {
      last = emitter.add(Op::check, {condition, emitter.integer(start_in(whole, box))}, attrs, rank);
    }
    return last;
  }
  // Program order can't tell which of pieces that interleave has the first, so one worker compares them.
  const NodeId none = emitter.integer(Box::whole(whole).elements());
  Operands places;
  for (const CheckedPiece& piece : pieces) places.push_back(first_false(emitter, piece, whole, none));
  const Rank root = pieces[0].rank;
  const NodeId first = emitter.add(Op::all_reduce, places, all_reduce_attrs(Op::min), root);
  return emitter.add(Op::check, {emitter.add(Op::equal, {first, none}, {}, root), first}, attrs, root);
}

}  // namespace loomsplit::partition
