#include "partition/forecast/lag.h"

#include <algorithm>
#include <ranges>

#include "partition/common/copier.h"
#include "partition/common/structure.h"

namespace loomsplit::partition::forecast {
namespace {

/// Whether the body can tell from scalars that the loop is about to end, and only its passes see its arrays.
bool hides_arrays(const Survey& survey) {
  const Loop& loop = survey.loop();
  const Rank rank = survey[loop.params.front()].rank;
  const auto is_fit = [&](NodeId id) {
    const Node& node = survey[id];
    const Kind kind = survey.role_of(id).kind;
    if (node.rank != rank || (kind == Kind::condition && !can_copy(survey.graph(), node))) return false;
    if (kind == Kind::param) return survey.role_of(survey.next_of(id)).kind != Kind::late;
    return (kind != Kind::condition && kind != Kind::late) || std::ranges::none_of(node.operands, [&](NodeId operand) {
             const Role role = survey.role_of(operand);
             return role.is_array && role.kind != Kind::outside;
           });
  };
  return std::ranges::all_of(survey.graph().regions[loop.condition].nodes, is_fit) &&
         std::ranges::all_of(survey.body().nodes, is_fit);
}

/// Whether the next iteration has all that the value is made from. It notes the scalars.
bool can_catch_up(const Survey& survey, NodeId value, Lag& lag, std::set<NodeId>& seen) {
  const Role role = survey.role_of(value);
  if (role.kind == Kind::outside || lag.current.contains(value) || !seen.insert(value).second) return true;
  if (!role.is_array) return lag.scalars.insert(value).second;
  if (role.kind == Kind::param) return lag.lagging.contains(survey.next_of(value));
  return role.kind == Kind::field && is_elementwise(survey[value].op) &&
         std::ranges::all_of(survey[value].operands,
                             [&](NodeId operand) { return can_catch_up(survey, operand, lag, seen); });
}

}  // namespace

std::optional<Lag> Lag::of(const Survey& survey, const std::set<NodeId>& head, const std::set<NodeId>& from_tail) {
  if (!hides_arrays(survey)) return std::nullopt;
  std::set<NodeId> read;
  for (const NodeId id : survey.body().nodes) read.insert(survey[id].operands.begin(), survey[id].operands.end());
  Lag lag;
  for (const NodeId param : survey.loop().params) {
    const NodeId next = survey.next_of(param);
    const Role role = survey.role_of(next);
    if (role.is_array != survey.role_of(param).is_array) return std::nullopt;
    if (!role.is_array) continue;
    const bool only_accumulates = role.is(Kind::field, 1) && !head.contains(param) && !read.contains(next);
    const bool is_new =
        (only_accumulates || from_tail.contains(next) ? lag.lagging : lag.current).emplace(next, param).second;
    if (!is_new || role.kind != Kind::field || lag.lagging.contains(next) == lag.current.contains(next))
      return std::nullopt;
  }
  std::set<NodeId> seen;
  const auto catches_up = [&](NodeId next) { return can_catch_up(survey, next, lag, seen); };
  if (lag.lagging.empty() || !std::ranges::all_of(lag.lagging | std::views::keys, catches_up)) return std::nullopt;
  return lag;
}

}  // namespace loomsplit::partition::forecast
