#include "partition/expand/movement.h"

#include <algorithm>

#include "base/error.h"
#include "graph/attributes.h"

namespace loomsplit::partition {
namespace {

/// Axes of a reshape's operand and of its result that hold the same elements. Axes of extent 1 are in no group.
struct Group {
  Shape from, to;  ///< The axes' numbers.
  int64_t elements = 1;
};

std::vector<Group> groups_of(const Shape& from, const Shape& to) {
  std::vector<Group> groups;
  int64_t from_elements = 1, to_elements = 1;
  for (int64_t a = 0, b = 0; a < std::ssize(from) || b < std::ssize(to);) {
    const bool takes_from = a < std::ssize(from) && from_elements <= to_elements;
    const int64_t axis = takes_from ? a++ : b++, extent = (takes_from ? from : to)[axis];
    if (extent == 1) continue;
    if (from_elements == to_elements) groups.emplace_back();
    (takes_from ? groups.back().from : groups.back().to).push_back(axis);
    (takes_from ? from_elements : to_elements) *= extent;
    if (takes_from) groups.back().elements *= extent;
  }
  return groups;
}

class Mover {
 public:
  Mover(Pieces& pieces, NodeId value, const Box& box, Rank rank)
      : pieces_(pieces), emitter_(pieces.emitter()), node_(pieces.graph()[value]), box_(box), rank_(rank) {}

  NodeId run() {
    switch (node_.op) {
      case Op::shard:
        return fetch(0, box_);
      case Op::iota:
        return iota();
      case Op::broadcast:
        return broadcast();
      case Op::slice:
        return slice();
      case Op::pad:
        return pad();
      case Op::concatenate:
        return concatenate();
      case Op::reshape:
        return reshape();
      default:
        fail(ErrorKind::internal, "{} doesn't only move data", name_of(node_.op));
    }
  }

  NodeId dynamic_slice(Box from, const std::optional<Band>& band) {
    Operands operands{0};
    for (size_t axis = 0; axis < box_.rank(); ++axis) {
      const std::optional<int64_t> start = constant_start(pieces_.graph(), node_, axis);
      if (start) from.set(axis, *start + box_.start[axis], *start + box_.end(axis));
      operands.push_back(start ? emitter_.integer(0) : fetch(1 + axis, {}));
    }
    operands[0] = pieces_.fetch_dense(node_.operands[0], from, rank_);
    return add(Op::dynamic_slice, operands, band ? with_band(box_.size, *band) : box_.size);
  }

  NodeId dynamic_update_slice(const std::optional<Band>& band) {
    Box part = Box::whole(shape_of(1));
    Operands operands{0, 0};
    bool is_constant = true;
    for (size_t axis = 0; axis < box_.rank(); ++axis) {
      const std::optional<int64_t> start = constant_start(pieces_.graph(), node_, axis);
      is_constant &= start.has_value();
      if (start) {
        part.set(axis, std::max<int64_t>(box_.start[axis] - *start, 0),
                 std::min(box_.end(axis) - *start, part.size[axis]));
      }
      operands.push_back(start ? emitter_.integer(*start + part.start[axis] - box_.start[axis]) : fetch(2 + axis, {}));
    }
    if (part.empty()) return fetch(0, box_);
    operands[1] = fetch(1, part);
    if (is_constant && part.size == box_.size) return operands[1];
    operands[0] = fetch(0, box_);
    return add(Op::dynamic_update_slice, operands, band ? with_band({}, *band) : Attrs{});
  }

 private:
  Shape shape_of(size_t operand) const { return pieces_.graph()[node_.operands[operand]].type.shape; }
  NodeId fetch(size_t operand, const Box& box) { return pieces_.fetch(node_.operands[operand], box, rank_); }
  NodeId add(Op op, Operands operands, Attrs attrs = {}) {
    return emitter_.add(op, std::move(operands), std::move(attrs), rank_);
  }

  NodeId iota() {
    const NodeId counted = add(Op::iota, {}, box_.size);
    return box_.start[0] == 0 ? counted : add(Op::add, {counted, emitter_.integer(box_.start[0])});
  }

