#include "partition/simplify/lattice.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstring>

#include "graph/limits.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

using Digit = Lattice::Digit;
using Digits = Lattice::Digits;
using Found = std::optional<Lattice>;

/// And its memory, since a large constant otherwise stays in the store.
constexpr int64_t kMostScanned = 1 << 22;

int64_t magnitude(const Lattice& x) { return std::max(-x.least(), x.greatest()); }

/// Takes the outermost `count` steps off some digits.
std::optional<Digits> take_front(Digits& digits, int64_t count) {
  Digits taken;
  while (count > 1) {
    Digit& first = digits.front();
    if (first.count > count) {
      if (first.count % count != 0) return std::nullopt;
      first.count /= count;
      taken.push_back({count, first.stride * first.count});
      break;
    }
    if (count % first.count != 0) return std::nullopt;
    count /= first.count;
    taken.push_back(first);
    digits.erase(digits.begin());
  }
  return taken;
}

/// Calls `rewrite(axis, digits)` for each axis, and joins what it leaves in the given order of axes.
Found along_axes(Lattice x, const Shape& shape, auto&& rewrite, std::span<const int64_t> order = {}) {
  std::vector<Digits> axes;
  for (const int64_t extent : shape) {
    std::optional<Digits> digits = take_front(x.digits, extent);
    if (!digits || !rewrite(axes.size(), *digits, x.base)) return std::nullopt;
    axes.push_back(std::move(*digits));
  }
  for (size_t axis = 0; axis < axes.size(); ++axis) {
    for (const Digit digit : axes[order.empty() ? axis : order[axis]]) x.append(digit);
  }
  return x;
}

Found broadcast(const Lattice& x, Shape from, const Shape& to) {
  if (from == to) return x;
  from.insert(from.begin(), to.size() - from.size(), 1);
  return along_axes(x, from, [&](size_t axis, Digits& digits, int64_t&) {
    if (from[axis] != to[axis]) digits = {{to[axis], 0}};
    return true;
  });
}

Found slice(const Lattice& x, const Shape& shape, const Progressions& taken) {
  return along_axes(x, shape, [&](size_t axis, Digits& digits, int64_t& base) {
    const auto [start, step, count] = taken[axis];
    if (digits.size() != 1) return count == shape[axis] && taken[axis].is_unbroken();
    base += start * digits[0].stride;
    digits = {{count, count > 1 ? step * digits[0].stride : 0}};
    return true;
  });
}

Found scaled(const Lattice& x, int64_t by) {
  if (__int128_t{magnitude(x)} * std::abs(by) > limits::kMaxArrayBytes) return std::nullopt;
  Lattice product{x.base * by};
  for (const auto [count, stride] : x.digits) product.append({count, stride * by});
  for (const auto [value, most, stride] : x.terms) product.terms.push_back({value, most, stride * by});
  return product;
}

Found plus(Found a, Found b) {
  if (!a || !b) return std::nullopt;
  Lattice sum{a->base + b->base, {}, a->terms};
  sum.terms.insert(sum.terms.end(), b->terms.begin(), b->terms.end());
  while (!a->digits.empty()) {
    const int64_t count = std::min(a->digits[0].count, b->digits[0].count);
    const auto one = take_front(a->digits, count), other = take_front(b->digits, count);
    if (!one || !other) return std::nullopt;
    sum.append({count, one->front().stride + other->front().stride});
  }
  return sum;
}

/// Of 0, 1, 2..., which is how `repeat` finds its rows.
Found divided(const Lattice& x, int64_t by) {
  if (by < 1 || x.base != 0 || x.digits.size() != 1 || !x.terms.empty()) return std::nullopt;
  if (x.digits[0].stride != 1 || x.digits[0].count % by != 0) return std::nullopt;
  Lattice quotient;
  quotient.append({x.digits[0].count / by, 1});
  quotient.append({by, 0});
  return quotient;
}

Lattice filled(int64_t value, int64_t count) {
  Lattice all{value};
  all.append({count, 0});
  return all;
}

