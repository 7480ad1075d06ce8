#include "partition/common/earlier_reads.h"

#include <algorithm>

#include "graph/uses.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {

EarlierReads::EarlierReads(const Graph& graph) {
  if (std::ranges::none_of(graph.nodes, is_indexed_update, &Node::op)) return;
  const Uses uses(graph);
  for (const Region& region : graph.regions) {
    absl::flat_hash_map<NodeId, std::vector<NodeId>> readers;
    for (const NodeId id : region.nodes) {
      const auto is_at_home = [&](NodeId array) {
        return !is_ambient(graph[array]) && (is_control(graph[id]) || graph[id].rank == graph[array].rank);
      };
      for (const NodeId value : uses.updates(id)) {
        const NodeId array = uses.array_of(value);
        if (!is_at_home(array)) continue;
        if (const auto earlier = readers.extract(array)) std::ranges::copy(earlier.mapped(), back_inserter(reads_[id]));
      }
      uses.for_each_read(id, [&](NodeId value) {
        const NodeId array = uses.array_of(value);
        if (has_value(graph[array].op) && is_at_home(array)) readers[array].push_back(id);
      });
    }
  }
}

std::span<const NodeId> EarlierReads::of(NodeId node) const {
  const auto reads = reads_.find(node);
  return reads == reads_.end() ? std::span<const NodeId>() : reads->second;
}

}  // namespace loomsplit::partition
