#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "graph/graph.h"

namespace loomsplit {

/// What each node does with the values that it sees, a loop or branch counting as a whole.
class Uses {
 public:
  explicit Uses(const Graph& graph);

  /// The values from outside that a loop's or branch's regions read, each once. None for another node.
  std::span<const NodeId> captures(NodeId node) const;
  /// The arrays that it changes by index, at any depth. Each must be copied if anything reads it later.
  std::span<const NodeId> updates(NodeId node) const;
  /// Whether it checks or logs, at any depth.
  bool has_effects(NodeId node) const;

  /// Its operands, then its captures.
  void for_each_read(NodeId node, auto&& visit) const {
    for (const NodeId operand : graph_[node].operands) visit(operand);
    for (const NodeId value : captures(node)) visit(value);
  }

  /// The value that this one is only another shape of, or else itself.
  NodeId array_of(NodeId value) const;

 private:
  struct Summary {
    std::vector<NodeId> captures;
    std::vector<NodeId> updates;
    bool has_effects = false;
  };

  void summarize(NodeId control, const std::array<RegionId, 2>& regions);
  void visit(RegionId region);

  const Graph& graph_;
  absl::flat_hash_map<NodeId, Summary> controls_;
};

}  // namespace loomsplit
