#include "partition/simplify/divisors.h"

#include <absl/container/flat_hash_map.h>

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
    if (const auto [known, is_new] = found_.try_emplace(value); !is_new) return known->second;
    const int64_t most = dtype == DType::int32 ? INT32_MAX : INT64_MAX;
    Multiples found = found_.size() > kMostTraced ? Multiples{} : derive(value);
    // Only powers of two outlast an overflow.
    if (found.least < -most - 1 || found.greatest > most)
      found = {-most - 1, most, std::gcd(found.divisor, most / 2 + 1)};
    return found_[value] = found;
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

  struct Growth {
    Multiples first, step;
  };

  std::optional<Growth> growth_of(NodeId param) {
    const auto sources = sources_of(graph_, param);
    const Node& next = graph_[sources.front()];
    if (next.op != Op::add || next.operands[0] != param) return std::nullopt;
    const Growth growth{of(sources.back()), of(next.operands[1])};
    return growth.step.least > 0 ? std::optional(growth) : std::nullopt;
  }

  /// A param that grows, in a loop that ends when one of its params has counted up to a bound.
  Multiples counter(NodeId param) {
    const Node& test = graph_[predicate_of(graph_, graph_.loops[loop_id_of(graph_[param])])];
    if (test.op != Op::less || graph_[test.operands[0]].op != Op::param ||
        graph_[test.operands[0]].region != graph_[param].region)
      return {};
    const std::optional<Growth> own = growth_of(param), count = growth_of(test.operands[0]);
    if (!own || !count || count->step.greatest != 1) return {};
    const __int128_t trips = std::max<__int128_t>(of(test.operands[1]).greatest - count->first.least, 0);
    return {own->first.least, own->first.greatest + trips * own->step.greatest,
            std::gcd(own->first.divisor, own->step.divisor)};
  }

  const Graph& graph_;
  absl::flat_hash_map<NodeId, Multiples> found_;
};

}  // namespace

int64_t divisor_of(const Graph& graph, NodeId value) { return Finder(graph).of(value).divisor; }

}  // namespace loomsplit::partition