/// Whether a comparison holds for all elements or for none, by their difference.
std::optional<bool> verdict(Op op, const Lattice& difference) {
  const int64_t least = difference.least(), greatest = difference.greatest();
  const auto holds = [op](int64_t gap) { return holds_at(op, gap); };
  const bool agree = holds(least) == holds(greatest) && holds(least) == holds(std::clamp<int64_t>(0, least, greatest));
  return agree ? std::optional(holds(least)) : std::nullopt;
}

class Finder {
 public:
  explicit Finder(const Graph& graph) : graph_(graph) {}

  Found of(NodeId value) {
    const Type& type = graph_[value].type;
    if (is_float(type.dtype) || is_for_storage(type.dtype) || type.elements() == 0 || found_.size() >= kMostTraced)
      return std::nullopt;
    if (const auto [known, is_new] = found_.try_emplace(value); !is_new) return known->second;
    Found found = derive(value);
    // Anything larger may have wrapped, and is no index.
    const int64_t most = type.dtype == DType::int32 ? INT32_MAX : limits::kMaxArrayBytes;
    if (found && magnitude(*found) > most) found.reset();
    return found_[value] = found;
  }

 private:
  const Shape& shape_of(const Node& node, size_t operand) const { return graph_[node.operands[operand]].type.shape; }

  Found spread(const Node& node, size_t operand) {
    const Found x = of(node.operands[operand]);
    return x ? broadcast(*x, shape_of(node, operand), node.type.shape) : x;
  }

  Found derive(NodeId id) {
    const Node& node = graph_[id];
    if (node.op == Op::constant) return scan(node);
    if (node.op == Op::iota) return divided({0, {{node.type.elements(), 1}}}, 1);
    if (node.op == Op::ravel_index) return ravel(id);
    if (!has_kernel(node.op) || node.operands.empty()) return std::nullopt;
    if (node.op == Op::where) {
      const Found condition = of(node.operands[0]);
      return condition && condition->constant() ? spread(node, condition->base != 0 ? 1 : 2) : std::nullopt;
    }
    if (node.op == Op::slice) return of_slice(node.operands[0], progressions_of(node));
    if (is_elementwise(node.op) && node.operands.size() == 2) return binary(node);
    const Found x = of(node.operands[0]);
    return x ? unary(node, *x) : x;
  }

  /// JAX stacks the indices of several axes, which the importer then takes apart.
  Found of_slice(NodeId value, Progressions taken) {
    if (const Node& whole = graph_[value]; whole.op == Op::concatenate && taken[axis_of(whole)].count == 1) {
      int64_t& index = taken[axis_of(whole)].start;
      size_t part = 0;
      while (index >= shape_of(whole, part)[axis_of(whole)]) index -= shape_of(whole, part++)[axis_of(whole)];
      value = whole.operands[part];
    }
    const Found x = of(value);
    return x ? slice(*x, graph_[value].type.shape, taken) : x;
  }

  Found unary(const Node& node, const Lattice& x) const {
    switch (node.op) {
      case Op::reshape:
        return x;
      case Op::cast:
        return node.type.dtype == DType::boolean ? std::nullopt : Found(x);
      case Op::neg:
        return scaled(x, -1);
      case Op::broadcast:
        return broadcast(x, shape_of(node, 0), node.type.shape);
      case Op::transpose:
        return along_axes(
            x, shape_of(node, 0), [](auto&&...) { return true; }, permutation_of(node));
      case Op::max:
        return node.type.elements() == 1 && x.terms.empty() ? Found(Lattice{x.greatest()}) : std::nullopt;
      default:
        return std::nullopt;
    }
  }

  Found binary(const Node& node) {
    const Found a = spread(node, 0), b = a ? spread(node, 1) : std::nullopt;
    if (!a || !b) return std::nullopt;
    Found difference = plus(a, scaled(*b, -1));
    switch (node.op) {
      case Op::add:
        return plus(a, b);
      case Op::sub:
        return difference;
      case Op::mul:
        return a->constant() ? scaled(*b, a->base) : b->constant() ? scaled(*a, b->base) : std::nullopt;
      case Op::floor_div:
        return b->constant() ? divided(*a, b->base) : std::nullopt;
      case Op::bit_and:
        return a->constant() && b->constant() ? Found(filled(a->base & b->base, node.type.elements())) : std::nullopt;
      default:
        return difference ? by_order(node, *a, *b, *difference) : std::nullopt;
    }
  }

