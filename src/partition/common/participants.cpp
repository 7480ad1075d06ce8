#include "partition/common/participants.h"

#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

using plan::Rank;

/// The condition's last operation leads. A predicate from outside the loop has no such operation.
Rank choose_leader(const Graph& graph, const Loop& loop, const RankSet& members) {
  const Node& predicate = graph[predicate_of(graph, loop)];
  if (predicate.region != loop.condition && members.any()) return ranks_in(members).front();
  return is_ambient(predicate) ? 0 : predicate.rank;
}

void find_members(const Graph& graph, Participants& result) {
  std::vector<RankSet> in_region(graph.regions.size());
  for_each_node(graph, [&](NodeId id) {
    const Node& node = graph[id];
    if (is_ambient(node)) return;
    if (!is_control(node)) {
      in_region[node.region].set(node.rank);
      if (node.op == Op::result && graph[node.operands[0]].op == Op::branch) {
        result.of_branch[branch_id_of(graph[node.operands[0]])].set(node.rank);
      }
      return;
    }
    const auto [first, second] = regions_of(graph, id);
    RankSet& members = node.op == Op::loop ? result.of_loop[loop_id_of(node)] : result.of_branch[branch_id_of(node)];
    members = in_region[first] | in_region[second];
    if (node.op == Op::loop) {
      result.leaders[loop_id_of(node)] = choose_leader(graph, loop_at(graph, id), members);
      members.set(result.leaders[loop_id_of(node)]);
    }
    in_region[node.region] |= members;
  });
}

void find_readers(const Graph& graph, Participants& result) {
  const auto read = [&](int32_t rank, NodeId value) {
    if (!is_ambient(graph[value]) && graph[value].rank != rank) result.remote_readers[value].set(rank);
  };
  for_each_node(graph, [&](NodeId id) {
    const Node& node = graph[id];
    if (is_work(node)) {
      for (const NodeId operand : node.operands) read(node.rank, operand);
    } else if (node.op == Op::param || node.op == Op::result) {
      for (const NodeId source : sources_of(graph, id)) read(node.rank, source);
    } else if (node.op == Op::loop) {
      read(result.leaders[loop_id_of(node)], predicate_of(graph, loop_at(graph, id)));
    } else if (node.op == Op::branch) {
      for (const Rank rank : ranks_in(result.of(node))) read(rank, node.operands[0]);
    }
  });
}

}  // namespace

Participants find_participants(const Graph& graph) {
  Participants result{.of_loop = std::vector<RankSet>(graph.loops.size()),
                      .of_branch = std::vector<RankSet>(graph.branches.size()),
                      .leaders = std::vector<Rank>(graph.loops.size())};
  find_members(graph, result);
  find_readers(graph, result);
  return result;
}

}  // namespace loomsplit::partition
