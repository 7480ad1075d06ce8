#pragma once

#include <vector>

#include "partition/common/editor.h"
#include "partition/traffic/sum_route.h"

namespace loomsplit::partition {

/// The workers that make the terms of a sum, its own among them.
RankSet holders_of_terms(const Graph& graph, const Node& sum);

/// Inserts the operations that take an all-reduce along its route. Returns the total for each rank, which is its hub's.
std::vector<NodeId> add_along_route(Graph& graph, Editor& editor, NodeId all_reduce, const SumRoute& route,
                                    const Target& target);

}  // namespace loomsplit::partition
