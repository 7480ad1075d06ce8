#include "sim/stencils.h"

#include <fmt/core.h>

#include <functional>
#include <numeric>

#include "graph/attributes.h"
#include "graph/builder.h"
#include "graph/prune.h"

namespace loomsplit::sim {
namespace {

using Values = GraphBuilder::Values;
/// One whole array, or a strip for each device.
using Field = Values;
using Fields = std::vector<Field>;

class StencilAuthor {
 public:
  explicit StencilAuthor(Random& random) : random_(random), pinned_(random.chance(0.4)), wraps_(random.chance(0.4)) {
    program_.devices = random_.between(2, 9);
    shape_.resize(random_.between(1, 3));
    const int64_t longest = shape_.size() == 1 ? 40 : shape_.size() == 2 ? 12 : 5;
    for (int64_t& extent : shape_) extent = 2 * random_.between(1, longest);
    if (pinned_) shape_[0] = random_.among({1, 2, 4, 8});
    tiled_ = !pinned_ && random_.chance(0.4);
    if (!tiled_) return;
    // With more workers than rows or columns, both get divided.
    program_.devices = random_.among({9, 12, 16});
    shape_ = {random_.among({4, 6}), random_.among({4, 6})};
  }

  Program write() && {
    const Type integer{DType::int64, {}};
    program_.inputs["zero"] = {integer, Bytes(integer.bytes(), 0)};
    zero_ = builder_.input("zero", integer);
    source_ = input("source");
    Field x = input("x");
    if (tiled_) x[0] = op(Op::shard, {x[0]}, {0, 1});
    switch (random_.below(4)) {
      case 0:
        x = relax(x, random_.between(5, 40));
        break;
      case 1:
        x = loop({x}, random_.between(2, 4), [&](const Fields& state, NodeId /*count*/) {
          const Field relaxed = relax(state[0], random_.between(1, 12));
          return Fields{random_.chance(0.5) ? step_along(relaxed, dot(relaxed, state[0]), source_) : sweep(relaxed)};
        })[0];
        break;
      default:
        x = descend(x);
    }
    builder_.output("x", op(Op::concatenate, {x.begin(), x.end()}, {0}));
    program_.graph = prune(builder_.finish());
    return std::move(program_);
  }

 private:
  NodeId op(Op op, const Operands& operands, const Attrs& attrs = {}) { return builder_.op(op, operands, attrs); }
  NodeId scaled(NodeId x, double factor) { return op(Op::mul, {x, builder_.scalar(factor)}); }
  NodeId as_real(NodeId x) { return op(Op::cast, {x}, {static_cast<int64_t>(DType::float64)}); }

  NodeId slice(NodeId x, size_t axis, const Progression& taken) {
    Progressions axes = progressions_of(Box::whole(builder_.type_of(x).shape));
    axes[axis] = taken;
    return op(Op::slice, {x}, slice_attrs(axes));
  }

  Field map(const std::function<NodeId(size_t)>& make) {
    Field field;
    for (int device = 0; device < (pinned_ ? program_.devices : 1); ++device) {
      if (pinned_) builder_.set_device(device);
      field.push_back(make(device));
    }
    if (pinned_) builder_.set_device(0);
    return field;
  }

  Field input(const std::string& name) {
    Type type{DType::float64, shape_};
    type.shape[0] *= pinned_ ? program_.devices : 1;
    std::vector<double> data(type.elements());
    for (double& element : data) element = 2 * random_.fraction() - 1;
    program_.inputs[name] = {type, Bytes(reinterpret_cast<const char*>(data.data()), type.bytes())};
    const NodeId whole = builder_.input(name, type);
    return map([&](size_t k) { return slice(whole, 0, {static_cast<int64_t>(k) * shape_[0], 1, shape_[0]}); });
  }

  /// A constant, or one that the partitioner can't see.
  NodeId limit(int64_t value) {
    return random_.chance(value > 10 ? 0.2 : 0.7) ? builder_.scalar(value)
                                                  : op(Op::add, {zero_, builder_.scalar(value)});
  }

