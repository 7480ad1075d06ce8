#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "graph/graph.h"

namespace loomsplit::partition::halos {

/// Elementwise operations of one worker and shape, of which only the last is read from outside. A worker that repeats
/// many alike chains does so once, on their inputs laid end to end, so the plan doesn't grow with the depth of a halo.
struct Chain {
  std::vector<NodeId> operations;  ///< In program order.
  std::vector<NodeId> inputs;      ///< Of that shape, or with one element. Small constants are left out.
  uint32_t kind = 0;               ///< Equal for chains that do the same to their inputs.
  double nanoseconds = 0;          ///< As one fused loop.
};

/// Those of the loop's body, by their last operation.
absl::flat_hash_map<NodeId, Chain> find_chains(const Graph& graph, const Loop& loop);

}  // namespace loomsplit::partition::halos
