#include "graph/read_order.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <set>

#include "graph/attributes.h"
#include "graph/uses.h"

namespace loomsplit {
namespace {

bool may_not_end(const Graph& graph, NodeId id) {
  const Node& node = graph[id];
  if (node.op != Op::branch) return node.op == Op::loop || node.op == Op::map;
  return std::ranges::any_of(graph.branches[branch_id_of(node)].arms, [&](RegionId arm) {
    return std::ranges::any_of(graph.regions[arm].nodes, [&](NodeId inner) { return may_not_end(graph, inner); });
  });
}

class Reorderer {
 public:
  Reorderer(const Graph& graph, const Uses& uses, const std::vector<NodeId>& nodes)
      : graph_(graph), uses_(uses), nodes_(nodes), placed_(nodes.size()) {
    for (size_t place = 0; place < nodes.size(); ++place) {
      places_[nodes[place]] = place;
      for (const NodeId value : uses.updates(nodes[place])) arrays_[uses.array_of(value)].last_update = place;
      if (uses.has_effects(nodes[place])) effects_.push_back(place);
    }
    effects_.push_back(nodes.size());
    for (size_t place = 0; place < nodes.size(); ++place) {
      uses.for_each_read(nodes[place], [&](NodeId value) {
        const auto array = arrays_.find(uses.array_of(value));
        if (array != arrays_.end() && place > array->second.last_update) array->second.late_reads.push_back(place);
      });
    }
  }

  std::vector<NodeId> run() && {
    for (size_t place = 0; place < nodes_.size(); ++place) {
      for (const NodeId value : uses_.updates(nodes_[place])) {
        const Array& array = arrays_.at(uses_.array_of(value));
        if (array.last_update != place) continue;
        for (const size_t read : array.late_reads) move_up(read, *std::ranges::lower_bound(effects_, place));
      }
      put(place);
    }
    return std::move(order_);
  }

 private:
  struct Array {
    size_t last_update = 0;
    std::vector<size_t> late_reads;
  };

  /// Puts a node next, after what it needs, unless one of those is an update, may not end, or lies at `barrier` or
  /// beyond.
  void move_up(size_t read, size_t barrier) {
    std::set<size_t> needed;
    for (std::vector<size_t> pending{read}; !pending.empty();) {
      const size_t place = pending.back();
      pending.pop_back();
      if (placed_[place] || !needed.insert(place).second) continue;
      if (place >= barrier || !uses_.updates(nodes_[place]).empty() || may_not_end(graph_, nodes_[place])) return;
      uses_.for_each_read(nodes_[place], [&](NodeId value) {
        if (const auto known = places_.find(value); known != places_.end()) pending.push_back(known->second);
      });
    }
    for (const size_t place : needed) put(place);
  }

  /// A loop or branch takes its results along.
  void put(size_t place) {
    if (placed_[place]) return;
    do {
      placed_[place] = true;
      order_.push_back(nodes_[place]);
    } while (++place < nodes_.size() && graph_[nodes_[place]].op == Op::result);
  }

  const Graph& graph_;
  const Uses& uses_;
  const std::vector<NodeId>& nodes_;
  absl::flat_hash_map<NodeId, size_t> places_;
  absl::flat_hash_map<NodeId, Array> arrays_;
  std::vector<size_t> effects_;
  std::vector<bool> placed_;
  std::vector<NodeId> order_;
};

}  // namespace

bool put_reads_before_updates(Graph& graph) {
  if (std::ranges::none_of(graph.nodes, is_indexed_update, &Node::op)) return false;
  const Uses uses(graph);
  bool moved = false;
  for (Region& region : graph.regions) {
    std::vector<NodeId> order = Reorderer(graph, uses, region.nodes).run();
    moved |= order != region.nodes;
    region.nodes = std::move(order);
  }
  return moved;
}

}  // namespace loomsplit
