#pragma once

#include <cstdint>

#include "graph/graph.h"
#include "partition/common/pass_runner.h"
#include "partition/known_inputs.h"
#include "partition/target.h"
#include "plan/plan.h"

namespace loomsplit::partition {

/// The workers that a run gets by default: one for each device, or for a graph with no pins, what its work can use.
uint32_t default_workers(const Graph& graph);

/// Splits a valid, pruned graph. The same arguments give the same plan.
plan::Plan partition(const Graph& source, const Target& target, const KnownInputs& known = {},
                     const PassWatcher& watcher = {});

}  // namespace loomsplit::partition
