#include "sim/rows.h"

#include <fmt/format.h>

#include <algorithm>

#include "graph/builder.h"
#include "graph/prune.h"

namespace loomsplit::sim {
namespace {

/// A value for each row.
using Field = std::vector<NodeId>;
using Fields = std::vector<Field>;

class RowsAuthor {
 public:
  explicit RowsAuthor(Random& random)
      : random_(random),
        devices_(random.between(1, 4)),
        per_device_(random.between(3, 9)),
        rows_(devices_ * per_device_),
        width_(2 * random.among({1, 3, 5, 9, 9, 40, 1100})),
        pinned_(random.chance(0.9)),
        oddness_(random.among({0.0, 0.0, 0.1})) {}

  Program write() && {
    program_.devices = devices_;
    matrices_ = rows_of(input("matrices", {rows_, 2, 2}));
    Fields fields = {rows_of(input("grid", {rows_, width_}))};
    if (random_.chance(0.5)) fields.push_back(map([&](int) { return op(Op::broadcast, {real(0.5)}, {width_}); }));
    grow(fields, random_.between(0, 2), 0);
    fields = loop(fields, 0);
    grow(fields, random_.between(0, 1), 2);
    pin(0);
    for (size_t k = 0; k < fields.size(); ++k) {
      builder_.output(fmt::format("field{}", k), op(Op::concatenate, {fields[k].begin(), fields[k].end()}, {0}));
    }
    builder_.output("row", random_.among(fields.back()));
    program_.graph = prune(builder_.finish());
    return std::move(program_);
  }

 private:
  NodeId op(Op op, const Operands& operands, const Attrs& attrs = {}) { return builder_.op(op, operands, attrs); }
  NodeId real(double value) { return builder_.scalar(value); }
  NodeId integer(int64_t value) { return builder_.scalar(value); }
  NodeId cast(NodeId value, DType dtype) { return op(Op::cast, {value}, {static_cast<int64_t>(dtype)}); }
  NodeId part(NodeId row, int64_t start, int64_t count) { return op(Op::slice, {row}, {start, 1, count}); }
  void pin(int row) { pinned_ ? builder_.set_device(row / per_device_) : builder_.unpin(); }

  NodeId input(const std::string& name, const Shape& shape) {
    const Type type{DType::float64, shape};
    std::vector<double> values(type.elements());
    std::ranges::generate(values, [&] { return 2 * random_.fraction() - 1; });
    program_.inputs[name] = {type, Bytes(reinterpret_cast<const char*>(values.data()), type.bytes())};
    return builder_.input(name, type);
  }

  Field map(const auto& make) {
    Field field(rows_);
    const bool backwards = random_.chance(oddness_);
    for (int k = 0; k < rows_; ++k) {
      const int row = backwards ? rows_ - 1 - k : k;
      pin(row);
      field[row] = make(row);
    }
    if (const int row = random_.below(rows_); random_.chance(oddness_)) field[row] = op(Op::neg, {field[row]});
    return field;
  }

  Field rows_of(NodeId array) {
    const Shape shape = builder_.type_of(array).shape;
    return map([&](int row) {
      Attrs attrs = {row, 1, 1};
      for (size_t axis = 1; axis < shape.size(); ++axis) attrs.insert(attrs.end(), {0, 1, shape[axis]});
      return op(Op::reshape, {op(Op::slice, {array}, attrs)}, {shape.begin() + 1, shape.end()});
    });
  }

  /// One value for each device.
  Field within_devices(const Field& terms) {
    Field sums;
    for (int row = 0; row < rows_; row += per_device_) {
      pin(row);
      sums.push_back(op(Op::add_n, Operands(&terms[row], &terms[row] + per_device_)));
    }
    return sums;
  }

  NodeId total(Field terms) {
    if (random_.chance(0.5)) terms = within_devices(terms);
    pin(0);
    return op(Op::sin, {op(Op::add_n, {terms.begin(), terms.end()})});
  }

