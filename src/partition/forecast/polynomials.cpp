#include "partition/forecast/polynomials.h"

#include <algorithm>
#include <ranges>

#include "graph/attributes.h"
#include "graph/rounding_rest.h"
#include "graph/sum_order.h"

namespace loomsplit::partition::forecast {
namespace {

/// Each term costs the head a sum, and each unit of its factor costs the guess an addition.
constexpr size_t kMostTerms = 6;
constexpr int kGreatestFactor = 8, kHighestDegree = 4;

bool is_real(DType dtype) { return dtype == DType::float32 || dtype == DType::float64; }

}  // namespace

std::optional<NodeId> Foreteller::guess(NodeId value) {
  if (survey_.role_of(value).level < 2) return value;
  if (const auto known = guesses_.find(value); known != guesses_.end()) return known->second;
  const std::optional<NodeId> drafted = draft_guess(value);
  return guesses_[value] = drafted;
}

/// What follows the first rounding is repeated as it is, so it rounds as the true value does.
std::optional<NodeId> Foreteller::draft_guess(NodeId value) {
  Node node = survey_[value];
  // The bits of these can't be compared.
  if (is_complex(node.type.dtype) || is_for_storage(node.type.dtype)) return std::nullopt;
  if (node.op == Op::round_sum || survey_.is_sum(value)) return foretell(value);
  for (NodeId& operand : node.operands) {
    const std::optional<NodeId> guessed = guess(operand);
    if (!guessed) return std::nullopt;
    operand = *guessed;
  }
  return survey_.draft(value, node.op, node.operands, node.attrs);
}

std::optional<NodeId> Foreteller::foretell(NodeId total) {
  const Node node = survey_[total];
  if (!is_real(node.type.dtype)) return std::nullopt;
  const Polynomial sums = polynomial_of(node.op == Op::round_sum ? node.operands[0] : total);
  const auto is_a_sum = [&](const Term& term) {
    const Type& type = survey_[term.coefficient.value_or(total)].type;
    return term.coefficient && (type == node.type || type == accumulators_for(node.type.shape));
  };
  if (sums.empty() || unknowns_.empty() || !std::ranges::all_of(sums, is_a_sum)) return std::nullopt;
  foretold_.insert(total);
  return evaluate(total, sums);
}

// Polynomials. Those of a long sum have accumulators as their coefficients.

Foreteller::Polynomial Foreteller::polynomial_of(NodeId value) {
  if (const auto known = polynomials_.find(value); known != polynomials_.end()) return known->second;
  const Polynomial terms = collected(expand(value));
  return polynomials_[value] = terms;
}

Foreteller::Polynomial Foreteller::expand(NodeId value) {
  const Role role = survey_.role_of(value);
  if (role.level == 0) return role.kind == Kind::condition ? Polynomial() : Polynomial{{.coefficient = value}};
  if (role.level == 1 && !role.is_array) return as_unknown(value);
  const Node node = survey_[value];
  const auto unrounded =
      unrounded_form(node, survey_[node.operands.front()].type.shape, survey_[node.operands.back()].type.shape);
  const auto [op, attrs] = unrounded && survey_.is_sum(value) ? *unrounded : std::pair(node.op, node.attrs);
  switch (op) {
    case Op::neg:
    case Op::add:
    case Op::sub:
    case Op::add_n:
      return added(node);
    case Op::mul:
    case Op::matmul:
    case Op::partial_matmul:
      return multiplied(value, op, attrs);
    case Op::div:
      return divided(value);
    case Op::all_reduce:
      return combiner_of(node) == Op::merge_sums ? term_by_term(value, op, attrs) : Polynomial();
    case Op::sum:
    case Op::partial_sum:
    case Op::merge_sums:
    case Op::reshape:
    case Op::slice:
    case Op::transpose:
    case Op::concatenate:
      return term_by_term(value, op, attrs);
    default:
      return {};
  }
}

Foreteller::Polynomial Foreteller::as_unknown(NodeId value) {
  const Type& type = survey_[value].type;
  if (type.elements() != 1 || !is_real(type.dtype)) return {};
  if (!unknowns_.empty() && equals_.number_of(value) != equals_.number_of(unknowns_[0])) return {};
  unknowns_.push_back(value);
  return {{.degree = 1}};
}

Foreteller::Polynomial Foreteller::added(const Node& node) {
  Polynomial sum;
  for (size_t index = 0; index < node.operands.size(); ++index) {
    const Polynomial terms = polynomial_of(node.operands[index]);
    if (terms.empty()) return {};
    const int sign = node.op == Op::neg || (node.op == Op::sub && index == 1) ? -1 : 1;
    for (const Term& term : terms) sum.push_back({term.degree, sign * term.factor, term.coefficient});
  }
  return sum;
}

Foreteller::Polynomial Foreteller::multiplied(NodeId value, Op op, const Attrs& attrs) {
  const Operands operands = survey_[value].operands;
  const auto fills = [&](const Term& term, NodeId operand) {
    return term.coefficient && survey_[*term.coefficient].type == survey_[operand].type;
  };
  const Polynomial left = polynomial_of(operands[0]), right = polynomial_of(operands[1]);
  Polynomial product;
  for (const Term& one : left) {
    for (const Term& other : right) {
      if (op != Op::mul && !(fills(one, operands[0]) && fills(other, operands[1]))) return {};
      std::optional<NodeId> coefficient = one.coefficient ? one.coefficient : other.coefficient;
      if (one.coefficient && other.coefficient) {
        Operands pair{*one.coefficient, *other.coefficient};
        if (op == Op::mul) std::ranges::sort(pair);
        coefficient = survey_.draft(value, op, pair, attrs);
      }
      product.push_back({one.degree + other.degree, one.factor * other.factor, coefficient});
    }
  }
  return product;
}

Foreteller::Polynomial Foreteller::divided(NodeId value) {
  const Operands operands = survey_[value].operands;
  if (survey_.role_of(operands[1]).level > 0) return {};
  Polynomial terms = polynomial_of(operands[0]);
  for (Term& term : terms) {
    if (!term.coefficient) return {};
    term.coefficient = survey_.draft(value, Op::div, {*term.coefficient, operands[1]});
  }
  return terms;
}

/// For an operation that is linear in all its operands together. They must have alike terms.
Foreteller::Polynomial Foreteller::term_by_term(NodeId value, Op op, const Attrs& attrs) {
  const Operands operands = survey_[value].operands;
  Polynomial terms = polynomial_of(operands[0]);
  std::vector<Operands> coefficients(terms.size());
  for (const NodeId operand : operands) {
    const Polynomial own = polynomial_of(operand);
    if (own.size() != terms.size()) return {};
    for (size_t index = 0; index < own.size(); ++index) {
      const auto [degree, factor, coefficient] = own[index];
      if (degree != terms[index].degree || factor != terms[index].factor) return {};
      if (!coefficient || survey_[*coefficient].type != survey_[operand].type) return {};
      coefficients[index].push_back(*coefficient);
    }
  }
  for (size_t index = 0; index < terms.size(); ++index)
    terms[index].coefficient = survey_.draft(value, op, coefficients[index], attrs);
  return terms;
}

Foreteller::Polynomial Foreteller::collected(const Polynomial& terms) {
  Polynomial unlike;
  for (const Term& term : terms) {
    const auto like = std::ranges::find_if(
        unlike, [&](const Term& some) { return some.degree == term.degree && some.coefficient == term.coefficient; });
    like == unlike.end() ? unlike.push_back(term) : void(like->factor += term.factor);
    if (unlike.size() > kMostTerms) return {};
  }
  std::erase_if(unlike, [](const Term& term) { return term.factor == 0; });
  const auto is_small = [](const Term& term) {
    return term.degree <= kHighestDegree && std::abs(term.factor) <= kGreatestFactor;
  };
  return std::ranges::all_of(unlike, is_small) ? unlike : Polynomial();
}

// Evaluating them, by Horner's rule. The terms mostly cancel, so plain arithmetic would lose the last bits.

NodeId Foreteller::evaluate(NodeId total, const Polynomial& sums) {
  const auto make = [&](Op op, Operands operands, Attrs attrs = {}) {
    return survey_.draft(total, op, std::move(operands), std::move(attrs));
  };
  const auto own = std::ranges::find(unknowns_, survey_[total].rank, [&](NodeId id) { return survey_[id].rank; });
  NodeId unknown = widened(total, own != unknowns_.end() ? *own : unknowns_.back());
  if (!survey_[unknown].type.shape.empty()) unknown = make(Op::reshape, {unknown});
  std::optional<Wide> sum;
  for (int degree = kHighestDegree; degree >= 0; --degree) {
    if (sum) sum = times(total, *sum, unknown);
    for (const Term& term : sums) {
      if (term.degree != degree) continue;
      const NodeId coefficient = term.coefficient.value();
      Wide part = is_float(survey_[coefficient].type.dtype)
                      ? Wide{widened(total, coefficient)}
                      : Wide{make(Op::round_sum, {coefficient}, {static_cast<int64_t>(DType::float64)}),
                             make(Op::round_sum, {coefficient}, rounding_rest_attrs())};
      if (term.factor < 0) part = {make(Op::neg, {part.high}), part.low ? make(Op::neg, {*part.low}) : part.low};
      for (int left = std::abs(term.factor); left > 0; --left) sum = sum ? plus(total, *sum, part) : part;
    }
  }
  const NodeId value = sum.value().low ? make(Op::add, {sum->high, *sum->low}) : sum->high;
  const DType dtype = survey_[total].type.dtype;
  return dtype == DType::float64 ? value : make(Op::cast, {value}, {static_cast<int64_t>(dtype)});
}

NodeId Foreteller::widened(NodeId like, NodeId value) {
  if (survey_[value].type.dtype == DType::float64) return value;
  return survey_.draft(like, Op::cast, {value}, {static_cast<int64_t>(DType::float64)});
}

Foreteller::Wide Foreteller::times(NodeId like, const Wide& one, NodeId other) {
  const auto make = [&](Op op, Operands operands) { return survey_.draft(like, op, std::move(operands)); };
  const NodeId high = make(Op::mul, {one.high, other});
  const NodeId lost = make(Op::multiply_add, {one.high, other, make(Op::neg, {high})});
  return {high, one.low ? make(Op::multiply_add, {*one.low, other, lost}) : lost};
}

/// With Knuth's error-free sum of the high parts.
Foreteller::Wide Foreteller::plus(NodeId like, const Wide& one, const Wide& other) {
  const auto make = [&](Op op, NodeId left, NodeId right) { return survey_.draft(like, op, {left, right}); };
  const NodeId high = make(Op::add, one.high, other.high), taken = make(Op::sub, high, one.high);
  const NodeId lost_of_one = make(Op::sub, one.high, make(Op::sub, high, taken));
  NodeId low = make(Op::add, lost_of_one, make(Op::sub, other.high, taken));
  for (const std::optional<NodeId>& part : {one.low, other.low}) low = part ? make(Op::add, low, *part) : low;
  return {high, low};
}

}  // namespace loomsplit::partition::forecast
