// What can be known about values before a run.
#pragma once

#include <optional>

#include "graph/attributes.h"

namespace loomsplit::partition {

/// The value of an operation on small constants, by its own kernel. Nothing if it is too large for a tape to hold, or
/// if the kernel fails: that is left to the run, which may never get there.
std::optional<Bytes> evaluate(const Graph& graph, NodeId operation);

}  // namespace loomsplit::partition
