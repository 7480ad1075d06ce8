#include <numeric>

#include "sim/author.h"

namespace loomsplit::sim {

Author::Values Author::strips(const Context& at) {
  const bool shifted = at.loops > 0 || random_.chance(0.4);
  const NodeId shift = pick(at, kReal);
  Values parts;
  for (const int device : at.crew) {
    pin(device);
    const NodeId part = slice(field_, device * length_, length_);
    parts.push_back(shifted ? op(Op::add, {part, shift}) : part);
  }
  return parts;
}

/// For each row of strip `k`, the sum of the rows before and after it. Those at the ends are its neighbours'.
NodeId Author::neighbour_sum(const Values& parts, size_t k) {
  const bool first = k == 0, last = k + 1 == parts.size();
  Operands rows;
  if (!first) rows.push_back(slice(parts[k - 1], length_ - 1, 1));
  rows.push_back(parts[k]);
  if (!last) rows.push_back(slice(parts[k + 1], 0, 1));
  NodeId wide = op(Op::concatenate, rows, {0});
  if (first || last) {
    Attrs widths(2 * builder_.type_of(wide).shape.size(), 0);
    widths[0] = first;
    widths[1] = last;
    wide = op(Op::pad, {wide, real(0)}, widths);
  }
  return op(Op::add, {slice(wide, 0, length_), slice(wide, 2, length_)});
}

NodeId Author::dot(const Context& at, const Values& one, const Values& other) {
  Attrs axes(builder_.type_of(one[0]).shape.size());
  std::iota(axes.begin(), axes.end(), 0);
  Operands terms;
  for (size_t k = 0; k < one.size(); ++k) {
    pin(at.crew[k]);
    terms.push_back(op(Op::sum, {op(Op::mul, {one[k], other[k]})}, axes));
  }
  if (random_.chance(0.5)) {
    builder_.unpin();
  } else {
    move(at);
  }
  return op(Op::add_n, terms);
}

Author::Values Author::gather(const Context& at, NodeId count, const Values& parts) {
  if (at.loops > 0 || at.branches > 0 || random_.chance(0.3)) return {count, op(Op::sin, {dot(at, parts, parts)})};
  move(at);
  wholes_.push_back(op(Op::concatenate, Operands(parts.begin(), parts.end()), {0}));
  return {count};
}

Author::Values Author::stencil(const Context& at) {
  const Pace pace = choose_pace(at);
  Values initial = strips(at);
  initial.push_back(integer(0));
  Values parts = builder_.begin_loop(initial, "stencil", pace.window);
  const NodeId count = parts.back();
  parts.pop_back();
  const int leader = random_.among(at.crew);
  pin(leader);
  NodeId more = op(Op::less, {count, integer(pace.trips)});
  if (!hasty_ && random_.chance(0.6))
    more = op(Op::bit_and, {more, op(Op::greater, {dot(at, parts, parts), real(0.01)})});
  builder_.begin_body(more);

  Values next;
  for (size_t k = 0; k < parts.size(); ++k) {
    pin(at.crew[k]);
    next.push_back(op(Op::mul, {op(Op::add, {neighbour_sum(parts, k), parts[k]}), real(0.33)}));
  }
  if (random_.chance(0.15)) std::swap(next.front(), next.back());
  pin(leader);
  next.push_back(op(Op::add, {count, integer(1)}));
  const Values results = builder_.end_loop(next);
  return gather(at, results.back(), Values(results.begin(), results.end() - 1));
}

/// The state is the strips of x, of r and of p, then the square of r and a counter.
Author::Values Author::conjugate_gradient(const Context& at) {
  const Pace pace = choose_pace(at);
  const Values start = strips(at);
  const size_t n = start.size();
  const auto group = [n](const Values& state, size_t k) { return Values(&state[k * n], &state[k * n] + n); };
  const auto step_along = [&](const Values& from, NodeId scale, const Values& direction) {
    Values parts;
    for (size_t k = 0; k < n; ++k) {
      pin(at.crew[k]);
      parts.push_back(op(Op::add, {from[k], op(Op::mul, {scale, direction[k]})}));
    }
    return parts;
  };
  const auto state_of = [](std::initializer_list<Values> groups) {
    Values state;
    for (const Values& values : groups) state.insert(state.end(), values.begin(), values.end());
    return state;
  };

  const Values state =
      builder_.begin_loop(state_of({start, start, start, {dot(at, start, start), integer(0)}}), "cg", pace.window);
  const NodeId square = state[3 * n], count = state[3 * n + 1];
  move(at);
  builder_.begin_body(
      op(Op::bit_and, {op(Op::less, {count, integer(pace.trips)}), op(Op::greater, {square, real(1e-9)})}));

  const Values p = group(state, 2);
  Values product;
  for (size_t k = 0; k < n; ++k) {
    pin(at.crew[k]);
    product.push_back(op(Op::sub, {op(Op::mul, {p[k], real(2.1)}), neighbour_sum(p, k)}));
  }
  const NodeId alpha = op(Op::div, {square, dot(at, p, product)});
  const Values r = step_along(group(state, 1), op(Op::neg, {alpha}), product);
  const NodeId new_square = dot(at, r, r);
  const NodeId beta = op(Op::div, {new_square, square});
  const NodeId new_count = op(Op::add, {count, integer(1)});
  const Values results = builder_.end_loop(
      state_of({step_along(group(state, 0), alpha, p), r, step_along(r, beta, p), {new_square, new_count}}));
  return gather(at, results.back(), group(results, 0));
}

}  // namespace loomsplit::sim
