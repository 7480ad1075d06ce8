#include <algorithm>

#include "sim/author.h"

namespace loomsplit::sim {

void Author::pin(int device) { random_.chance(pinned_) ? builder_.set_device(device) : builder_.unpin(); }

NodeId Author::op(Op op, Operands operands, Attrs attrs) {
  used_.insert(operands.begin(), operands.end());
  return builder_.op(op, std::move(operands), std::move(attrs));
}

/// Along the first axis.
NodeId Author::slice(NodeId array, int64_t start, int64_t count) {
  const Shape shape = builder_.type_of(array).shape;
  Attrs ranges{start, 1, count};
  for (size_t axis = 1; axis < shape.size(); ++axis) ranges.insert(ranges.end(), {0, 1, shape[axis]});
  return op(Op::slice, {array}, ranges);
}

NodeId Author::constant(const Type& type) { return builder_.constant(type, random_data(random_, type)); }

Type Author::any_type() {
  return *random_.among<const Type*>({&kInteger, &kInteger, &kReal, &array_, &array_, &kBoolean});
}

/// Prefers recent values.
NodeId Author::pick(const Context& at, const Type& type) {
  Values fitting;
  std::ranges::copy_if(at.visible, std::back_inserter(fitting),
                       [&](NodeId id) { return builder_.type_of(id) == type; });
  if (fitting.empty() || random_.chance(0.06)) return constant(type);
  const size_t recent = random_.chance(0.6) ? std::min<size_t>(2, fitting.size()) : fitting.size();
  return fitting[fitting.size() - 1 - random_.below(recent)];
}

NodeId Author::mix(NodeId one, NodeId other) {
  return op(Op::add, {op(Op::mul, {one, integer(2 * random_.between(1, 50) + 1)}), other});
}

/// An integer that changes with the value's low bits.
NodeId Author::digest(NodeId value) {
  const Type type = builder_.type_of(value);
  if (type == kInteger) return value;
  if (type.dtype == DType::float64) {
    if (!type.shape.empty()) value = op(Op::sum, {op(Op::reshape, {value}, {type.elements()})}, {0});
    value = op(Op::mul, {value, real(0x1p48)});
  }
  return op(Op::cast, {value}, {static_cast<int64_t>(DType::int64)});
}

/// Makes most values that nothing reads part of `into`, so that pruning keeps them.
NodeId Author::absorb(const Context& at, NodeId into, const Values& made) {
  for (const NodeId value : made) {
    if (used_.contains(value) || random_.chance(0.2)) continue;
    move(at);
    into = mix(into, digest(value));
  }
  return into;
}

NodeId Author::predicate(const Context& at) {
  const NodeId seen = pick(at, kInteger);
  move(at);
  return op(Op::equal, {op(Op::bit_and, {seen, integer(random_.among({1, 1, 2, 3, 7}))}), integer(0)});
}

NodeId Author::expression(const Context& at) {
  move(at);
  const NodeId number = pick(at, kInteger);
  switch (random_.below(12)) {
    case 0:
    case 1:
      return mix(number, pick(at, kInteger));
    case 2:
      return op(Op::bit_xor, {number, digest(pick(at, any_type()))});
    case 3: {
      const NodeId small = op(Op::bit_and, {number, integer(1023)});
      return op(Op::sin, {op(Op::cast, {small}, {static_cast<int64_t>(DType::float64)})});
    }
    case 4:
      return op(Op::sin, {op(Op::sub, {pick(at, kReal), op(Op::sum, {pick(at, array_)}, {0})})});
    case 5:
      return predicate(at);
    case 6:
      return wide_sum(at);
    default:
      return array_expression(at);
  }
}

NodeId Author::array_expression(const Context& at) {
  const NodeId array = pick(at, array_);
  const int64_t cut = random_.between(1, length_ - 1);
  switch (random_.below(8)) {
    case 0: {
      const NodeId tail = slice(array, cut, length_ - cut);
      move(at);
      return op(Op::concatenate, {tail, slice(pick(at, array_), 0, cut)}, {0});
    }
    case 1:
      return op(Op::pad, {slice(array, 0, cut), pick(at, kReal)}, {length_ - cut, 0});
    case 2: {
      const NodeId start = op(Op::bit_and, {pick(at, kInteger), integer(1)});
      return op(Op::dynamic_update_slice, {array, op(Op::reshape, {pick(at, kReal)}, {1}), start});
    }
    case 3:
      return op(Op::sub, {op(Op::mul, {array, real(0.5)}), op(Op::slice, {array}, {length_ - 1, -1, length_})});
    case 4:
      return op(Op::where, {pick(at, kBoolean), array, pick(at, array_)});
    case 5:
      return op(Op::reshape, {op(Op::neg, {op(Op::reshape, {array}, {1, length_})})}, {length_});
    case 6:
      return op(Op::add, {array, pick(at, kReal)});
    default:
      return op(Op::mul, {op(Op::sub, {array, pick(at, array_)}), real(0.6)});
  }
}

/// A value goes out to many devices, and their terms are added.
NodeId Author::wide_sum(const Context& at) {
  const Type& type = random_.chance(0.7) ? kReal : array_;
  const NodeId shared = pick(at, type);
  const bool in_order = random_.chance(0.6);
  const size_t count = in_order ? at.crew.size() * random_.between(1, 2) : random_.between(1, 12);
  Operands terms;
  for (size_t k = 0; k < count; ++k) {
    pin(in_order ? at.crew[k * at.crew.size() / count] : random_.among(at.crew));
    terms.push_back(random_.chance(0.1) ? pick(at, type) : op(Op::mul, {shared, real(random_.fraction() / count)}));
  }
  move(at);
  return op(Op::add_n, terms);
}

/// An operation that fails for some values, or for all: it may sit where it never runs.
NodeId Author::risk(const Context& at) {
  const NodeId seen = pick(at, kInteger);
  move(at);
  const NodeId rarely_zero = op(Op::bit_and, {seen, integer(random_.among({0, 7, 31, 255, 4095}))});
  switch (random_.below(3)) {
    case 0:
      builder_.check(op(Op::not_equal, {rarely_zero, integer(0)}), "it is zero");
      return rarely_zero;
    case 1:
      return op(Op::floor_div, {pick(at, kInteger), rarely_zero});
    default: {
      const NodeId index = op(Op::where, {op(Op::equal, {rarely_zero, integer(0)}), integer(length_), integer(1)});
      return op(Op::take, {pick(at, array_), index}, {0});
    }
  }
}

}  // namespace loomsplit::sim
