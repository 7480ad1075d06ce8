#include "sim/descents.h"

#include <cmath>
#include <functional>
#include <numeric>

#include "graph/attributes.h"
#include "graph/builder.h"
#include "graph/prune.h"

namespace loomsplit::sim {
namespace {

using Values = GraphBuilder::Values;
/// One whole array, or a list of strips.
using Field = Values;

class DescentAuthor {
 public:
  explicit DescentAuthor(Random& random)
      : random_(random), dtype_(random.chance(0.2) ? DType::float32 : DType::float64) {
    program_.devices = random_.between(2, 6);
    if (random_.chance(0.3)) {
      has_rows_ = random_.chance(0.7);
      if (has_rows_) program_.devices = 2;
      parts_ = program_.devices * (has_rows_ ? 20 : 1);
      shape_ = has_rows_ ? Shape{random_.among({1024, 2112})} : Shape{divide_up<int64_t>(96, parts_), 32};
      return;
    }
    const std::vector<Shape> shapes{{random_.between(70, 130), random_.between(32, 40)}, {12, 8, 32}, {30'000}};
    shape_ = shapes[random_.among({0, 0, 0, 1, 1, 2})];
  }

  Program write() && {
    const Type integer{DType::int64, {}};
    const int64_t trips = random_.among({0, 1, 2, 3, 6, 12, 20});
    program_.inputs["trips"] = {integer, Bytes(reinterpret_cast<const char*>(&trips), sizeof trips)};
    trips_ = builder_.input("trips", integer);
    const bool is_even = random_.chance(0.15);
    weights_ = input("weights", is_even, 0);
    const double odd_one = random_.chance(0.15) ? random_.among<double>({NAN, HUGE_VAL, -HUGE_VAL, 1e30, 1e153}) : 0;
    Field x = input("b", is_even, odd_one);
    if (random_.chance(0.04)) x = scaled(real(0), x);
    if (random_.chance(0.7)) {
      x = solve(x);
    } else {
      x.push_back(builder_.scalar(int64_t{0}));
      Values state = builder_.begin_loop(x, "outer", random_.among({1, 4}));
      const NodeId count = state.back();
      state.pop_back();
      builder_.begin_body(op(Op::less, {count, builder_.scalar(int64_t{2})}));
      state = solve(state);
      state.push_back(op(Op::add, {count, builder_.scalar(int64_t{1})}));
      x = builder_.end_loop(state);
      x.pop_back();
    }
    builder_.output("x", op(Op::concatenate, {x.begin(), x.end()}, {0}));
    program_.graph = prune(builder_.finish());
    return std::move(program_);
  }

 private:
  NodeId op(Op op, const Operands& operands, const Attrs& attrs = {}) { return builder_.op(op, operands, attrs); }
  NodeId real(double value) { return as_real(builder_.scalar(value)); }
  NodeId as_real(NodeId value) { return op(Op::cast, {value}, {static_cast<int64_t>(dtype_)}); }

  NodeId rows(NodeId x, size_t axis, int64_t first, int64_t count) {
    Box box = Box::whole(builder_.type_of(x).shape);
    box.set(axis, first, first + count);
    return op(Op::slice, {x}, slice_attrs(box));
  }

  Field each(const std::function<NodeId(int64_t)>& make) {
    Field field;
    for (int64_t part = 0; part < parts_; ++part) {
      if (parts_ > 1) builder_.set_device(part * program_.devices / parts_);
      field.push_back(make(part));
    }
    if (parts_ > 1) builder_.set_device(0);
    return field;
  }
  Field zip(Op how, const Field& one, const Field& other) {
    return each([&](int64_t k) { return op(how, {one[k], other[k]}); });
  }
  Field scaled(NodeId scale, const Field& x) { return zip(Op::mul, Field(parts_, scale), x); }

  /// Its elements lie between 1 and 2, but for the odd one.
  Field input(const std::string& name, bool is_even, double odd_one) {
    Type type{DType::float64, shape_};
    type.shape[0] *= parts_;
    std::vector<double> data(type.elements());
    for (double& element : data) element = is_even ? 1.3 : 1 + random_.fraction();
    data[random_.below(data.size())] += odd_one;
    program_.inputs[name] = {type, Bytes(reinterpret_cast<const char*>(data.data()), type.bytes())};
    const NodeId whole = builder_.input(name, type);
    return each([&](int64_t k) { return as_real(rows(whole, 0, k * shape_[0], shape_[0])); });
  }

  /// A diagonal, less each element's neighbours. An operator that isn't fused makes the partitioner store its result.
  Field apply(const Field& p, bool fuses) {
    return each([&](int64_t k) {
      NodeId q = op(Op::mul, {op(Op::add, {weights_[k], real(has_rows_ ? 3 : 2.0 * std::ssize(shape_) - 1)}), p[k]});
      for (const int64_t beside : {k - 1, k + 1}) {
        if (has_rows_ && beside >= 0 && beside < parts_) q = op(Op::sub, {q, p[beside]});
      }
      for (size_t axis = 0; axis < shape_.size(); ++axis) {
        const bool is_cut = axis == 0 && !has_rows_, has_before = is_cut && k > 0, has_after = is_cut && k + 1 < parts_;
        Operands strips{p[k]};
        if (has_before) strips.insert(strips.begin(), rows(p[k - 1], 0, shape_[0] - 1, 1));
        if (has_after) strips.push_back(rows(p[k + 1], 0, 0, 1));
        std::vector<Padding> borders(shape_.size());
        borders[axis] = {!has_before, !has_after};
        const NodeId wide = op(Op::pad, {op(Op::concatenate, strips, {0}), real(0)}, pad_attrs(borders));
        q = op(Op::sub, {q, op(Op::add, {rows(wide, axis, 0, shape_[axis]), rows(wide, axis, 2, shape_[axis])})});
      }
      if (fuses || shape_.size() == 1) return q;
      return op(Op::add, {q, op(Op::mul, {real(1e-3), op(Op::cumsum, {p[k]}, {std::ssize(shape_) - 1})})});
    });
  }

  NodeId total(Op how, const Field& terms) {
    Attrs axes(shape_.size());
    std::iota(axes.begin(), axes.end(), 0);
    const Values parts = each([&](int64_t k) { return op(how, {terms[k]}, axes); });
    return parts_ == 1 ? parts[0] : op(Op::add_n, {parts.begin(), parts.end()});
  }

  NodeId dot(const Field& one, const Field& other) {
    if (!multiplies_ || parts_ > 1) return total(Op::sum, zip(Op::mul, one, other));
    const int64_t count = builder_.type_of(one[0]).elements();
    const NodeId row = op(Op::reshape, {one[0]}, {1, count});
    return op(Op::reshape, {op(Op::matmul, {row, op(Op::reshape, {other[0]}, {count, 1})})});
  }

  struct State {
    Field x, r, p;
    NodeId rz = 0, beta = 0, norm = 0, count = 0;
  };

  static Values flattened(const State& state) {
    Values values{state.rz, state.beta, state.norm, state.count};
    for (const Field* field : {&state.x, &state.r, &state.p}) values.insert(values.end(), field->begin(), field->end());
    return values;
  }
  State grouped(const Values& values) const {
    const auto field = [&](int64_t k) { return Field(&values[4 + k * parts_], &values[4 + k * parts_] + parts_); };
    return {field(0), field(1), field(2), values[0], values[1], values[2], values[3]};
  }

  Field solve(const Field& b) {
    const Op preconditioner = random_.among({Op::reshape, Op::reshape, Op::mul, Op::div});
    const auto precondition = [&](const Field& r) {
      return preconditioner == Op::reshape ? r : zip(preconditioner, r, weights_);
    };
    const bool turns_first = random_.chance(0.3);
    const Field z = precondition(b);
    const State start{scaled(real(0), b), b, z, dot(b, z), real(0), real(1), builder_.scalar(int64_t{0})};
    State now = grouped(builder_.begin_loop(flattened(start), "descent", random_.among({1, 2, 32})));
    NodeId goes_on = op(Op::less, {now.count, trips_});
    if (random_.chance(0.6)) goes_on = op(Op::bit_and, {goes_on, op(Op::not_equal, {now.norm, real(0)})});
    builder_.begin_body(goes_on);

    if (turns_first) now.p = zip(Op::add, precondition(now.r), scaled(now.beta, now.p));
    if (random_.chance(0.15)) now.rz = dot(now.r, precondition(now.r));
    const Field q = apply(now.p, random_.chance(0.8));
    const NodeId alpha = op(Op::div, {now.rz, dot(now.p, q)});
    if (random_.chance(0.15)) builder_.emit("alpha", alpha);
    State next{.count = op(Op::add, {now.count, builder_.scalar(int64_t{1})})};
    next.r = random_.chance(0.7) ? zip(Op::sub, now.r, scaled(alpha, q))
                                 : zip(Op::add, scaled(op(Op::neg, {alpha}), q), now.r);
    if (random_.chance(0.05)) next.r = zip(Op::add, next.r, scaled(op(Op::mul, {alpha, real(1e-3)}), now.p));
    const Field next_z = precondition(next.r);
    next.rz = dot(next.r, next_z);
    next.beta = op(Op::div, {next.rz, now.rz});
    if (random_.chance(0.1))  // As Polak and Ribière have it.
      next.beta = op(Op::sub, {next.beta, op(Op::div, {dot(now.r, next_z), now.rz})});
    next.p = turns_first ? now.p : zip(Op::add, next_z, scaled(next.beta, now.p));
    // The last is nearly zero, so its guess is wrong where that of beta is right.
    const NodeId length = random_.chance(0.8) ? alpha : random_.chance(0.5) ? next.beta : dot(now.p, next.r);
    next.x = zip(Op::add, now.x, scaled(length, now.p));
    const Field measured = random_.among({next.r, next.r, next.p, q});
    next.norm = random_.chance(0.5)   ? next.rz
                : random_.chance(0.5) ? dot(measured, measured)
                                      : total(Op::max, measured);
    report(next, measured);
    const State end = grouped(builder_.end_loop(flattened(next)));
    return zip(Op::add, end.x, random_.chance(0.3) ? end.p : b);
  }

  void report(const State& next, const Field& field) {
    if (random_.chance(0.15)) builder_.emit("beta", next.beta);
    if (random_.chance(0.1)) builder_.emit("corner", rows(random_.among(field), 0, 0, 1));
    if (random_.chance(0.1)) builder_.check(op(Op::greater, {next.beta, real(0.3)}), "it falls quickly");
    if (random_.chance(0.1)) builder_.check(op(Op::is_finite, {random_.among(field)}), "it isn't finite");
  }

  Random& random_;
  const DType dtype_;
  const bool multiplies_ = random_.chance(0.15);  ///< Its dot products are `matmul`s.
  GraphBuilder builder_;
  Program program_;
  int64_t parts_ = 1;
  bool has_rows_ = false;  ///< Each part is one row of a grid.
  Shape shape_;            ///< Of each part.
  Field weights_;
  NodeId trips_ = 0;
};

}  // namespace

Program generate_descent(Random& random) { return DescentAuthor(random).write(); }

}  // namespace loomsplit::sim
