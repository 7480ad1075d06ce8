#pragma once

#include <cstdint>

#include "graph/graph.h"

namespace loomsplit::partition {

/// Sets `Node::device` to a rank on every operation, param and result. Pinned devices are folded onto the ranks in
/// order; a carried value lives where its next value is made.
void place(Graph& graph, uint32_t workers);

}  // namespace loomsplit::partition
