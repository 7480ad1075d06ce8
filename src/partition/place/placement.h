#pragma once

#include <cstdint>

#include "graph/graph.h"

namespace loomsplit::partition {

/// Sets `Node::device` to a rank on every operation, param and result. Pinned devices are folded onto the ranks in
/// order; a carried value lives where its next value is made.
void place(Graph& graph, uint32_t workers);

/// The most workers that `place` would give work to.
size_t wanted_workers(const Graph& graph);

}  // namespace loomsplit::partition
