#include <fmt/core.h>

#include "graph/prune.h"
#include "sim/arrays/author.h"

namespace loomsplit::sim::arrays {
namespace {

constexpr int kMaxDepth = 3;
constexpr int64_t kLargeIdleGrid = 40'009;

/// Some are just large enough for long sums.
Shape random_grid(Random& random) {
  if (random.chance(0.3)) {
    return random.among<Shape>({{2600}, {4099}, {70, 40}, {3, 2200}, {2100, 2}, {9, 7, 40}, {30, 25, 3}});
  }
  Shape shape(random.between(1, 3));
  for (int64_t& extent : shape) extent = random.between(2, shape.size() == 1 ? 60 : 13);
  return shape;
}

}  // namespace

Author::Author(Random& random, double idle)
    : random_(random), dtype_(random.among({DType::float64, DType::float32})), grid_(random_grid(random)), idle_(idle) {
  program_.devices = random_.between(2, 9);
  pinned_ = random_.among({0.0, 0.0, 0.0, 0.2});
  risky_ = random_.among({0.0, 0.0, 0.0, 0.3});
  // Moving this much is work worth spreading.
  if (idles() && random_.chance(0.3)) grid_ = {kLargeIdleGrid};
}

Program Author::write() && {
  visible_ = {input({dtype_, grid_}), input({dtype_, grid_})};
  Values made = fill(random_.between(0, 2));
  for (const NodeId result : loop()) visible_.push_back(made.emplace_back(result));
  std::ranges::copy(fill(random_.between(0, 3)), std::back_inserter(made));
  for (const NodeId value : made) {
    if (!used_.contains(value) || random_.chance(0.2)) builder_.output(fmt::format("out{}", names_++), value);
  }
  program_.graph = prune(builder_.finish());
  return std::move(program_);
}

NodeId Author::input(const Type& type) {
  const std::string name = fmt::format("in{}", names_++);
  program_.inputs[name] = {type, random_data(random_, type)};
  return builder_.input(name, type);
}

NodeId Author::constant(const Type& type) { return builder_.constant(type, random_data(random_, type)); }

Author::Values Author::fill(int64_t statements) {
  Values made;
  for (int64_t k = 0; k < statements; ++k) {
    const bool nests = depth_ < kMaxDepth && random_.chance(0.12);
    if (!nests && idles()) {
      if (random_.chance(0.1)) visible_.push_back(made.emplace_back(chain(passed_on(grid_))));
      continue;
    }
    for (const NodeId value : !nests ? Values{statement()} : random_.chance(0.5) ? loop() : branch()) {
      visible_.push_back(made.emplace_back(value));
    }
  }
  return made;
}

/// Fills the open region. The first result takes in whatever nothing else reads.
Author::Values Author::results_like(const std::vector<Shape>& shapes, int64_t statements) {
  const size_t outer = visible_.size();
  ++depth_;
  const Values made = fill(statements);
  builder_.set_device(static_cast<int64_t>(kUnpinned));
  Values results;
  for (const Shape& shape : shapes) results.push_back(idles() ? passed_on(shape) : pick(shape));
  for (const NodeId value : made) {
    if (used_.contains(value) || idles()) continue;
    visible_.push_back(value);
    results[0] = op(Op::mul, {op(Op::add, {results[0], pick(shapes[0])}), real(0.6)});
  }
  --depth_;
  visible_.resize(outer);
  return results;
}

Author::Values Author::loop() {
  Values initial;
  std::vector<Shape> shapes;
  for (int64_t k = random_.between(1, 3); k > 0; --k) {
    shapes.push_back(shape_of(initial.emplace_back(random_.chance(0.6) ? pick(grid_) : pick())));
    if (idles() && !shapes.back().empty()) initial.back() = op(Op::shard, {initial.back()}, {0});
  }
  initial.push_back(builder_.scalar(int64_t{0}));
  const size_t outer = visible_.size();
  const Values params = builder_.begin_loop(initial, "loop", random_.among({1, 2, 4, 32}));
  visible_.insert(visible_.end(), params.begin(), params.end() - 1);
  NodeId going = op(Op::less, {params.back(), builder_.scalar(random_.between(0, depth_ == 0 ? 9 : 3))});
  if (random_.chance(0.4)) {
    const NodeId flat = op(Op::reshape, {params[0]}, {builder_.type_of(params[0]).elements()});
    going = op(Op::bit_and, {going, op(Op::not_equal, {op(Op::sum, {flat}, {0}), real(7)})});
  }
  builder_.begin_body(going);
  Values next = results_like(shapes, random_.between(1, 6));
  next.push_back(op(Op::add, {params.back(), builder_.scalar(int64_t{1})}));
  visible_.resize(outer);
  Values results = builder_.end_loop(next);
  results.pop_back();
  return results;
}

Author::Values Author::branch() {
  const std::vector<Shape> shapes{grid_, shape_of(pick())};
  builder_.begin_branch(op(Op::less, {pick({}), real(0)}));
  builder_.begin_else(results_like(shapes, random_.between(0, 3)));
  return builder_.end_branch(results_like(shapes, random_.between(0, 2)));
}

/// Any visible value of that shape, as it is.
NodeId Author::passed_on(const Shape& shape) {
  Values fitting;
  std::ranges::copy_if(visible_, std::back_inserter(fitting), [&](NodeId value) { return shape_of(value) == shape; });
  return fitting.empty() ? pick(shape) : *used_.insert(fitting[random_.below(fitting.size())]).first;
}

/// One or two kinds of step, again and again. It keeps the shape.
NodeId Author::chain(NodeId x) {
  const Shape shape = shape_of(x);
  const int64_t axis = any_axis(x), extent = shape[axis], size = builder_.type_of(x).elements();
  const std::array kinds{random_.below(6), random_.below(6)};
  const double mixed = random_.among({0.0, 0.5});
  for (int64_t k = depth_ == 0 && size < kLargeIdleGrid ? random_.among({30, 30, 100, 1000}) : 30; k > 0; --k) {
    switch (kinds[random_.chance(mixed)]) {
      case 0:
        x = slice(x, axis, extent - 1, extent, -1);
        break;
      case 1:
        x = op(Op::concatenate, {slice(x, axis, 1, extent - 1), slice(x, axis, 0, 1)}, {axis});
        break;
      case 2:
        x = op(Op::reshape, {slice(op(Op::reshape, {x}, {size}), 0, 0, size)}, shape);
        break;
      case 3:
        x = op(Op::shard, {x}, {axis});
        break;
      case 4:
        x = op(Op::cast, {op(Op::cast, {x}, {static_cast<int64_t>(DType::float32)})}, {static_cast<int64_t>(dtype_)});
        break;
      default:
        x = op(Op::sub, {real(0.5), x});
    }
  }
  return x;
}

Program generate(Random& random) { return Author(random, 0).write(); }
Program generate_idle(Random& random) { return Author(random, random.among({0.7, 0.9})).write(); }

}  // namespace loomsplit::sim::arrays
