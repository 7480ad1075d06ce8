// Plainer ways to say what an operation that moves data does.
#pragma once

#include <optional>

#include "graph/attributes.h"

namespace loomsplit::partition {

/// Whether the operation gives its first operand unchanged.
bool is_identity(const Graph& graph, const Node& node);

/// The slice that has the elements of a `take` or a `dynamic_slice`, if its indices are known and all in range.
std::optional<Progressions> as_slice(const Graph& graph, const Node& node);

/// One slice that does what `outer` does to the result of `inner`.
Progressions compose(const Progressions& inner, Progressions outer);

}  // namespace loomsplit::partition
