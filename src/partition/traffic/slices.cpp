#include "partition/traffic/slices.h"

#include <absl/container/flat_hash_map.h>

#include "partition/common/structure.h"

namespace loomsplit::partition {

void slice_at_producers(Graph& graph) {
  const auto crosses = [&](const Node& reader, const Node& value) {
    return !is_ambient(value) && value.rank != reader.rank;
  };
  const auto can_move = [&](const Node& reader, const Node& value) {
    return reader.op == Op::slice && frame_of_region(graph, reader.region) == frame_of_region(graph, value.region);
  };
  absl::flat_hash_map<std::pair<NodeId, Rank>, int64_t> bytes_read;
  std::vector<NodeId> slices;
  for_each_node(graph, [&](NodeId id) {
    const Node& reader = graph[id];
    if (!is_work(reader)) return;
    for (const NodeId operand : reader.operands) {
      const Node& value = graph[operand];
      if (!crosses(reader, value)) continue;
      if (can_move(reader, value)) slices.push_back(id);
      bytes_read[{operand, reader.rank}] += (can_move(reader, value) ? reader : value).type.bytes();
    }
  });
  for (const NodeId id : slices) {
    Node& slice = graph[id];
    const Node& value = graph[slice.operands[0]];
    if (bytes_read[{slice.operands[0], slice.rank}] < value.type.bytes()) slice.rank = value.rank;
  }
}

}  // namespace loomsplit::partition
