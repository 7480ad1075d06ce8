// Why the bits stay: operations are pure, so once is as good as in every iteration. One that can fail is never moved,
// since the loop might not have reached it. A `take` of constant indices in range can't fail.
#pragma once

#include "graph/graph.h"
#include "partition/common/editor.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// State that a body passes on unchanged becomes a captured value, so it is neither sent again nor saved.
void drop_unchanging_state(Graph& graph, Editor& editor);

/// Moves out of each loop what is the same in every iteration, unless it can fail or has more elements than its
/// operands.
void hoist_invariants(Graph& graph, const Target& target);

}  // namespace loomsplit::partition