  /// Each element gets the one that lies `by` further along the axis.
  Field shifted(const Field& x, size_t axis, int64_t by) {
    const int64_t extent = shape_[axis], reach = std::min(std::abs(by), extent), parts = std::ssize(x);
    return map([&](size_t k) {
      const int64_t beside = static_cast<int64_t>(k) + (axis > 0 ? 0 : by > 0 ? 1 : -1);
      NodeId wide = 0;
      if (wraps_ || (axis == 0 && beside >= 0 && beside < parts)) {
        const NodeId edge = slice(x[(beside + parts) % parts], axis, {by > 0 ? 0 : extent - reach, 1, reach});
        wide = op(Op::concatenate, by > 0 ? Operands{x[k], edge} : Operands{edge, x[k]}, {static_cast<int64_t>(axis)});
      } else {
        std::vector<Padding> borders(shape_.size());
        (by > 0 ? borders[axis].after : borders[axis].before) = reach;
        wide = op(Op::pad, {x[k], builder_.scalar(0.5)}, pad_attrs(borders));
      }
      return slice(wide, axis, {by > 0 ? reach : 0, 1, extent});
    });
  }

  /// Something other than a stencil, within each part.
  NodeId twist(NodeId x, NodeId old, size_t kind, size_t axis) {
    const int64_t extent = shape_[axis], along = static_cast<int64_t>(axis);
    if (kind == 0) return op(Op::add, {x, op(Op::sin, {as_real(op(Op::iota, {}, {shape_.back()}))})});
    if (kind == 1 && extent > 2) {  // The border keeps its old values.
      Operands operands{old, slice(x, axis, {1, 1, extent - 2})};
      for (size_t each = 0; each < shape_.size(); ++each) operands.push_back(builder_.scalar(int64_t{each == axis}));
      return op(Op::dynamic_update_slice, operands);
    }
    if (kind == 2 && extent > 1) {  // To a coarser grid, and back.
      Shape pairs = shape_, halved = shape_;
      pairs[axis] = halved[axis] = extent / 2;
      pairs.insert(pairs.begin() + along + 1, 2);
      halved.insert(halved.begin() + along + 1, 1);
      const NodeId sums = op(Op::sum, {op(Op::reshape, {x}, pairs)}, {along + 1});
      const NodeId coarse = op(Op::reshape, {op(Op::sub, {sums, slice(old, axis, {1, 2, extent / 2})})}, halved);
      return op(Op::add, {scaled(x, 0.5), scaled(op(Op::reshape, {op(Op::broadcast, {coarse}, pairs)}, shape_), 0.2)});
    }
    if (kind == 3 && axis > 0) return scaled(op(Op::cumsum, {x}, {along}), 1.0 / static_cast<double>(extent));
    if (kind == 4 && shape_.size() > 1) {
      const Shape square{shape_.back(), shape_.back()};
      return op(Op::matmul, {x, op(Op::broadcast, {builder_.scalar(0.7 / static_cast<double>(square[0]))}, square)});
    }
    return kind == 5 ? op(Op::sin, {x}) : x;
  }

  Field sweep(const Field& x) {
    Field sum = x;
    for (int64_t terms = random_.between(1, 3); terms > 0; --terms) {
      const size_t axis = random_.chance(0.5) ? 0 : random_.below(shape_.size());
      const int64_t by = random_.among({1, 1, 1, 2});
      const Field after = shifted(x, axis, by), before = random_.chance(0.9) ? shifted(x, axis, -by) : source_;
      sum = map([&](size_t k) { return scaled(op(Op::add_n, {sum[k], after[k], before[k]}), 0.4); });
    }
    if (pinned_ && random_.chance(0.2)) {
      const size_t parts = x.size();
      sum = map([&](size_t k) {
        return scaled(op(Op::add_n, {x[(k + parts - 1) % parts], sum[k], x[(k + 1) % parts]}), 0.3);
      });
    }
    const size_t kind = random_.below(14), axis = random_.below(shape_.size());
    return map([&](size_t k) { return twist(sum[k], x[k], kind, axis); });
  }

