#include "partition/forecast/equals.h"

#include <algorithm>

#include "graph/attributes.h"

namespace loomsplit::partition::forecast {

uint32_t Equals::number_of(NodeId id) {
  if (const auto known = numbers_.find(id); known != numbers_.end()) return known->second;
  const uint32_t number = find_number(id);
  return numbers_[id] = number;
}

uint32_t Equals::find_number(NodeId id) {
  const Node& node = survey_[id];
  const Role role = survey_.role_of(id);
  // A mirror of a scalar is always right, as the loop has no branch to refresh it.
  if (role.kind == Kind::param && !role.is_array && part_of(node).rows == 1)
    return number_of_form(Op::param, {part_of(node).position}, {});
  const bool is_small = role.kind == Kind::scalar || (role.kind == Kind::total && !survey_.is_sum(id));
  if (!is_small) return number_of_form(Op::input, {id}, {});
  Numbers operands;
  for (const NodeId operand : node.operands) operands.push_back(number_of(operand));
  const Op op = node.op == Op::all_reduce ? combiner_of(node) : node.op;
  if (op == Op::merge_sums) return number_of_merged(operands);
  if (op == Op::add_n) return number_of_pairs(std::move(operands));
  if (op == Op::reshape && node.type == survey_[node.operands[0]].type) return operands[0];
  return number_of_form(node.op, node.attrs, std::move(operands));
}

/// Accumulators ignore order and grouping.
uint32_t Equals::number_of_merged(const Numbers& parts) {
  if (parts.size() == 1) return parts[0];
  Numbers pieces;
  for (const uint32_t part : parts) {
    const auto inner = merged_.find(part);
    inner == merged_.end() ? pieces.push_back(part)
                           : void(std::ranges::copy(inner->second, std::back_inserter(pieces)));
  }
  std::ranges::sort(pieces);
  const uint32_t number = number_of_form(Op::merge_sums, {}, pieces);
  merged_.try_emplace(number, std::move(pieces));
  return number;
}

uint32_t Equals::number_of_pairs(Numbers terms) {
  for (size_t count = terms.size(); count > 1; count = (count + 1) / 2) {
    for (size_t at = 0; at < count; at += 2)
      terms[at / 2] = at + 1 < count ? number_of_form(Op::add, {}, {terms[at], terms[at + 1]}) : terms[at];
  }
  return terms[0];
}

uint32_t Equals::number_of_form(Op op, Attrs attrs, Numbers operands) {
  return forms_.try_emplace({op, std::move(attrs), std::move(operands)}, forms_.size()).first->second;
}

}  // namespace loomsplit::partition::forecast