  NodeId dot(const Field& a, const Field& b) {
    return total(map([&](int i) { return op(Op::sum, {op(Op::mul, {a[i], b[i]})}, {0}); }));
  }

  Field stencil(const Field& a) {
    const bool wraps = random_.chance(0.5);
    const int reach = random_.among({1, 1, 2, 5});
    return map([&](int i) {
      const NodeId wide = op(Op::pad, {a[i], real(0.25)}, {1, 1});
      NodeId sum = op(Op::sub, {part(wide, 0, width_), part(wide, 2, width_)});
      for (const int j : {i - reach, i + reach}) {
        if (wraps || (j >= 0 && j < rows_)) sum = op(Op::add, {sum, a[(j + reach * rows_) % rows_]});
      }
      return op(Op::mul, {sum, real(0.3)});
    });
  }

  /// Kernels that aren't elementwise, and shapes of other ranks.
  NodeId rearrange(int choice, NodeId row, int i) {
    const auto pairs = [&] { return op(Op::reshape, {row}, {width_ / 2, 2}); };
    const auto flat = [&](NodeId value) { return op(Op::reshape, {value}, {width_}); };
    switch (choice) {
      case 0:
        return op(Op::concatenate, {part(row, 1, width_ - 1), part(row, 0, 1)}, {0});
      case 1:
        return flat(op(Op::transpose, {pairs()}, {1, 0}));
      case 2:
        return flat(op(Op::matmul, {pairs(), matrices_[i]}));
      case 3:
        return flat(op(Op::matmul, {pairs(), matrices_[0]}));
      case 4:
        return op(Op::sin, {op(Op::cumsum, {op(Op::sort, {row}, {0})}, {0})});
      case 5:
        return op(Op::sub, {row, op(Op::max, {row}, {0})});
      case 6:
        return op(Op::sin, {op(Op::add, {row, cast(op(Op::argmin, {row}, {0}), DType::float64)})});
      case 7:
        return flat(op(Op::sin, {op(Op::add, {pairs(), op(Op::sum, {pairs()}, {0})})}));
      case 8:
        return op(Op::slice, {op(Op::pad, {row, real(i)}, {1, 0})}, {width_ - 1, -1, width_});
      default:
        return op(Op::mul, {row, op(Op::sin, {cast(op(Op::top_k, {row}, {1}), DType::float64)})});
    }
  }

  /// Now and then an index is out of range.
  Field look_up(const Field& a) {
    return map([&](int i) {
      const NodeId size = op(Op::abs, {op(Op::sum, {part(a[i], 0, 1)}, {0})});
      return op(Op::sub, {a[i], op(Op::take, {a[i], cast(op(Op::mul, {size, real(1.9)}), DType::int64)}, {0})});
    });
  }

  Field branch(const Field& a, const Field& b) {
    builder_.begin_branch(op(Op::less, {dot(a, b), real(0)}));
    builder_.begin_else(stencil(a));
    return builder_.end_branch(b);
  }

  Field statement(Fields& fields, int depth) {
    const Field a = fields[fields.size() - 1 - random_.below(std::min<size_t>(fields.size(), 2))];
    const Field b = random_.among(fields);
    const auto scaled = [&](const auto& scale) {
      return map([&](int i) { return op(Op::add, {op(Op::mul, {a[i], real(0.5)}), op(Op::mul, {scale(i), b[i]})}); });
    };
    switch (random_.between(0, 13)) {
      case 0:
      case 1:
        return scaled([scale = dot(a, b)](int) { return scale; });
      case 2:
        return scaled([&](int i) { return real(0.01 * i); });
      case 3:
        return scaled([&, sums = within_devices(a)](int i) { return op(Op::sin, {sums[i / per_device_]}); });
      case 4:
        return scaled([mean = total(a)](int) { return mean; });
      case 5:
      case 6:
        return stencil(a);
      case 7:
      case 8:
      case 9:
        return map([&, choice = random_.between(0, 9)](int i) { return rearrange(choice, a[i], i); });
      case 10:
        return map([&](int i) { return op(Op::where, {op(Op::less, {a[i], b[i]}), a[i], op(Op::sin, {b[i]})}); });
      case 11:
        return map([&](int i) { return op(Op::tanh, {op(Op::add_n, {a[i], b[rows_ - 1 - i], a[i / 2]})}); });
      case 12:
        if (random_.chance(0.5)) builder_.emit(fmt::format("row{}", logs_++), random_.among(a));
        return random_.chance(0.5) ? look_up(a) : branch(a, b);
      default:
        return depth < 2 ? loop({a, b}, depth).back() : a;
    }
  }

