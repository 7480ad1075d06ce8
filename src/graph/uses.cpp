#include "graph/uses.h"

#include <algorithm>

#include "graph/attributes.h"

namespace loomsplit {
namespace {

void sort_and_merge(std::vector<NodeId>& values) {
  std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
}

}  // namespace

Uses::Uses(const Graph& graph) : graph_(graph) { visit(kRootRegion); }

void Uses::visit(RegionId region) {
  for (const NodeId id : graph_.regions[region].nodes) {
    const Node& node = graph_[id];
    if (node.op == Op::loop)
      summarize(id, {graph_.loops[loop_id_of(node)].condition, graph_.loops[loop_id_of(node)].body});
    if (node.op == Op::branch) summarize(id, graph_.branches[branch_id_of(node)].arms);
  }
}

void Uses::summarize(NodeId control, const std::array<RegionId, 2>& regions) {
  const auto is_outside = [&](NodeId value) { return std::ranges::count(regions, graph_[value].region) == 0; };
  Summary summary;
  const auto read = [&](NodeId value) {
    if (is_outside(value)) summary.captures.push_back(value);
  };
  const auto update = [&](NodeId array) {
    const Node& node = graph_[array];
    if (is_outside(array)) {
      if (graph_[control].op == Op::branch) summary.updates.push_back(array);
    } else if (node.op == Op::param) {
      summary.updates.push_back(graph_[control].operands[position_of(node)]);
    }
  };
  for (const RegionId region : regions) {
    visit(region);
    for (const NodeId id : graph_.regions[region].nodes) {
      for_each_read(id, read);
      for (const NodeId value : updates(id)) update(array_of(value));
      summary.has_effects |= has_effects(id);
    }
    std::ranges::for_each(graph_.regions[region].results, read);
  }
  sort_and_merge(summary.captures);
  sort_and_merge(summary.updates);
  controls_[control] = std::move(summary);
}

std::span<const NodeId> Uses::captures(NodeId node) const {
  if (graph_[node].op != Op::loop && graph_[node].op != Op::branch) return {};
  return controls_.at(node).captures;
}

std::span<const NodeId> Uses::updates(NodeId node) const {
  const Op op = graph_[node].op;
  if (op == Op::loop || op == Op::branch) return controls_.at(node).updates;
  return std::span(graph_[node].operands).first(is_indexed_update(op) ? 1 : 0);
}

bool Uses::has_effects(NodeId node) const {
  const Op op = graph_[node].op;
  if (op == Op::loop || op == Op::branch) return controls_.at(node).has_effects;
  return op == Op::check || op == Op::emit;
}

NodeId Uses::array_of(NodeId value) const {
  while (graph_[value].op == Op::reshape) value = graph_[value].operands[0];
  return value;
}

}  // namespace loomsplit
