#include "partition/simplify/divisors.h"

#include <algorithm>
#include <numeric>

#include "partition/common/structure.h"
#include "partition/simplify/lattice.h"

namespace loomsplit::partition {
namespace {

/// The multiples of a number within a range. Only the range can show that none has overflowed.
struct Multiples {
  __int128_t least = INT64_MIN, greatest = INT64_MAX;
  int64_t divisor = 1;

  Multiples joined(const Multiples& other) const {
    return {std::min(least, other.least), std::max(greatest, other.greatest), std::gcd(divisor, other.divisor)};
  }
};

Multiples multiples_in(const Lattice& lattice) {
  Multiples all{lattice.least(), lattice.greatest(), std::abs(lattice.base)};
  for (const Lattice::Digit& digit : lattice.digits) all.divisor = std::gcd(all.divisor, digit.stride);
  for (const Lattice::Term& term : lattice.terms) all.divisor = std::gcd(all.divisor, term.stride);
  return all;
}

Multiples product(const Multiples& a, const Multiples& b) {
  const auto [least, greatest] =
      std::minmax({a.least * b.least, a.least * b.greatest, a.greatest * b.least, a.greatest * b.greatest});
  int64_t divisor = 0;
  return {least, greatest, __builtin_mul_overflow(a.divisor, b.divisor, &divisor) ? a.divisor : divisor};
}

class Finder {
 public:
  explicit Finder(const Graph& graph) : graph_(graph) {}

  Multiples of(NodeId value) {
    const DType dtype = graph_[value].type.dtype;
    if (!is_index(dtype)) return {};
    const int64_t most = dtype == DType::int32 ? INT32_MAX : INT64_MAX;
    const Multiples found = ++steps_ > kMostTraced ? Multiples{} : derive(value);
    if (found.least >= -most - 1 && found.greatest <= most) return found;
    return {-most - 1, most, std::gcd(found.divisor, most / 2 + 1)};  // Powers of two outlast an overflow.
  }

 private:
  Multiples derive(NodeId id) {
    const Node& node = graph_[id];
    switch (node.op) {
      case Op::constant:
      case Op::iota:
      case Op::ravel_index: {
        const std::optional<Lattice> lattice = lattice_of(graph_, id);
        return lattice ? multiples_in(*lattice) : Multiples{};
      }
      case Op::param:
        return counter(id);
      case Op::cast:
      case Op::reshape:
      case Op::broadcast:
      case Op::slice:
      case Op::take:
      case Op::dynamic_slice:
        return of(node.operands[0]);
      case Op::where:
        return of(node.operands[1]).joined(of(node.operands[2]));
      default:
        return is_elementwise(node.op) && node.operands.size() == 2 ? binary(node) : Multiples{};
    }
  }

  Multiples binary(const Node& node) {
    const Multiples a = of(node.operands[0]), b = of(node.operands[1]), either = a.joined(b);
    switch (node.op) {
      case Op::add:
        return {a.least + b.least, a.greatest + b.greatest, either.divisor};
      case Op::sub:
        return {a.least - b.greatest, a.greatest - b.least, either.divisor};
      case Op::mul:
        return product(a, b);
      case Op::mod:
        return b.least > 0 ? Multiples{0, b.greatest - 1, either.divisor} : Multiples{};
      case Op::minimum:
      case Op::maximum:
        return either;
      default:
        return {};
    }
  }

  /// A param that grows for as long as it is below a bound.
  Multiples counter(NodeId param) {
    const auto sources = sources_of(graph_, param);
    const Node& next = graph_[sources.front()];
    const Node& test = graph_[predicate_of(graph_, graph_.loops[loop_id_of(graph_[param])])];
    if (next.op != Op::add || next.operands[0] != param || test.op != Op::less || test.operands[0] != param) return {};
    const Multiples first = of(sources.back()), step = of(next.operands[1]), bound = of(test.operands[1]);
    if (step.least < 0) return {};
    return {first.least, std::max(first.greatest, bound.greatest - 1 + step.greatest),
            std::gcd(first.divisor, step.divisor)};
  }

  const Graph& graph_;
  size_t steps_ = 0;
};

}  // namespace

int64_t divisor_of(const Graph& graph, NodeId value) { return Finder(graph).of(value).divisor; }

}  // namespace loomsplit::partition
