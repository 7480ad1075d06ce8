// Makes a box of a value on a worker, with the bits that the original has there. Every pass that repeats work goes
// through this, and only decides what to repeat, and where.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>

#include "partition/common/editor.h"
#include "partition/common/recipe.h"

namespace loomsplit::partition {

/// Whether a box of the operation may be worked out again elsewhere.
bool can_copy(const Graph& graph, const Node& node);

/// The least box around `box` that a copy of the operation can make by itself.
Box copyable_box(const Graph& graph, const Node& node, Box box);

/// How a copy makes such a box.
Recipe recipe_for(const Graph& graph, const Node& node, const Box& box);

/// The operations that a box of a value is made from, each after its operands, with the least box that serves all its
/// readers among them.
struct Derivation {
  /// It goes back through the operations for which `is_repeated` holds, as it must for the value. There is none if
  /// those are more than `most`.
  static std::optional<Derivation> of(const Graph& graph, NodeId value, const Box& box,
                                      absl::FunctionRef<bool(NodeId)> is_repeated, size_t most);

  NodeId value() const { return boxes.back().first; }
  bool repeats(NodeId id) const { return std::ranges::count(boxes, id, &std::pair<NodeId, Box>::first) > 0; }

  std::vector<std::pair<NodeId, Box>> boxes;
  Box wanted;
};

/// All that add nodes invalidate references to them.
class Copier {
 public:
  /// Where new nodes go: before a node, or else at the end of a region.
  struct Place {
    Rank rank = 0;
    RegionId region = kRootRegion;
    std::optional<NodeId> before;
    uint32_t source = 0;  ///< The user's line for those that copy nothing.
  };

  Copier(Graph& graph, Editor& editor) : graph_(graph), editor_(editor) {}

  Place before(NodeId anchor, Rank rank) const { return {rank, graph_[anchor].region, anchor, graph_[anchor].source}; }

  NodeId add(const Place& place, Op op, Operands operands, Attrs attrs);
  NodeId constant(DType dtype, int64_t value);

  /// A box of one operation. `fetch(operand, box)` gives what that reads.
  NodeId repeat(const Place& place, NodeId operation, const Box& box,
                absl::FunctionRef<NodeId(NodeId, const Box&)> fetch);
  /// All of one operation, from other operands that are equal to its own.
  NodeId repeat(const Place& place, NodeId operation, Operands operands);

  /// Makes the boxes, and gives the last. What else they read is sliced.
  NodeId make(const Place& place, const Derivation& derivation);

  /// One more param of the same loop, which holds a box of the original and is never saved. It starts as `initial`,
  /// and stays so until `carry` gives it a next value.
  NodeId mirror(NodeId param, const Box& box, Rank rank, NodeId initial);
  /// The same for a value that is no part of the user's state, on its initial value's worker. A restart makes it zeros.
  NodeId unsaved_param(LoopId loop, NodeId initial);
  void carry(NodeId param, NodeId next);

 private:
  NodeId insert(const Place& place, Node node);
  NodeId add_param(Node param, LoopId id, const StatePart& part, NodeId initial);

  Graph& graph_;
  Editor& editor_;
  absl::flat_hash_map<std::pair<DType, int64_t>, NodeId> constants_;
};

}  // namespace loomsplit::partition
