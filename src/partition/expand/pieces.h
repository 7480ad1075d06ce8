#pragma once

#include <span>

#include "graph/attributes.h"
#include "partition/expand/regrids.h"

namespace loomsplit::partition {

/// Gives any box of any of the original values to any worker. Halos, gathers and changes of layout are all just that.
class Pieces {
 public:
  Pieces(Graph& graph, Emitter& emitter, const Target& target)
      : graph_(graph), emitter_(emitter), target_(target), values_(graph.nodes.size()) {}

  void store(NodeId value, Tiles tiles);
  /// From now on, boxes of this view are made from its operands. Returns false for a view of too many views.
  bool see_through(NodeId view);

  /// Whether the node is gone from the graph, so that its readers must fetch it.
  bool is_replaced(NodeId value) const { return values_[value].replaced; }
  /// Whether its elements lie on several workers.
  bool is_spread(NodeId value) const { return values_[value].spread; }
  /// Whether any worker can have any box of it with no message.
  bool is_loadable(NodeId value) const;
  const Tiles& tiles_of(NodeId value) const { return values_[value].tiles; }
  /// Where it lies, or for a view, where its layout would have it. None if that is nowhere in particular.
  std::vector<Cell> cells_of(NodeId value, const Layouts& layouts) const;

  /// The result may be a patchwork of views, which a fused loop reads with no copy.
  NodeId fetch(NodeId value, const Box& box, Rank rank);
  /// For a reader that needs one dense array: what doesn't change in a loop is put together before it.
  NodeId fetch_dense(NodeId value, const Box& box, Rank rank);
  NodeId fetch_whole(NodeId value, Rank rank);
  /// A box with strides, of a value that has tiles. Each owner picks its own elements.
  NodeId pick(NodeId value, const Progressions& axes, Rank rank);

  /// Call it before changing a node that stays in the graph.
  void remember(NodeId value) { originals_.emplace(value, graph_[value]); }
  const Node& original(NodeId value) const;

  const Graph& graph() const { return graph_; }
  const Target& target() const { return target_; }
  void finish() { regrids_.finish(); }
  Emitter& emitter() { return emitter_; }

 private:
  struct Value {
    Tiles tiles;
    uint8_t views = 0;  ///< How many lie between it and stored values, itself included.
    bool replaced = false;
    bool spread = false;
    bool loadable = false;
  };

  bool is_weight(NodeId value) const;
  NodeId make(NodeId value, const Box& box, Rank rank);
  NodeId complete(const Tile& held, NodeId value, const Box& box, Rank rank);
  Tiles slabs_for(NodeId value, const Box& box);
  NodeId assemble(std::span<const Tile> tiles, size_t axis, Progressions axes, Rank rank);
  NodeId cut(const Tile& tile, const Progressions& axes, Rank rank);

  Graph& graph_;
  Emitter& emitter_;
  const Target& target_;
  std::vector<Value> values_;
  Regrids regrids_{graph_, emitter_, target_};
  absl::flat_hash_map<NodeId, Node> originals_;
};

}  // namespace loomsplit::partition
