#include "partition/common/structure.h"

namespace loomsplit::partition {

std::array<RegionId, 2> regions_of(const Graph& graph, NodeId control) {
  if (graph[control].op == Op::branch) return branch_at(graph, control).arms;
  const Loop& loop = loop_at(graph, control);
  return {loop.condition, loop.body};
}

absl::InlinedVector<NodeId, 2> sources_of(const Graph& graph, NodeId node) {
  const size_t position = position_of(graph[node]);
  if (graph[node].op == Op::param) {
    const Loop& loop = loop_at(graph, node);
    return {graph.regions[loop.body].results[position], graph[loop.node].operands[position]};
  }
  const NodeId owner = graph[node].operands[0];
  if (graph[owner].op == Op::loop) return {loop_at(graph, owner).params[position]};
  const auto [if_false, if_true] = branch_at(graph, owner).arms;
  return {graph.regions[if_true].results[position], graph.regions[if_false].results[position]};
}

plan::FrameId frame_of_region(const Graph& graph, RegionId region) {
  while (region != kRootRegion) {
    const Node& owner = graph[graph.regions[region].owner];
    if (owner.op == Op::loop) return plan::frame_of(loop_id_of(owner));
    region = owner.region;
  }
  return plan::kRootFrame;
}

plan::FrameId users_frame_of(const Graph& graph, RegionId region) {
  const plan::FrameId frame = frame_of_region(graph, region);
  if (frame == plan::kRootFrame || !graph.loops[plan::loop_of(frame)].is_group) return frame;
  return users_frame_of(graph, graph[graph.loops[plan::loop_of(frame)].node].region);
}

uint32_t loop_depth(const Graph& graph, RegionId region) {
  const plan::FrameId frame = users_frame_of(graph, region);
  return frame == plan::kRootFrame ? 0 : 1 + loop_depth(graph, graph[graph.loops[plan::loop_of(frame)].node].region);
}

std::optional<uint64_t> contiguous_offset(const Type& whole, const Node& slice) {
  int64_t offset = 0;
  bool spans_rows = false;  // Once an axis gives several rows, the later axes must be whole.
  for (size_t axis = 0; axis < whole.shape.size(); ++axis) {
    const auto [start, step, count] = slice_along(slice, axis);
    if (count == 0) return 0;
    if ((count > 1 && step != 1) || (spans_rows && count != whole.shape[axis])) return std::nullopt;
    spans_rows |= count > 1;
    offset = offset * whole.shape[axis] + start;
  }
  return offset * size_of(whole.dtype);
}

absl::InlinedVector<NodeId*, 2> reads_of(Graph& graph, NodeId id) {
  Node& node = graph[id];
  absl::InlinedVector<NodeId*, 2> reads;
  if (is_work(node)) {
    for (NodeId& operand : node.operands) reads.push_back(&operand);
  } else if (node.op == Op::param) {
    const Loop& loop = loop_at(graph, id);
    reads = {&graph.regions[loop.body].results[position_of(node)], &graph[loop.node].operands[position_of(node)]};
  } else if (node.op == Op::result && graph[node.operands[0]].op == Op::branch) {
    for (const RegionId arm : regions_of(graph, node.operands[0]))
      reads.push_back(&graph.regions[arm].results[position_of(node)]);
  }
  return reads;
}

const Node* array_behind_range(const Graph& graph, const Node& node) {
  if (node.op != Op::reshape && node.op != Op::slice) return is_ambient(node) ? &node : nullptr;
  const Node& whole = graph[node.operands[0]];
  return node.op == Op::reshape || contiguous_offset(whole.type, node) ? array_behind_range(graph, whole) : nullptr;
}

}  // namespace loomsplit::partition
