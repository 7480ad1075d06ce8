#include "reference/buffers.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <limits>
#include <numeric>
#include <span>

#include "kernels/kernel.h"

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
      : graph_(graph),
        last_user_(graph.nodes.size(), kNever),
        last_in_body_(last_user_),
        running_(graph.regions.size(), kNever) {}

  Buffers plan() && {
    find_last_users(kRootRegion);
    for (const NamedValue& output : graph_.outputs) last_user_[output.node] = kNever;
    find_updates_in_place();
    for (const Loop& loop : graph_.loops) find_successors(loop);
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
    const Node& node = graph_[value];
    if (node.op == Op::param) {
      last_in_body_[value] = running_[graph_.loops[node.attrs[0]].body];
    } else if (has_value(node.op)) {
      last_user_[value] = running_[node.region];
    }
  }

  bool may_update_in_place(NodeId id) const {
    const Node& node = graph_[id];
    if (node.op != Op::dynamic_update_slice && !is_scatter(node.op)) return false;
    const NodeId old = node.operands[0];
    const Op source = graph_[old].op;
    if (source == Op::input || source == Op::constant || std::ranges::count(node.operands, old) > 1) return false;
    return (source == Op::param ? last_in_body_[old] : last_user_[old]) == id;
  }

  void find_updates_in_place() {
    std::vector<NodeId>& owners = buffers_.owners;
    owners.resize(graph_.nodes.size());
    std::iota(owners.begin(), owners.end(), 0);
    std::vector<NodeId> updates;
    for (const Region& region : graph_.regions) {
      std::ranges::copy_if(region.nodes, std::back_inserter(updates),
                           [&](NodeId id) { return may_update_in_place(id); });
    }
    for (const NodeId id : updates) {
      const NodeId old = graph_[id].operands[0];
      owners[id] = owners[old];
      // One value frees the buffer: the param at its loop's end, or else the last update.
      last_user_[graph_[owners[id]].op == Op::param ? id : old] = kNever;
    }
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

  /// A param's next value can be computed in the param's own buffer if nothing later in the body reads the param.
  void find_successors(const Loop& loop) {
    const Region& body = graph_.regions[loop.body];
    absl::flat_hash_map<NodeId, int64_t> place{{kNever, -1}, {loop.node, std::ssize(body.nodes)}};
    for (int64_t i = 0; i < std::ssize(body.nodes); ++i) place[body.nodes[i]] = i;
    for (size_t i = 0; i < loop.params.size(); ++i) {
      const NodeId param = loop.params[i], next = body.results[i], reader = last_in_body_[param];
      if (graph_[next].region != loop.body || !has_kernel(graph_[next].op)) continue;
      const bool is_updated = reader != kNever && buffers_.owners[reader] == param && may_update_in_place(reader);
      if (is_updated || buffers_.owners[next] != next) continue;
      if (reader == next ? !may_overwrite(next, param) : place.at(reader) > place.at(next)) continue;
      buffers_.owners[next] = param;
      last_user_[next] = kNever;
    }
  }

  bool may_overwrite(NodeId id, NodeId value) const {
    const kernels::Signature signature = kernels::signature_of(graph_, id);
    for (size_t k = 0; k < signature.operands.size(); ++k) {
      if (graph_[id].operands[k] == value && !kernels::may_overwrite(signature, k)) return false;
    }
    return true;
  }

  size_t padded_bytes(NodeId id) const { return (graph_[id].type.bytes() + kAlignment - 1) / kAlignment * kAlignment; }

  void allocate(NodeId id) {
    std::vector<size_t>& free = free_[padded_bytes(id)];
    if (buffers_.owners[id] != id) {
      buffers_.offsets[id] = buffers_.offsets[buffers_.owners[id]];
    } else if (free.empty()) {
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
  std::vector<NodeId> last_in_body_;                       ///< By param: its last user in the loop's body.
  std::vector<NodeId> running_;                            ///< By region: the node that the walk is at, or inside.
  std::vector<absl::InlinedVector<NodeId, 4>> dying_;      ///< By last user.
  absl::flat_hash_map<size_t, std::vector<size_t>> free_;  ///< Offsets by size.
  Buffers buffers_;
};

}  // namespace

Buffers plan_buffers(const Graph& graph) { return Planner(graph).plan(); }

}  // namespace loomsplit::reference
