#pragma once

#include <vector>

#include "partition/lower/tasks.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// Joins each value's slot at its home to those of its readers: straight, or down a tree if they are many.
void add_routes(const Graph& graph, const Participants& participants, const Target& target,
                std::vector<LoweredWorker>& workers);

}  // namespace loomsplit::partition
