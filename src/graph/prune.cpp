#include "graph/prune.h"

#include <span>

#include "graph/attributes.h"
#include "graph/fetch_ahead.h"
#include "graph/read_order.h"

namespace loomsplit {
namespace {

/// Finds the live nodes. A loop's param and its result at one position live or die together.
class Liveness {
 public:
  explicit Liveness(const Graph& graph) : graph_(graph), live_(graph.nodes.size()), place_(graph.nodes.size()) {
    for (const Region& region : graph.regions) {
      for (uint32_t i = 0; i < region.nodes.size(); ++i) place_[region.nodes[i]] = i;
    }
  }

  std::vector<bool> find() && {
    for (const NamedValue& output : graph_.outputs) mark(output.node);
    // Most needs lie earlier, so one sweep from the end finds them in the order of memory.
    for (swept_ = graph_.nodes.size(); swept_ > 0;) {
      const Node& node = graph_[--swept_];
      fetch_ahead(graph_, swept_ - kNodesAhead);
      if (node.op == Op::input || node.op == Op::check || node.op == Op::emit) live_[swept_] = true;
      if (live_[swept_]) mark_needs_of(node);
      while (!pending_.empty()) {
        const NodeId id = pending_.back();
        pending_.pop_back();
        mark_needs_of(graph_[id]);
      }
    }
    return {live_.begin(), live_.end()};
  }

 private:
  void mark(NodeId id) {
    if (id >= swept_ && !live_[id]) pending_.push_back(id);
    live_[id] = true;
  }

  void mark_needs_of(const Node& node) {
    if (node.region != kRootRegion) mark(graph_.regions[node.region].owner);
    if (node.op == Op::loop) return mark(graph_.regions[graph_.loops[loop_id_of(node)].condition].results[0]);
    for (const NodeId operand : node.operands) mark(operand);
    if (node.op == Op::param) mark_carried(graph_.loops[loop_id_of(node)], position_of(node));
    if (node.op != Op::result) return;
    const Node& owner = graph_[node.operands[0]];
    if (owner.op == Op::loop) return mark(graph_.loops[loop_id_of(owner)].params[position_of(node)]);
    for (const RegionId arm : graph_.branches[branch_id_of(owner)].arms)
      mark(graph_.regions[arm].results[position_of(node)]);
  }

  void mark_carried(const Loop& loop, size_t position) {
    const Node& owner = graph_[loop.node];
    mark(owner.operands[position]);
    mark(graph_.regions[loop.body].results[position]);
    mark(graph_.regions[owner.region].nodes[place_[loop.node] + 1 + position]);
  }

  const Graph& graph_;
  std::vector<Bool> live_;
  std::vector<uint32_t> place_;  ///< In the node's region.
  NodeId swept_ = UINT32_MAX;    ///< The first node that the sweep has reached.
  std::vector<NodeId> pending_;  ///< Found live behind it.
};

/// Copies the live nodes in program order. Each node, loop and branch is copied whole and then renumbered in place, so
/// that nothing is lost which this class doesn't know of.
class Copier {
 public:
  Copier(const Graph& from, std::vector<bool> live) : from_(from), live_(std::move(live)), ids_(from.nodes.size()) {}

  Graph copy() && {
    to_.nodes.reserve(std::ranges::count(live_, true));
    // This names every member, so that a new one can't be forgotten.
    const auto& [nodes, regions, loops, branches, inputs, outputs, constants, strings, matrices] = from_;
    copy_nodes(regions[kRootRegion].nodes, kRootRegion);
    to_.inputs = renumbered(inputs);
    to_.outputs = renumbered(outputs);
    to_.strings = strings;
    to_.matrices = matrices;
    return std::move(to_);
  }

 private:
  using Nodes = std::span<const NodeId>;

  std::vector<NamedValue> renumbered(std::vector<NamedValue> values) const {
    for (NamedValue& value : values) value.node = ids_[value.node];
    return values;
  }

