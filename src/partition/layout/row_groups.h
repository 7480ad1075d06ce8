#pragma once

#include <optional>

#include "graph/graph.h"

namespace loomsplit::partition {

/// For a vector of computed indices: the least size of groups such that, in every run, each element names a place in
/// its own group. That holds for `top_k(x, beams)[1] // words + beams * arange(batch)[:, None]`, flattened.
std::optional<int64_t> size_of_own_groups(const Graph& graph, NodeId indices);

}  // namespace loomsplit::partition
