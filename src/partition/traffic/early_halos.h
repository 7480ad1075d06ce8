// Why the bits stay: it copies boxes as `deepen_halos` does. A halo of carried state becomes a mirror, whose next value
// is a copy of that box of the original's next value.
#pragma once

#include "graph/graph.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// Where another worker reads a small box of a long pass, works that box out by itself, from boxes of the pass's
/// operands. It can then travel while the pass runs.
void compute_halos_first(Graph& graph, const Target& target);

}  // namespace loomsplit::partition
