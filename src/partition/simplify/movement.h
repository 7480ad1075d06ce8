// Plainer ways to say what an operation that moves data does.
#pragma once

#include "graph/attributes.h"

namespace loomsplit::partition {

/// Whether the operation gives its first operand unchanged.
bool is_identity(const Graph& graph, const Node& node);

/// One slice that does what `outer` does to the result of `inner`.
Progressions compose(const Progressions& inner, Progressions outer);

}  // namespace loomsplit::partition
