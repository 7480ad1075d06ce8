// A model whose weights are too many for one worker, though any few of them fit. See journal/decoders.md.
#pragma once

#include <vector>

#include "graph/graph.h"
#include "partition/target.h"

namespace loomsplit::partition {

struct LayerHome {
  NodeId product = 0;
  Rank rank = 0;
};

/// For its unplaced products: each worker gets a like share of the weights, in the order of their first uses.
/// It is empty for any other graph.
std::vector<LayerHome> deal_layers(const Graph& graph, const Target& target);

}  // namespace loomsplit::partition
