#include "partition/traffic/all_reduces.h"

#include <map>

#include "partition/common/structure.h"
#include "partition/traffic/followers.h"
#include "partition/traffic/partial_sums.h"

namespace loomsplit::partition {

void route_all_reduces(Graph& graph, const Target& target) {
  std::vector<NodeId> sums;
  for_each_node(graph, [&](NodeId id) {
    if (graph[id].op == Op::all_reduce) sums.push_back(id);
  });
  if (sums.empty()) return;
  Editor editor(graph);
  const Participants participants = find_participants(graph);
  std::map<plan::FrameId, BulkLinks> bulk = BulkLinks::find(graph, participants, target);
  Followers followers(graph, editor, participants);
  // The sums of one loop take alike routes, whoever reads each, so that those which are ready together share packets.
  const auto frame_of = [&](NodeId sum) { return frame_of_region(graph, graph[sum].region); };
  std::map<plan::FrameId, RankSet> readers_in;
  std::map<plan::FrameId, size_t> sums_in;
  for (const NodeId sum : sums) {
    readers_in[frame_of(sum)] |= followers.readers_of(sum);
    ++sums_in[frame_of(sum)];
  }
  for (const NodeId sum : sums) {
    const RankSet readers = followers.can_be_copied(sum) ? readers_in[frame_of(sum)] : RankSet();
    const Node& node = graph[sum];
    SumRoute route = choose_sum_route(target, node.rank, holders_of_terms(graph, node), readers, node.type.bytes(),
                                      sums_in[frame_of(sum)], bulk[frame_of(sum)]);
    std::vector<NodeId> totals = add_along_route(graph, editor, sum, route, target);
    editor.replace(sum, totals[graph[sum].rank]);
    followers.add_totals(sum, std::move(route), std::move(totals));
  }
  followers.copy_to_hubs();
  editor.finish();
}

}  // namespace loomsplit::partition