  NodeId dot(const Field& one, const Field& other) {
    Attrs axes(shape_.size());
    std::iota(axes.begin(), axes.end(), 0);
    const Values terms = map([&](size_t k) { return op(Op::sum, {op(Op::mul, {one[k], other[k]})}, axes); });
    return op(Op::sin, {op(Op::add_n, {terms.begin(), terms.end()})});
  }

  Field step_along(const Field& from, NodeId scale, const Field& direction) {
    return map([&](size_t k) { return op(Op::add, {from[k], op(Op::mul, {scaled(scale, 0.5), direction[k]})}); });
  }

  /// `body` gets the fields and the counter, which has a start and a step of its own.
  Fields loop(const Fields& initial, int64_t trips, const std::function<Fields(const Fields&, NodeId)>& body) {
    const auto flattened = [](const Fields& fields, NodeId count) {
      Values values;
      for (const Field& field : fields) values.insert(values.end(), field.begin(), field.end());
      values.push_back(count);
      return values;
    };
    const auto grouped = [parts = std::ssize(source_)](const Values& values) {
      Fields fields;
      for (auto first = values.begin(); first + parts < values.end(); first += parts)
        fields.emplace_back(first, first + parts);
      return fields;
    };
    const int64_t start = random_.among({0, 0, -3}), step = random_.among({1, 1, 3});
    const NodeId stop = limit(start + (trips - 1) * step + random_.between(1, step));
    const Values params =
        builder_.begin_loop(flattened(initial, builder_.scalar(start)), "loop", random_.among({3, 6, 8, 16, 32, 32}));
    builder_.begin_body(op(Op::less, {params.back(), stop}));
    const Fields next = body(grouped(params), params.back());
    if (random_.chance(0.1)) builder_.emit(fmt::format("log{}", logs_++), dot(next[0], next[0]));
    if (random_.chance(0.1)) {
      const NodeId small = op(Op::less, {random_.among(next[0]), builder_.scalar(random_.among({1.5, 1e30}))});
      builder_.check(small, "it is large");
    }
    return grouped(builder_.end_loop(flattened(next, op(Op::add, {params.back(), builder_.scalar(step)}))));
  }

  /// Sweeps in a counted loop. As in a wave equation, each may also need the state before the last.
  Field relax(const Field& x, int64_t trips) {
    const bool remembers = random_.chance(0.3);
    return loop({x, source_}, trips, [&](const Fields& state, NodeId count) {
      Field next = sweep(remembers && random_.chance(0.3) ? state[1] : state[0]);
      if (random_.chance(0.2)) next = sweep(next);
      const NodeId weight = random_.chance(0.3) ? op(Op::sin, {as_real(count)}) : builder_.scalar(0.3);
      return Fields{step_along(next, weight, remembers ? state[random_.chance(0.8) ? 1 : 0] : source_), state[0]};
    })[0];
  }

  Field smooth(Field x) {
    const int64_t sweeps = random_.between(0, 5);
    if (sweeps > 0 && random_.chance(0.5)) return relax(x, sweeps);
    for (int64_t k = 0; k < sweeps; ++k) x = sweep(x);
    return x;
  }

  /// It has the shape of preconditioned conjugate gradient, which may start an iteration at either of its sums.
  Field descend(const Field& start) {
    const bool smooths_first = random_.chance(0.5);
    return loop({start, source_, start}, random_.between(2, 8), [&](const Fields& state, NodeId /*count*/) {
      Field x = state[0], r = state[1], p = state[2];
      const auto turn = [&] {
        const Field z = smooth(r);
        p = step_along(z, dot(r, z), p);
      };
      if (smooths_first) turn();
      const Field q = sweep(p);
      const NodeId alpha = dot(p, q);
      x = step_along(x, alpha, p);
      r = step_along(r, alpha, q);
      if (!smooths_first) turn();
      return Fields{x, r, p};
    })[0];
  }

  Random& random_;
  const bool pinned_;
  const bool wraps_;
  bool tiled_ = false;
  GraphBuilder builder_;
  Program program_;
  Shape shape_;  ///< Of each part of a field.
  Field source_;
  NodeId zero_ = 0;
  int logs_ = 0;
};

}  // namespace

Program generate_stencils(Random& random) { return StencilAuthor(random).write(); }

}  // namespace loomsplit::sim