  void copy_nodes(Nodes nodes, RegionId region) {
    int64_t position = 0;  // Of the next result.
    for (size_t i = 0; i < nodes.size(); ++i) {
      if (!live_[nodes[i]]) continue;
      const NodeId id = copy_node(nodes[i], region);
      const Node& old = from_[nodes[i]];
      if (old.op == Op::result) {
        to_[id].attrs[0] = position++;
        continue;
      }
      position = 0;
      if (old.op == Op::loop) copy_loop(from_.loops[loop_id_of(old)], id);
      if (old.op == Op::branch) copy_branch(from_.branches[branch_id_of(old)], id, nodes.subspan(i + 1));
      if (old.op == Op::constant) {
        to_[id].attrs[0] = std::ssize(to_.constants);
        to_.constants.push_back(from_.constants[array_of(old)]);
      }
    }
  }

  NodeId copy_node(NodeId old, RegionId region) {
    fetch_ahead(from_, old + kNodesAhead);
    ids_[old] = to_.nodes.size();
    Node& node = to_.nodes.emplace_back(from_[old]);
    node.region = region;
    for (NodeId& operand : node.operands) operand = ids_[operand];
    to_.regions[region].nodes.push_back(ids_[old]);
    return ids_[old];
  }

  RegionId add_region(NodeId owner) {
    to_.regions.push_back({.owner = owner});
    return to_.regions.size() - 1;
  }

  /// The new names of those `values` whose counterparts are live.
  std::vector<NodeId> kept(Nodes values, Nodes counterparts) const {
    std::vector<NodeId> ids;
    for (size_t i = 0; i < values.size(); ++i) {
      if (live_[counterparts[i]]) ids.push_back(ids_[values[i]]);
    }
    return ids;
  }

  void copy_loop(const Loop& old, NodeId id) {
    const auto index = std::ssize(to_.loops);
    const RegionId condition = add_region(id), body = add_region(id);
    const std::vector<NodeId> initial = kept(from_[old.node].operands, old.params);
    to_[id].operands.assign(initial.begin(), initial.end());
    to_[id].attrs[0] = index;
    for (int64_t position = 0; const NodeId param : old.params) {
      if (!live_[param]) continue;
      Attrs& attrs = to_[copy_node(param, condition)].attrs;
      attrs[0] = index;
      attrs[1] = position++;
    }
    Loop& loop = to_.loops.emplace_back(old);
    loop.node = id;
    loop.params = kept(old.params, old.params);
    loop.condition = condition;
    loop.body = body;

    copy_nodes(Nodes(from_.regions[old.condition].nodes).subspan(old.params.size()), condition);
    to_.regions[condition].results = {ids_[from_.regions[old.condition].results[0]]};
    copy_nodes(from_.regions[old.body].nodes, body);
    to_.regions[body].results = kept(from_.regions[old.body].results, old.params);
  }

  void copy_branch(const Branch& old, NodeId id, Nodes results) {
    Branch branch = old;
    branch.node = id;
    branch.arms = {add_region(id), add_region(id)};
    to_[id].attrs[0] = std::ssize(to_.branches);
    to_.branches.push_back(branch);
    for (size_t side = 0; side < 2; ++side) {
      const Region& arm = from_.regions[old.arms[side]];
      copy_nodes(arm.nodes, branch.arms[side]);
      to_.regions[branch.arms[side]].results = kept(arm.results, results);
    }
  }

  const Graph& from_;
  std::vector<bool> live_;
  std::vector<NodeId> ids_;  ///< New by old.
  Graph to_;
};

}  // namespace

std::vector<bool> find_live_nodes(const Graph& graph) { return Liveness(graph).find(); }

Graph prune(const Graph& graph) {
  Graph live = Copier(graph, find_live_nodes(graph)).copy();
  if (put_reads_before_updates(live)) return compact(live);
  return live;
}

Graph compact(const Graph& graph) { return Copier(graph, std::vector<bool>(graph.nodes.size(), true)).copy(); }

}  // namespace loomsplit
