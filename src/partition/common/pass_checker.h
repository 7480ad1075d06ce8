#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "graph/graph.h"

namespace loomsplit::partition {

/// Checks a graph that passes rewrite: scopes, types, loads, ranks, and that each loop's params tile its state.
/// Unlike `validate`, it lets nodes be in no region, and params and results stand anywhere in theirs.
///
/// It remembers a hash of each operation that has passed its shape rule, so a check costs little more than a walk.
class PassChecker {
 public:
  PassChecker(const Graph& source, const Graph& graph, size_t workers)
      : source_(source), graph_(graph), workers_(workers) {}

  /// From now on, all work and all params and results need a rank.
  void require_ranks() { placed_ = true; }
  /// Throws an `Error` that says what is wrong.
  void check();

 private:
  using Nodes = std::span<const NodeId>;

  void walk(RegionId region);
  void close(RegionId region);
  uint64_t use(NodeId value) const;
  void check_node(NodeId id, RegionId region);
  void check_kernel(NodeId id, uint64_t type_hash);
  void check_load(NodeId id) const;
  void check_result(NodeId id) const;
  void check_branch(NodeId id);
  void check_loop(NodeId id);
  void check_state(LoopId loop) const;

  const Graph& source_;
  const Graph& graph_;
  size_t workers_;
  bool placed_ = false;
  std::vector<uint64_t> in_scope_;  ///< By node: a hash of its type, or 0 while it can't be seen.
  std::vector<uint64_t> passed_;
};

}  // namespace loomsplit::partition
