// The order in which the reference interpreter does things.
#pragma once

#include <cstdint>
#include <vector>

#include "graph/graph.h"

namespace loomsplit::plan {

/// A node's place in the program's text, from 1. A loop or branch comes before what it contains.
using Position = uint32_t;
constexpr Position kLastPosition = UINT32_MAX;

/// A point in a run: the position and the iteration of each loop around it, outermost first, and then a position.
/// Moments compare in the interpreter's order. The empty one is the start.
using Moment = std::vector<int64_t>;

inline Moment end_of_run() { return {kLastPosition}; }

class ProgramOrder {
 public:
  ProgramOrder() = default;
  explicit ProgramOrder(const Graph& graph);

  Position position_of(NodeId node) const { return nodes_.at(node); }
  /// Both throw `ErrorKind::invalid` if the graph has no such loop.
  Moment moment_of(NodeId node, const Path& path) const;
  /// Just before the innermost iteration of `path`.
  Moment start_of(const Path& path) const;
  void serialize(auto& archive) { archive(nodes_, loops_, count_); }

 private:
  void number(const Graph& graph, RegionId region);

  std::vector<Position> nodes_;
  std::vector<Position> loops_;
  Position count_ = 0;
};

}  // namespace loomsplit::plan
