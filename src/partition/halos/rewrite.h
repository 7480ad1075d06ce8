#pragma once

#include "partition/common/editor.h"
#include "partition/halos/copies.h"

namespace loomsplit::partition::halos {

/// Adds the copies to the graph, and has the workers read them. Returns the short loops that it has changed.
std::vector<LoopId> rewrite(Graph& graph, Editor& editor, const Copies& copies);

}  // namespace loomsplit::partition::halos
