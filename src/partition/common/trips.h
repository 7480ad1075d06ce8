#pragma once

#include <optional>

#include "graph/graph.h"

namespace loomsplit::partition {

/// If `test` is `counter < constant`, for a counter of this loop with a constant start and step: exactly how many
/// iterations pass before it is false.
std::optional<int64_t> counted_trips(const Graph& graph, const Loop& loop, NodeId test);

/// The iterations of one instance of a loop: exact if it counts between constants, and otherwise a guess.
double expected_trips(const Graph& graph, const Loop& loop);

}  // namespace loomsplit::partition