  static Found by_order(const Node& node, const Lattice& a, const Lattice& b, const Lattice& difference) {
    if (node.op == Op::minimum || node.op == Op::maximum) {
      if (difference.least() < 0 && difference.greatest() > 0) return std::nullopt;
      return (difference.greatest() <= 0) == (node.op == Op::minimum) ? a : b;
    }
    const bool compares = node.op >= Op::less && node.op <= Op::not_equal;
    const std::optional<bool> holds = compares ? verdict(node.op, difference) : std::nullopt;
    return holds ? Found(filled(*holds ? 1 : 0, node.type.elements())) : std::nullopt;
  }

  Found ravel(NodeId id) {
    const Node& node = graph_[id];
    const auto sizes = raveled_shape(node);
    Found place = filled(0, node.type.elements());
    for (size_t axis = 0; place && axis < sizes.size(); ++axis) {
      Found index = of(node.operands[axis]);
      if (index && index->greatest() < 0) index->base += sizes[axis];
      const bool is_in_range = index && index->least() >= 0 && index->greatest() < sizes[axis];
      place = is_in_range ? plus(scaled(*place, sizes[axis]), index) : std::nullopt;
    }
    const bool is_term = !place && node.type.shape.empty() && node.operands.size() == 1 && sizes[0] > 0;
    return is_term ? Lattice{.terms = {{id, sizes[0] - 1, 1}}} : place;
  }

  /// Each digit lasts for as long as the steps stay even.
  Found scan(const Node& constant) const {
    if (constant.type.elements() > kMostScanned) return std::nullopt;
    const ByteView data = constant_bytes(graph_, constant);
    const auto at = [&, dtype = constant.type.dtype](int64_t index) {
      int64_t value = 0;
      std::memcpy(&value, data.data() + index * size_of(dtype), size_of(dtype));
      return dtype == DType::int32 ? static_cast<int32_t>(value) : value;
    };
    const auto is_small = [](int64_t x) { return x >= -limits::kMaxArrayBytes && x <= limits::kMaxArrayBytes; };
    if (!is_small(at(0))) return std::nullopt;
    Lattice lattice{at(0)};
    const int64_t elements = constant.type.elements();
    for (int64_t block = 1; block < elements; block *= lattice.digits[0].count) {
      if (!is_small(at(block))) return std::nullopt;
      const int64_t stride = at(block) - at(0);
      int64_t end = block;
      while (end < elements && is_small(at(end)) && at(end) - at(end - block) == stride) ++end;
      if (end % block != 0 || elements % end != 0) return std::nullopt;
      lattice.digits.insert(lattice.digits.begin(), {end / block, stride});
    }
    return lattice;
  }

  const Graph& graph_;
  absl::flat_hash_map<NodeId, Found> found_;
};

}  // namespace

void Lattice::append(Digit digit) {
  if (digit.count == 1) return;
  if (!digits.empty() && digits.back().stride == digit.stride * digit.count) {
    digits.back() = {digits.back().count * digit.count, digit.stride};
  } else {
    digits.push_back(digit);
  }
}

int64_t Lattice::least() const {
  int64_t sum = base;
  for (const auto [count, stride] : digits) sum += std::min<int64_t>(stride, 0) * (count - 1);
  for (const Term& term : terms) sum += std::min<int64_t>(term.stride, 0) * term.most;
  return sum;
}

int64_t Lattice::greatest() const {
  int64_t sum = base;
  for (const auto [count, stride] : digits) sum += std::max<int64_t>(stride, 0) * (count - 1);
  for (const Term& term : terms) sum += std::max<int64_t>(term.stride, 0) * term.most;
  return sum;
}

std::optional<Lattice> lattice_of(const Graph& graph, NodeId value) { return Finder(graph).of(value); }

}  // namespace loomsplit::partition
