#include "partition/layout/views.h"

#include <algorithm>
#include <ranges>

#include "graph/attributes.h"
#include "graph/factors.h"
#include "graph/lean_matmul.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {

bool is_view(const Graph& graph, const Node& node) {
  switch (node.op) {
    case Op::shard:
    case Op::broadcast:
    case Op::concatenate:
    case Op::pad:
    case Op::iota:
      return true;
    case Op::slice:
      return box_of_slice(node).has_value();
    case Op::reshape: {
      // Any other reshape of a box with a halo would copy it, once for each of a stencil's slices.
      const auto long_axes = std::views::filter([](int64_t extent) { return extent != 1; });
      const Node& from = graph[node.operands[0]];
      return array_behind_range(graph, from.op == Op::shard ? graph[from.operands[0]] : from) != nullptr ||
             std::ranges::equal(from.type.shape | long_axes, node.type.shape | long_axes);
    }
    default:
      return false;
  }
}

std::vector<bool> find_weights(const Graph& graph) {
  std::vector<bool> found(graph.nodes.size());
  const auto rule_out = [&](NodeId value) {
    for (; found[value]; value = graph[value].operands[0]) found[value] = false;
  };
  const auto follows_an_input = [&](const Node& node) {
    return found[node.operands[0]] || is_ambient(graph[node.operands[0]]);
  };
  for_each_node(graph, [&](NodeId id) {
    const Node& node = graph[id];
    const bool widens = node.op == Op::cast && LeanProduct::can_widen(graph[node.operands[0]].type.dtype);
    found[id] = (widens || node.op == Op::transpose) && node.rank == kUnplaced && node.type.shape.size() == 2 &&
                node.type.bytes() >= kMediumBytes && follows_an_input(node);
  });
  const std::vector<bool> candidates = found;
  for_each_node(graph, [&](NodeId id) {
    for (size_t k = 0; k < graph[id].operands.size() && !candidates[id]; ++k) {
      if (graph[id].op != Op::matmul || k == 0) rule_out(graph[id].operands[k]);
    }
  });
  for (const Region& region : graph.regions) std::ranges::for_each(region.results, rule_out);
  for (const NamedValue& output : graph.outputs) rule_out(output.node);
  for_each_node(graph, [&](NodeId id) { found[id] = found[id] && follows_an_input(graph[id]); });
  return found;
}

std::optional<NodeId> grid_behind(const Graph& graph, const Node& node) {
  if (node.op != Op::take || node.rank != kUnplaced || node.type.elements() == 0) return std::nullopt;
  const Node& flat = graph[node.operands[0]];
  const bool is_flattened = flat.op == Op::reshape && flat.type.shape.size() == 1 && !is_view(graph, flat);
  if (!is_flattened || flat.rank != kUnplaced || !are_few_in(node.type.elements(), graph[flat.operands[0]].type.shape))
    return std::nullopt;
  return flat.operands[0];
}

}  // namespace loomsplit::partition
