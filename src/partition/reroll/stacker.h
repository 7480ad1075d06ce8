// Gives a reader values as one stacked array, or one row of a stack by itself.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "partition/lower/blocks.h"
#include "partition/reroll/batches.h"

namespace loomsplit::partition {

/// Where values are wanted. Each block gets views of its own, which it then reads through and never stores.
struct Consumer {
  RegionId region = kRootRegion;
  Rank rank = 0;
  uint32_t source = 0;
  BlockKey block;
};

/// It appends the nodes that it makes to their regions' lists.
class Stacker {
 public:
  Stacker(Graph& graph, const Batches& batches) : graph_(graph), batches_(batches), stacks_(batches.size()) {}

  NodeId add(const Consumer& reader, Op op, Operands operands, Attrs attrs);
  NodeId reshape(const Consumer& reader, NodeId value, const Shape& shape);

  /// Names the node that stands for a batch, or for the results of a batch of params.
  void set_stack(const Row& row, NodeId stack) { stacks_[row.batch][row.is_final ? 1 : 0] = stack; }

  NodeId single(const Consumer& reader, NodeId value);
  NodeId stack(const Consumer& reader, const BatchRun& run);
  NodeId stack(const Consumer& reader, std::span<const NodeId> values);

 private:
  NodeId rows(const Consumer& reader, const Row& first, int64_t count);
  NodeId load(NodeId first, int64_t count);

  Graph& graph_;
  const Batches& batches_;
  std::vector<std::array<NodeId, 2>> stacks_;
  absl::flat_hash_map<std::tuple<Op, Operands, Attrs, RegionId, Rank, uint32_t, uint32_t, bool, bool>, NodeId> views_;
  absl::flat_hash_map<std::pair<NodeId, int64_t>, NodeId> loads_;
};

}  // namespace loomsplit::partition
