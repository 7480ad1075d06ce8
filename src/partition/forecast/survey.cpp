#include "partition/forecast/survey.h"

#include <algorithm>

#include "graph/sum_order.h"
#include "partition/common/copier.h"
#include "partition/common/failures.h"
#include "partition/common/structure.h"

namespace loomsplit::partition::forecast {
namespace {

/// A sum along a shorter axis, as over a vector's components, is part of a pass.
constexpr int64_t kFewestTerms = 32;
/// The other parts of the pass recurse along chains of operations.
constexpr uint16_t kLongestChain = 400;

}  // namespace

std::optional<Survey> Survey::of(const Graph& graph, LoopId loop) {
  Survey survey(graph, loop);
  for (const NodeId id : graph.regions[survey.loop().condition].nodes) {
    const Node& node = graph[id];
    survey.roles_[id] = {node.op == Op::param ? Kind::param : Kind::condition, 0, !node.type.shape.empty()};
  }
  bool has_second_sum = false;
  for (const NodeId id : survey.body().nodes) {
    const Node& node = graph[id];
    if (is_control(node) || is_part_of_exchange(node.op)) return std::nullopt;
    // A whole sparse product can be repeated, though no box of one can.
    const bool can_repeat = can_copy(graph, node) || (node.op == Op::spmv && !may_fail(graph, node));
    const Role role = can_repeat ? survey.derive_role(node) : Role{Kind::late};
    if (role.depth > kLongestChain) return std::nullopt;
    has_second_sum |= role.is(Kind::total, 2);
    survey.roles_[id] = role;
  }
  return has_second_sum ? std::optional(std::move(survey)) : std::nullopt;
}

NodeId Survey::next_of(NodeId param) const { return body().results[position_of((*this)[param])]; }

Role Survey::role_of(NodeId id) const {
  const auto found = roles_.find(id);
  return found != roles_.end() ? found->second : Role{.is_array = (*this)[id].type.elements() != 1};
}

bool Survey::shrinks(const Node& node) const {
  if (node.op == Op::partial_sum || node.op == Op::partial_matmul) return true;
  if (!is_reduction(node.op) && node.op != Op::matmul) return false;
  return std::ranges::all_of(node.operands, [&](NodeId operand) {
    return node.type.elements() == 1 || node.type.elements() * kFewestTerms <= (*this)[operand].type.elements();
  });
}

bool Survey::is_sum(NodeId id) const {
  return role_of(id).kind == Kind::total &&
         std::ranges::any_of((*this)[id].operands, [&](NodeId operand) { return role_of(operand).is_array; });
}

Role Survey::derive_role(const Node& node) const {
  Role role{Kind::scalar};
  uint8_t least = UINT8_MAX;
  bool reads_only_totals = true;
  for (const NodeId operand : node.operands) {
    const Role read = role_of(operand);
    if (read.kind == Kind::late) return {Kind::late};
    role.is_array |= read.is_array;
    if (read.kind == Kind::outside) continue;
    role.level = std::max(role.level, read.level);
    role.depth = std::max<uint16_t>(role.depth, read.depth + 1);
    least = std::min(least, read.level);
    reads_only_totals &= read.kind == Kind::total;
  }
  if (role.is_array && shrinks(node)) {
    role = {Kind::total, static_cast<uint8_t>(role.level + 1), false, role.depth};
    return role.level > 2 ? Role{Kind::late} : role;
  }
  role.is_array |= node.op == Op::broadcast || node.op == Op::pad || node.op == Op::iota;
  if (role.is_array) {
    role.kind = Kind::field;
  } else if (reads_only_totals && least == role.level) {
    role.kind = Kind::total;
  }
  return role;
}

NodeId Survey::draft(NodeId like, Op op, Operands operands, Attrs attrs) {
  const Rank rank = (*this)[like].rank;
  const auto [entry, is_new] = drafted_.try_emplace({op, attrs, operands, rank}, first_draft_ + drafts_.size());
  if (!is_new) return entry->second;
  absl::InlinedVector<const Type*, 4> types;
  for (const NodeId operand : operands) types.push_back(&(*this)[operand].type);
  Type type = infer_type(op, types, attrs);
  Node node{
      op, rank, kUnpinned, loop().body, (*this)[like].source, std::move(type), std::move(operands), std::move(attrs)};
  const Role role = derive_role(node);
  roles_[entry->second] = role;
  drafts_.push_back(std::move(node));
  return entry->second;
}

std::optional<std::pair<Op, Attrs>> unrounded_form(const Node& node, const Shape& first, const Shape& last) {
  const bool is_long = node.op == Op::sum ? SumLeaves::of_sum(first, node.attrs).has_value()
                                          : node.op == Op::matmul && leaf_of_product(first, last).has_value();
  if (!is_long || !is_float(node.type.dtype)) return std::nullopt;
  return partial_of(node.op, node.attrs, first, last);
}

}  // namespace loomsplit::partition::forecast
