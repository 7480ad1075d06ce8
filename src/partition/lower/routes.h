#pragma once

#include <vector>

#include "partition/lower/tasks.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// Whether a loop sends its decisions, and the small values that most workers read, by the bulletin.
bool posts_in(LoopId loop, const Participants& participants, const Target& target);

/// Joins each value's slot at its home to those of its readers: straight or, if they are many, by the bulletin or down
/// a tree.
void add_routes(const Graph& graph, const Participants& participants, const Target& target,
                std::vector<LoweredWorker>& workers);

}  // namespace loomsplit::partition
