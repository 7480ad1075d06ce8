// The small values that follow from an all-reduce, such as the step length of conjugate gradient. Each of its hubs can
// work those out itself, in place of waiting for a broadcast.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "partition/common/copier.h"
#include "partition/common/stages.h"
#include "partition/traffic/sum_route.h"

namespace loomsplit::partition {

class Followers {
 public:
  Followers(Graph& graph, Editor& editor, const Participants& participants);

  /// Whether it is in a loop, and small.
  bool can_be_copied(NodeId all_reduce) const { return followers_.contains(all_reduce); }
  /// The other workers that read it, or one of its followers.
  RankSet readers_of(NodeId all_reduce) const;

  void add_totals(NodeId all_reduce, SumRoute route, std::vector<NodeId> totals);

  /// Once every all-reduce has its totals: has each reader read the copy at its hub.
  void copy_to_hubs();

 private:
  struct Follower {
    NodeId all_reduce = 0;  ///< One that it follows from.
    RankSet readers;        ///< Of its own followers too.
  };
  struct Routed {
    SumRoute route;
    std::vector<NodeId> totals;
  };

  void consider(NodeId id, const std::vector<Stage>& stages);
  void pass_readers_back(NodeId id);
  void read_nearby(NodeId reader);
  NodeId near(Rank rank, NodeId value);
  NodeId add_copy(NodeId original, Rank hub);

  Graph& graph_;
  Copier copier_;
  std::vector<NodeId> readers_;    ///< In program order: all the nodes that read a follower, or are one.
  std::vector<Bool> is_follower_;  ///< Spares most nodes a lookup.
  absl::flat_hash_map<NodeId, Follower> followers_;  ///< An all-reduce follows itself.
  absl::flat_hash_map<NodeId, Routed> routed_;
  absl::flat_hash_map<std::pair<NodeId, Rank>, NodeId> copies_;
  std::vector<NodeId> unfinished_;  ///< Nodes that may still read an original from afar.
};

}  // namespace loomsplit::partition
