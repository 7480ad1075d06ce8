#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "sim/arrays/author.h"

namespace loomsplit::sim::arrays {
namespace {

constexpr int64_t kMostElements = 9000;
constexpr size_t kMostAxes = 4;
constexpr auto kInt64 = static_cast<int64_t>(DType::int64);

int64_t elements_of(const Shape& shape) { return Type{.shape = shape}.elements(); }

Shape with(Shape shape, int64_t axis, int64_t extent) {
  shape[axis] = extent;
  return shape;
}

}  // namespace

NodeId Author::op(Op op, Operands operands, Attrs attrs) {
  used_.insert(operands.begin(), operands.end());
  return builder_.op(op, std::move(operands), std::move(attrs));
}

NodeId Author::real(double value) {
  return dtype_ == DType::float64 ? builder_.scalar(value) : builder_.scalar(static_cast<float>(value));
}

NodeId Author::slice(NodeId x, int64_t axis, int64_t start, int64_t count, int64_t step) {
  Attrs ranges;
  for (const int64_t extent : shape_of(x)) ranges.insert(ranges.end(), {0, 1, extent});
  std::ranges::copy(std::array{start, step, count}, ranges.begin() + 3 * axis);
  return op(Op::slice, {x}, ranges);
}

/// Prefers recent values.
NodeId Author::pick() {
  const size_t recent = random_.chance(0.7) ? std::min<size_t>(2, visible_.size()) : visible_.size();
  return *used_.insert(visible_[visible_.size() - 1 - random_.below(recent)]).first;
}

/// A value of another shape is cut or padded to fit.
NodeId Author::pick(const Shape& shape) {
  const NodeId x = pick();
  const Shape from = shape_of(x);
  if (from == shape) return x;
  if (random_.chance(0.1)) return random_.chance(0.5) ? constant({dtype_, shape}) : input({dtype_, shape});
  const auto fit = [&](NodeId value, int64_t axis, int64_t extent) {
    const int64_t spare = shape_of(value)[axis] - extent, first = random_.between(0, std::abs(spare));
    if (spare >= 0) return spare == 0 ? value : slice(value, axis, first, extent);
    Attrs borders(2 * shape_of(value).size());
    borders[2 * axis] = first;
    borders[2 * axis + 1] = -spare - first;
    return op(Op::pad, {value, real(0.25)}, borders);
  };
  if (from.size() != shape.size() || elements_of(from) * elements_of(shape) > 100 * kMostElements) {
    return op(Op::reshape, {fit(op(Op::reshape, {x}, {elements_of(from)}), 0, elements_of(shape))}, shape);
  }
  NodeId fitted = x;
  for (int64_t axis = 0; axis < std::ssize(shape); ++axis) fitted = fit(fitted, axis, shape[axis]);
  return fitted;
}

/// Constants, inputs or computed. A risky one may have several that are out of range, each with its own error.
NodeId Author::indices(const Shape& shape, int64_t size) {
  const Type type{DType::int64, shape};
  const size_t kind = random_.below(4);
  const NodeId seed = kind == 0   ? constant(type)
                      : kind == 1 ? input(type)
                                  : op(Op::cast, {op(Op::mul, {pick(shape), real(1e4)})}, {kInt64});
  return op(Op::mod, {seed, builder_.scalar(random_.chance(risky_) ? size + 1 + size / 8 : size)});
}

/// The same, but perhaps sorted, counted from the end, or widened from int32.
NodeId Author::places(const Shape& shape, int64_t size) {
  NodeId at = indices(shape, random_.chance(0.15) ? (size + 4) / 5 : size);
  if (!shape.empty() && random_.chance(0.3)) at = op(Op::sort, {at}, {0});
  if (random_.chance(0.15)) at = op(Op::sub, {at, builder_.scalar(random_.between(1, size))});
  return random_.chance(0.4) ? op(Op::cast, {op(Op::cast, {at}, {static_cast<int64_t>(DType::int32)})}, {kInt64}) : at;
}

NodeId Author::statement() {
  builder_.set_device(random_.chance(pinned_) ? random_.between(0, program_.devices - 1)
                                              : static_cast<int64_t>(kUnpinned));
  NodeId x = random_.chance(0.3) ? pick(grid_) : pick();
  if (const Shape shape = shape_of(x);
      shape.empty() || shape.size() > kMostAxes || elements_of(shape) > kMostElements) {
    x = op(Op::add, {pick(grid_), elements_of(shape) == 1 ? op(Op::reshape, {x}) : pick(grid_)});
  }
  if (random_.chance(0.25)) x = op(Op::shard, {x}, {any_axis(x)});
  if (random_.chance(0.04)) builder_.emit(fmt::format("log{}", names_++), x);
  if (random_.chance(0.05))
    builder_.check(op(Op::less, {x, real(random_.chance(risky_) ? 0.95 : 1e30)}), "it is large");
  const auto make = random_.among(
      {&Author::elementwise, &Author::elementwise, &Author::stencil, &Author::stencil, &Author::movement,
       &Author::movement, &Author::reduction, &Author::reduction, &Author::product, &Author::ordering, &Author::lookup,
       &Author::update, &Author::stepped, &Author::scatter, &Author::sparse, &Author::solve, &Author::stored});
  return (this->*make)(x);
}

NodeId Author::elementwise(NodeId x) {
  const Shape shape = shape_of(x);
  switch (random_.below(5)) {
    case 0:
      return op(Op::sin, {op(Op::add, {x, pick(with(shape, any_axis(x), 1))})});
    case 1:
      return op(Op::where, {op(Op::less, {x, real(0)}), pick(shape), pick({})});
    case 2:
      return op(Op::mul, {op(Op::add_n, {x, pick(shape), x}), real(0.3)});
    case 3:
      return op(Op::sin, {op(Op::add, {x, as_real(op(Op::iota, {}, {shape.back()}))})});
    default:
      return op(Op::mul, {op(Op::sub, {x, pick(shape)}), real(0.6)});
  }
}

NodeId Author::stencil(NodeId x) {
  const Shape shape = shape_of(x);
  const int64_t reach = random_.between(1, 2);
  const NodeId wide = op(Op::pad, {x, real(0)}, Attrs(2 * shape.size(), reach));
  NodeId sum = x;
  for (int64_t k = random_.between(1, 4); k > 0; --k) {
    Attrs ranges;
    for (const int64_t extent : shape) ranges.insert(ranges.end(), {random_.between(0, 2 * reach), 1, extent});
    sum = op(Op::sub, {sum, op(Op::slice, {wide}, ranges)});
  }
  return op(Op::mul, {sum, real(0.4)});
}

NodeId Author::movement(NodeId x) {
  Shape shape = shape_of(x);
  const int64_t axis = any_axis(x), extent = shape[axis], cut = random_.between(0, extent - 1);
  switch (random_.below(6)) {
    case 0:
      return op(Op::concatenate, {slice(x, axis, cut, extent - cut), slice(x, axis, 0, cut)}, {axis});
    case 1:
      return op(Op::concatenate, {x, pick(with(shape, axis, cut + 1))}, {axis});
    case 2: {
      const int64_t step = std::clamp<int64_t>(random_.among({-2, -1, 2, 3}), -extent, extent);
      return slice(x, axis, step < 0 ? extent - 1 : 0, (extent - 1) / std::abs(step) + 1, step);
    }
    case 3: {
      Attrs axes(shape.size());
      std::iota(axes.begin(), axes.end(), 0);
      std::swap(axes[axis], axes[any_axis(x)]);
      return op(Op::transpose, {x}, axes);
    }
    case 4: {
      const int64_t part = std::gcd(extent, random_.among<int64_t>({1, 2, 3, 4, 5, 12}));
      shape[axis] /= part;
      shape[any_axis(x)] *= random_.chance(0.5) ? part : 1;
      if (elements_of(shape) < elements_of(shape_of(x)))
        shape.insert(shape.begin() + axis + random_.between(0, 1), part);
      return op(Op::reshape, {x}, shape);
    }
    default:
      return op(Op::broadcast, {slice(x, axis, cut, 1)}, shape);
  }
}

NodeId Author::reduction(NodeId x) {
  Shape kept = shape_of(x);
  Attrs axes;
  const int64_t surely = any_axis(x);
  for (int64_t axis = 0; axis < std::ssize(kept); ++axis) {
    if (axis == surely || random_.chance(0.6)) kept[axes.emplace_back(axis)] = 1;
  }
  NodeId reduced = 0;
  switch (random_.below(7)) {
    case 0:
      reduced = op(random_.among({Op::max, Op::min}), {op(Op::mul, {x, real(random_.among({0.0, 1.0}))})}, axes);
      reduced = op(Op::tanh, {op(Op::div, {real(1), reduced})});
      break;
    case 1:
      reduced =
          as_real(op(random_.among({Op::any, Op::all}), {op(Op::less, {x, real(random_.among({-0.9, 0.9}))})}, axes));
      break;
    case 2:
      reduced = as_real(op(Op::sum, {op(Op::cast, {op(Op::mul, {x, real(99)})}, {kInt64})}, axes));
      break;
    default:
      reduced = op(Op::sum, {op(Op::mul, {x, pick(shape_of(x))})}, axes);
  }
  reduced = op(Op::sin, {reduced});
  return random_.chance(0.3) ? reduced : op(Op::mul, {op(Op::sub, {x, op(Op::reshape, {reduced}, kept)}), real(0.6)});
}

NodeId Author::product(NodeId x) {
  if (shape_of(x).size() == 1) x = op(Op::reshape, {x}, {1, shape_of(x)[0]});
  const Shape shape = shape_of(x);
  const int64_t other = random_.among({1, 1, 2, 5}), rows = shape[shape.size() - 2];
  if (random_.chance(0.4)) return op(Op::sin, {op(Op::matmul, {pick({other, rows}), x})});
  Shape right = random_.chance(0.5) ? shape : Shape(2);
  right[right.size() - 2] = shape.back();
  right.back() = other;
  return op(Op::sin, {op(Op::matmul, {x, pick(right)})});
}

/// Rounding makes ties.
NodeId Author::ordering(NodeId x) {
  const NodeId coarse = op(Op::floor, {op(Op::mul, {x, real(random_.among({2.0, 1000.0}))})});
  const Op kind = random_.among({Op::argmax, Op::argmin, Op::top_k, Op::top_k, Op::argsort, Op::sort, Op::cumsum});
  const int64_t attr = kind == Op::top_k ? random_.between(1, std::min<int64_t>(shape_of(x).back(), 9)) : any_axis(x);
  const NodeId summed = random_.chance(0.5) ? x : op(Op::cast, {coarse}, {static_cast<int64_t>(DType::int64)});
  return op(Op::sin, {as_real(op(kind, {kind == Op::cumsum ? summed : coarse}, {attr}))});
}

NodeId Author::lookup(NodeId x) {
  const Shape shape = shape_of(x);
  const int64_t axis = any_axis(x), extent = shape[axis];
  switch (random_.below(5)) {
    case 2:
      return op(
          Op::take,
          {op(Op::reshape, {x}, {elements_of(shape)}), places(random_.among<Shape>({{}, {2}}), elements_of(shape))},
          {0});
    case 0:
      return op(Op::take_along_axis, {x, indices(with(shape, axis, random_.between(1, extent)), extent)}, {axis});
    case 1: {
      Operands operands{x};
      Shape sizes;
      for (const int64_t whole : shape) {
        const int64_t room =
            whole - sizes.emplace_back(random_.between(random_.chance(0.5) ? 1 : (whole + 1) / 2, whole));
        operands.push_back(random_.chance(0.6) ? builder_.scalar(random_.between(0, room)) : indices({}, room + 1));
      }
      return op(Op::dynamic_slice, operands, sizes);
    }
    default: {
      NodeId at =
          places(random_.among<Shape>({{}, {3}, {extent}, {(extent + 1) / 2, 2}, {2, (extent + 1) / 2}}), extent);
      if (random_.chance(0.2)) at = op(Op::ravel_index, {at}, {extent});
      NodeId sum = op(Op::take, {x, at}, {axis});
      for (int64_t further = 1; further < extent % 4 && builder_.type_of(x).dtype == dtype_; ++further) {
        const NodeId beside = op(
            Op::mod, {op(Op::add, {op(Op::cast, {at}, {static_cast<int64_t>(DType::int64)}), builder_.scalar(further)}),
                      builder_.scalar(extent)});
        sum = op(Op::sin, {op(Op::add, {sum, op(Op::take, {x, beside}, {axis})})});
      }
      return sum;
    }
  }
}

/// Reads or updates a box with strides, perhaps at a computed place, by way of index arrays.
NodeId Author::stepped(NodeId x) {
  const Shape shape = shape_of(x);
  const int64_t axes = any_axis(x) + 1;
  Operands along;
  Shape grid;
  for (int64_t axis = 0; axis < axes; ++axis) {
    const int64_t step = random_.among({1, 2, 2, 3, -1, -2}),
                  spare = random_.between(0, std::min<int64_t>(shape[axis] - 1, 2));
    const bool is_computed = random_.chance(0.25);
    grid.push_back(is_computed ? 1 : (shape[axis] - 1 - spare) / std::abs(step) + 1);
    const NodeId steps = op(Op::mul, {op(Op::iota, {}, {grid.back()}), builder_.scalar(step)});
    const NodeId at =
        is_computed ? indices({}, shape[axis]) : op(Op::add, {steps, builder_.scalar(step > 0 ? spare : -1 - spare)});
    along.push_back(op(Op::reshape, {at}, with(Shape(axes, 1), axis, grid.back())));
  }
  for (NodeId& at : along) at = op(Op::broadcast, {at}, grid);
  const Shape indexed(shape.begin(), shape.begin() + axes);
  NodeId places = op(Op::ravel_index, along, indexed);
  if (axes == 2 && random_.chance(0.3)) places = op(Op::transpose, {places}, {1, 0});
  Shape rows(shape.begin() + axes, shape.end()), picked = shape_of(places);
  picked.insert(picked.end(), rows.begin(), rows.end());
  rows.insert(rows.begin(), elements_of(indexed));
  if (random_.chance(0.3)) return op(Op::take, {op(Op::reshape, {x}, rows), places}, {0});
  const Op kind = random_.among({Op::scatter, Op::scatter_add, Op::scatter_mul, Op::scatter_min});
  return op(Op::sin, {op(kind, {x, places, pick(picked)}, {axes})});
}

NodeId Author::update(NodeId x) {
  const Shape shape = shape_of(x);
  Operands operands{x, x};
  Shape sizes;
  for (const int64_t whole : shape) {
    const int64_t size =
        sizes.emplace_back(random_.among<int64_t>({1, (whole + 2) / 3, whole, std::max<int64_t>(whole - 2, 1)}));
    operands.push_back(random_.chance(0.7) ? builder_.scalar(random_.between(0, whole - size))
                                           : indices({}, whole - size + 1));
  }
  const NodeId old = op(Op::dynamic_slice, Operands(operands.begin() + 1, operands.end()), sizes);
  operands[1] = random_.chance(0.5) ? pick(sizes) : op(Op::sin, {op(Op::add, {old, pick(with(sizes, 0, 1))})});
  return op(Op::dynamic_update_slice, operands);
}

/// Some rows in turn, and in each of them computed columns.
NodeId Author::within_rows(NodeId x) {
  const Shape shape = shape_of(x);
  const int64_t first = random_.between(0, shape[0] / 4);
  const Shape count{shape[0] - first, random_.between(1, 3)};
  const NodeId rows = op(Op::add, {op(Op::iota, {}, {count[0]}), builder_.scalar(first)});
  const NodeId leading = op(Op::broadcast, {op(Op::reshape, {rows}, {count[0], 1})}, count);
  const NodeId at = op(Op::ravel_index, {leading, places(count, shape[1])}, {shape[0], shape[1]});
  Shape flat(shape.begin() + 1, shape.end()), terms = with(with(shape, 0, count[0]), 1, count[1]);
  flat[0] *= shape[0];
  if (random_.chance(0.4)) return op(Op::take, {op(Op::reshape, {x}, flat), at}, {0});
  return op(Op::sin, {op(random_.among({Op::scatter, Op::scatter_add, Op::scatter_max}), {x, at, pick(terms)}, {2})});
}

/// So many terms go to a few of the rows that those are hubs, or nearly.
NodeId Author::into_hubs(NodeId x) {
  const Shape shape = shape_of(x);
  const int64_t count = random_.between(300, 1300);
  const Shape grid = random_.among<Shape>({{2 * count}, {2, count}, {count, 2}});
  Shape terms = grid;
  terms.insert(terms.end(), shape.begin() + 1, shape.end());
  const NodeId busy = op(Op::less, {indices(grid, 8), builder_.scalar(random_.between(3, 8))});
  const NodeId at = op(Op::where, {busy, indices({}, shape[0]), places(grid, shape[0])});
  if (grid.size() == 1 && random_.chance(0.3)) return op(Op::sin, {op(Op::segment_sum, {pick(terms), at}, {shape[0]})});
  return op(Op::sin, {op(Op::scatter_add, {x, at, pick(terms)}, {1})});
}

NodeId Author::scatter(NodeId x) {
  const Shape shape = shape_of(x);
  if (shape[0] % 7 == 3 && elements_of(shape) <= 8 * shape[0] && random_.chance(0.5)) return into_hubs(x);
  if (shape.size() > 1 && random_.chance(0.2)) return within_rows(x);
  if (random_.chance(0.15)) {
    const Operands operands{pick(with(shape, 0, 2)), places({shape[0]}, 2), x};
    return op(Op::sin, {op(random_.among({Op::scatter, Op::scatter_add}), operands, {1})});
  }
  const int64_t axes = shape.size() > 1 && random_.chance(0.3) ? 2 : 1, rows = shape[0] * (axes == 2 ? shape[1] : 1);
  const Shape count = random_.among<Shape>({{}, {4}, {rows}, {rows + 9}, {rows, 3}, {2, rows}, {1, rows + 1, 2}});
  const NodeId at = axes == 1
                        ? places(count, rows)
                        : op(Op::ravel_index, {places(count, shape[0]), places(count, shape[1])}, {shape[0], shape[1]});
  Shape terms = count;
  terms.insert(terms.end(), shape.begin() + axes, shape.end());
  if (!count.empty() && random_.chance(0.2)) {
    const Attrs form{rows, random_.among({1, 2, 8, 64}), random_.chance(0.9)};
    return op(Op::sin, {op(Op::tally, {pick(terms), at}, form)});
  }
  const Op kind =
      random_.among({Op::scatter, Op::scatter_add, Op::scatter_add, Op::scatter_mul, Op::scatter_min, Op::scatter_max});
  Operands operands{x, at, pick(terms)};
  if (rows % 3 == 1) operands[2] = op(Op::broadcast, {real(0.7)}, terms);
  const auto change_values = [&](auto change) { operands = {change(operands[0]), at, change(operands[2])}; };
  if (random_.chance(0.25)) {
    const DType dtype = random_.among({DType::int64, DType::int32, DType::boolean});
    change_values([&](NodeId value) {
      return op(Op::cast, {op(Op::floor, {op(Op::mul, {value, real(3)})})}, {static_cast<int64_t>(dtype)});
    });
    return op(Op::sin, {as_real(op(kind, operands, {axes}))});
  }
  if (random_.chance(0.8)) return op(Op::sin, {op(kind, operands, {axes})});
  // Which of two zeros wins shows the order.
  change_values([&](NodeId value) { return op(Op::mul, {value, real(0)}); });
  return op(Op::tanh, {op(Op::div, {real(1), op(kind, operands, {axes})})});
}

/// Messages along a graph's edges, or a product with a matrix whose entries are computed.
NodeId Author::sparse(NodeId x) {
  const int64_t vertices = shape_of(x)[0], edges = vertices + random_.between(0, vertices);
  const bool sorted = random_.chance(0.6);
  const NodeId sources = indices({edges}, vertices);
  if (shape_of(x).size() <= (edges % 2 == 0 ? 2 : 1) && sorted) {
    const NodeId starts = op(Op::sort, {indices({vertices + 1}, edges + 1)}, {0});
    const Operands operands{starts, sources, pick({edges}), x};
    return op(Op::sin,
              {random_.chance(0.5) ? op(Op::spmv, operands) : op(Op::spmv_transposed, operands, {vertices + 2})});
  }
  const NodeId targets = places({edges}, vertices);
  const NodeId weights = pick(with(Shape(shape_of(x).size(), 1), 0, edges));
  NodeId messages = op(Op::mul, {op(Op::take, {x, sources}, {0}), weights});
  // Messages that depend on both ends.
  if (edges % 3 > 0) messages = op(Op::sin, {op(Op::sub, {messages, op(Op::take, {x, targets}, {0})})});
  if (edges % 3 == 2 && shape_of(x).size() > 1) messages = op(Op::mul, {messages, weights});
  if (random_.chance(0.6)) {
    // Terms that are larger than what they are made from.
    if (random_.chance(0.3)) messages = slice(messages, 0, edges - 1, edges, -1);
    Shape column = shape_of(messages);
    column.push_back(1);
    messages = op(Op::sin, {op(Op::add, {op(Op::reshape, {messages}, column), pick({5})})});
  }
  const Op kind = random_.among({Op::segment_sum, Op::segment_sum, Op::segment_max});
  if (vertices % 2 == 0 && shape_of(messages).size() == shape_of(x).size() && edges % 3 > 0)
    return op(Op::tanh, {op(Op::scatter_add, {x, targets, messages}, {1})});
  return op(Op::tanh, {op(kind, {messages, targets}, {vertices})});
}

/// Moves, looks up, updates or multiplies the array in a storage dtype.
NodeId Author::stored(NodeId x) {
  const Shape shape = shape_of(x);
  const int64_t axis = any_axis(x), extent = shape[axis], cut = random_.between(0, extent - 1);
  const auto rolled = [&](NodeId value) {
    return op(Op::concatenate, {slice(value, axis, cut, extent - cut), slice(value, axis, 0, cut)}, {axis});
  };
  if (random_.chance(0.15)) {
    const NodeId pairs = rolled(op(Op::complex, {x, pick(shape)}));
    if (random_.chance(0.3)) builder_.emit(fmt::format("log{}", names_++), pairs);
    return op(Op::sin, {op(Op::sub, {op(Op::real, {pairs}), op(Op::imag, {pairs})})});
  }
  const DType dtype = random_.among({DType::float16, DType::bfloat16, DType::int8, DType::uint16, DType::uint64});
  const auto narrow = [&](NodeId value) {
    return op(Op::cast, {op(Op::mul, {value, real(300)})}, {static_cast<int64_t>(dtype)});
  };
  NodeId kept = narrow(x);
  switch (random_.below(5)) {
    case 0:
      kept = rolled(kept);
      break;
    case 1:
      kept = op(Op::scatter, {kept, places({shape[0]}, shape[0]), narrow(pick(shape))}, {1});
      break;
    case 2:
      return product(as_real(kept));
    default:
      kept = lookup(kept);
  }
  return op(Op::sin, {as_real(kept)});
}

NodeId Author::solve(NodeId x) {
  const int64_t batch = std::min<int64_t>(shape_of(x)[0], 40);
  const NodeId matrices = op(Op::exp, {op(Op::sin, {pick({batch, 3, 3})})});
  const Op kind = random_.among({Op::lu, Op::solve_triangular, Op::eigh, Op::svd, Op::qr, Op::block_solve});
  if (kind == Op::solve_triangular) return op(Op::tanh, {op(kind, {matrices, pick({batch, 3, 2})}, {1, 0})});
  if (kind != Op::block_solve) return op(Op::tanh, {op(kind, {matrices}, kind == Op::qr ? Attrs{2} : Attrs{})});
  const auto words = [&](int64_t count, int64_t end) {
    return op(Op::cast, {places({batch, count}, end)}, {static_cast<int64_t>(DType::int32)});
  };
  const NodeId pattern = op(Op::block_pattern, {op(Op::sort, {words(4, 10)}, {1}), words(9, 3)});
  const NodeId diagonal = op(Op::add, {op(Op::sum, {matrices}, {2}), real(30)});
  const NodeId factors = op(Op::block_factors, {pattern, op(Op::reshape, {matrices}, {batch, 9}), diagonal}, {1});
  return op(Op::tanh, {op(kind, {pattern, factors, pick({batch, 3})})});
}

}  // namespace loomsplit::sim::arrays
