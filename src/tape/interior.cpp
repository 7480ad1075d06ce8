#include "tape/interior.h"

#include <algorithm>

#include "graph/attributes.h"
#include "graph/window.h"

namespace loomsplit::tape {
namespace {

/// Below this, the border's loops cost more than the copy that is saved.
constexpr int64_t kLeastElements = 256;
/// The border is read as a view, whose pieces must stay few.
constexpr size_t kMostOperands = 12;

std::optional<Embedding> largest_part(const Listing& listing, ValueId value) {
  const Node& node = listing.node(value);
  const auto operands = listing.operands(value);
  Embedding part{node.op == Op::dynamic_update_slice ? 1U : 0U};
  for (size_t k = 1; node.op == Op::concatenate && k < operands.size(); ++k) {
    if (listing.type(operands[k]).elements() > listing.type(operands[part.operand]).elements()) part.operand = k;
  }
  part.box = Box::whole(listing.type(operands[part.operand]).shape);
  for (size_t k = 0; node.op == Op::concatenate && k < part.operand; ++k)
    part.box.start[axis_of(node)] += listing.type(operands[k]).shape[axis_of(node)];
  for (size_t axis = 0; axis < part.box.rank(); ++axis) {
    if (node.op == Op::pad) part.box.start[axis] = padding_along(node, axis).before;
    if (node.op != Op::dynamic_update_slice) continue;
    const std::optional<int64_t> start = constant_start(listing.graph(), node, axis);
    if (!start || window_of(listing.graph(), node)[axis].step != 1) return std::nullopt;
    part.box.start[axis] = *start;
  }
  return part;
}

}  // namespace

std::optional<Embedding> placement_of(const Listing& listing, ValueId value) {
  const int64_t elements = listing.type(value).elements();
  if (elements < kLeastElements || listing.operands(value).size() > kMostOperands) return std::nullopt;
  const std::optional<Embedding> part = largest_part(listing, value);
  if (!part || 4 * part->box.elements() < 3 * elements) return std::nullopt;
  const ValueId operand = listing.operands(value)[part->operand];
  if (std::ranges::count(listing.operands(value), operand) > 1) return std::nullopt;
  return !listing.is_input(operand) && is_elementwise(listing.node(operand).op) ? part : std::nullopt;
}

std::vector<Box> border_of(const Box& inner, const Shape& shape) {
  std::vector<Box> border;
  Box rest = Box::whole(shape);
  for (size_t axis = 0; axis < shape.size(); ++axis) {
    for (const auto& [from, to] : {std::pair{int64_t{0}, inner.start[axis]}, {inner.end(axis), shape[axis]}}) {
      rest.set(axis, from, to);
      if (!rest.empty()) border.push_back(rest);
    }
    rest.set(axis, inner.start[axis], inner.end(axis));
  }
  return border;
}

}  // namespace loomsplit::tape