  NodeId broadcast() {
    Box from = Box::whole(shape_of(0));
    const size_t added = box_.rank() - from.rank();
    for (size_t axis = 0; axis < from.rank(); ++axis) {
      if (from.size[axis] > 1) from.set(axis, box_.start[added + axis], box_.end(added + axis));
    }
    return add(Op::broadcast, {fetch(0, from)}, box_.size);
  }

  NodeId slice() {
    Box from = box_;
    Progressions within;
    for (size_t axis = 0; axis < box_.rank(); ++axis) {
      const Progression whole = slice_along(node_, axis);
      const int64_t first = whole.at(box_.start[axis]), last = whole.at(box_.end(axis) - 1);
      from.set(axis, std::min(first, last), std::max(first, last) + 1);
      within.push_back({first - from.start[axis], first == last ? 1 : whole.step, box_.size[axis]});
    }
    const NodeId part = fetch(0, from);
    return std::ranges::all_of(within, &Progression::is_unbroken) ? part : add(Op::slice, {part}, slice_attrs(within));
  }

  NodeId pad() {
    Box inside = Box::whole(shape_of(0));
    for (size_t axis = 0; axis < box_.rank(); ++axis) inside.start[axis] = padding_along(node_, axis).before;
    const Box part = intersection(box_, inside);
    if (part == box_) return fetch(0, part.within(inside));
    const NodeId fill = fetch(1, {});
    if (part.empty()) return add(Op::broadcast, {fill}, box_.size);
    std::vector<Padding> borders;
    for (size_t axis = 0; axis < box_.rank(); ++axis) {
      borders.push_back({part.start[axis] - box_.start[axis], box_.end(axis) - part.end(axis)});
    }
    return add(Op::pad, {fetch(0, part.within(inside)), fill}, pad_attrs(borders));
  }

  NodeId concatenate() {
    const size_t axis = axis_of(node_);
    Box inside = Box::whole(node_.type.shape);
    inside.size[axis] = 0;
    Operands parts;
    for (size_t operand = 0; operand < node_.operands.size() && inside.end(axis) < box_.end(axis); ++operand) {
      inside.set(axis, inside.end(axis), inside.end(axis) + shape_of(operand)[axis]);
      const Box part = intersection(box_, inside);
      if (!part.empty()) parts.push_back(fetch(operand, part.within(inside)));
    }
    return emitter_.concatenate(std::move(parts), axis, rank_);
  }

  /// In each group, the rows of the first axis that the box touches are one run of elements.
  NodeId reshape() {
    const Shape from_shape = shape_of(0);
    Box from = Box::whole(from_shape), rows = Box::whole(node_.type.shape), runs;
    Shape fetched_runs;
    for (const Group& group : groups_of(from_shape, node_.type.shape)) {
      const size_t from_axis = group.from[0], to_axis = group.to[0];
      const int64_t from_row = group.elements / from_shape[from_axis], to_row = group.elements / rows.size[to_axis];
      const int64_t begin = box_.start[to_axis] * to_row, end = box_.end(to_axis) * to_row;
      rows.set(to_axis, box_.start[to_axis], box_.end(to_axis));
      from.set(from_axis, begin / from_row, (end + from_row - 1) / from_row);
      fetched_runs.push_back(from.size[from_axis] * from_row);
      runs.start.push_back(begin % from_row);
      runs.size.push_back(end - begin);
    }
    NodeId value = fetch(0, from);
    if (runs.size != fetched_runs) value = emitter_.slice(emitter_.reshape(value, fetched_runs, rank_), runs, rank_);
    return emitter_.slice(emitter_.reshape(value, rows.size, rank_), box_.within(rows), rank_);
  }

  Pieces& pieces_;
  Emitter& emitter_;
  const Node node_;
  const Box& box_;
  Rank rank_;
};

}  // namespace

bool shifts_boxes(Op op) { return is_movement(op) && op != Op::transpose; }

NodeId move_box(Pieces& pieces, NodeId value, const Box& box, Rank rank) {
  return Mover(pieces, value, box, rank).run();
}

NodeId move_dynamic_box(Pieces& pieces, NodeId value, const Box& box, const Box& from, const std::optional<Band>& band,
                        Rank rank) {
  const bool reads = pieces.graph()[value].op == Op::dynamic_slice;
  Mover mover(pieces, value, box, rank);
  return reads ? mover.dynamic_slice(from, band) : mover.dynamic_update_slice(band);
}

}  // namespace loomsplit::partition
