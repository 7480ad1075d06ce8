#include "reference/buffers.h"

#include <absl/container/flat_hash_map.h>

#include <limits>
#include <span>

namespace loomsplit::reference {
namespace {

constexpr NodeId kNever = std::numeric_limits<NodeId>::max();

std::vector<RegionId> regions_of(const Graph& graph, const Node& node) {
  if (node.op == Op::loop) return {graph.loops[node.attrs[0]].condition, graph.loops[node.attrs[0]].body};
  if (node.op == Op::branch) return {graph.branches[node.attrs[0]].arms[0], graph.branches[node.attrs[0]].arms[1]};
  return {};
}

class Planner {
 public:
  explicit Planner(const Graph& graph)
      : graph_(graph), last_user_(graph.nodes.size(), kNever), running_(graph.regions.size()) {}

  Buffers plan() && {
    find_last_users(kRootRegion);
    for (const NamedValue& output : graph_.outputs) last_user_[output.node] = kNever;
    dying_.resize(graph_.nodes.size());
    buffers_.offsets.resize(graph_.nodes.size());
    for (NodeId id = 0; id < graph_.nodes.size(); ++id) {
      if (last_user_[id] != kNever) dying_[last_user_[id]].push_back(id);
      if (graph_[id].op == Op::input || graph_[id].op == Op::constant) allocate(id);
    }
    assign(kRootRegion);
    return std::move(buffers_);
  }

 private:
  /// A use inside a loop or branch counts as a use by the whole of it.
  void use(NodeId value) {
    if (has_value(graph_[value].op) && graph_[value].op != Op::param)
      last_user_[value] = running_[graph_[value].region];
  }

  void find_last_users(RegionId id) {
    const Region& region = graph_.regions[id];
    for (const NodeId node : region.nodes) {
      running_[id] = node;
      if (has_value(graph_[node].op)) last_user_[node] = graph_[node].op == Op::param ? region.owner : node;
      for (const NodeId operand : graph_[node].operands) use(operand);
      for (const RegionId inner : regions_of(graph_, graph_[node])) find_last_users(inner);
    }
    running_[id] = region.owner;
    for (const NodeId result : region.results) use(result);
  }

  size_t padded_bytes(NodeId id) const { return (graph_[id].type.bytes() + kAlignment - 1) / kAlignment * kAlignment; }

  void allocate(NodeId id) {
    std::vector<size_t>& free = free_[padded_bytes(id)];
    if (free.empty()) {
      buffers_.offsets[id] = buffers_.bytes;
      buffers_.bytes += padded_bytes(id);
    } else {
      buffers_.offsets[id] = free.back();
      free.pop_back();
    }
  }

  void assign(RegionId region) {
    const std::span<const NodeId> nodes = graph_.regions[region].nodes;
    for (size_t i = 0; i < nodes.size(); ++i) {
      const Node& node = graph_[nodes[i]];
      if (has_kernel(node.op) || node.op == Op::param) allocate(nodes[i]);
      if (const auto inner = regions_of(graph_, node); !inner.empty()) {
        for (const NodeId result : nodes.subspan(i + 1, graph_.regions[inner.back()].results.size())) allocate(result);
        for (const RegionId id : inner) assign(id);
      }
      for (const NodeId dead : dying_[nodes[i]]) free_[padded_bytes(dead)].push_back(buffers_.offsets[dead]);
    }
  }

  const Graph& graph_;
  std::vector<NodeId> last_user_;
  std::vector<NodeId> running_;                            ///< By region: the node that the walk is at, or inside.
  std::vector<absl::InlinedVector<NodeId, 4>> dying_;      ///< By last user.
  absl::flat_hash_map<size_t, std::vector<size_t>> free_;  ///< Offsets by size.
  Buffers buffers_;
};

}  // namespace

Buffers plan_buffers(const Graph& graph) { return Planner(graph).plan(); }

}  // namespace loomsplit::reference