  /// A step of conjugate gradient, from the last three fields to three new ones.
  void descend(Fields& fields) {
    const Field p = fields.end()[-1], r = fields.end()[-2], x = fields.end()[-3], q = stencil(p);
    const auto along = [&](const Field& from, NodeId scale, const Field& direction) {
      return map([&](int i) { return op(Op::add, {from[i], op(Op::mul, {scale, direction[i]})}); });
    };
    const NodeId alpha = dot(p, q);
    const Field new_x = along(x, alpha, p), new_r = along(r, alpha, q);
    fields.insert(fields.end(), {along(new_r, dot(new_r, new_r), p), new_r, new_x});
  }

  void grow(Fields& fields, int64_t statements, int depth) {
    for (; statements > 0; --statements) fields.push_back(statement(fields, depth));
  }

  /// The state holds one field after another, or one row after another, and perhaps its rows backwards.
  Fields loop(const Fields& outer, int depth) {
    const size_t count = random_.between(1, 3);
    const bool by_rows = random_.chance(0.3), backwards = random_.chance(0.3);
    const auto place = [&](size_t field, size_t row) {
      if (backwards) row = rows_ - 1 - row;
      return by_rows ? row * count + field : field * rows_ + row;
    };
    const auto pack = [&](const Fields& fields, NodeId counter) {
      std::vector<NodeId> state(count * rows_ + 1, counter);
      for (size_t field = 0; field < count; ++field) {
        const Field& rows = fields[fields.size() - 1 - field % fields.size()];
        for (int row = 0; row < rows_; ++row) state[place(field, row)] = rows[row];
      }
      return state;
    };
    const auto unpack = [&](const std::vector<NodeId>& state, Fields fields) {
      for (size_t field = 0; field < count; ++field) {
        Field& rows = fields.emplace_back();
        for (int row = 0; row < rows_; ++row) rows.push_back(state[place(field, row)]);
      }
      return fields;
    };
    const std::vector<NodeId> state = builder_.begin_loop(pack(outer, integer(0)), "rows", random_.among({1, 4, 32}));
    Fields fields = unpack(state, {outer.back()});
    pin(0);
    NodeId more = op(Op::less, {state.back(), integer(random_.between(0, depth == 0 ? 7 : 3))});
    if (random_.chance(0.2)) more = op(Op::bit_and, {more, op(Op::less, {dot(fields[1], fields[1]), real(0.99)})});
    builder_.begin_body(more);
    count == 3 && random_.chance(0.6) ? descend(fields) : grow(fields, random_.between(1, 5), depth + 1);
    pin(0);
    return unpack(builder_.end_loop(pack(fields, op(Op::add, {state.back(), integer(1)}))), {});
  }

  Random& random_;
  const int devices_, per_device_, rows_;
  const int64_t width_;
  const bool pinned_;
  const double oddness_;  ///< The share of fields that have an odd row, and of those that are made backwards.
  GraphBuilder builder_;
  Program program_;
  Field matrices_;
  int logs_ = 0;
};

}  // namespace

Program generate_rows(Random& random) { return RowsAuthor(random).write(); }

}  // namespace loomsplit::sim
