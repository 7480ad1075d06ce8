#pragma once

#include <cstddef>
#include <vector>

#include "graph/graph.h"

namespace loomsplit::reference {

constexpr size_t kAlignment = 64;

/// Where each node's value lies in one allocation.
struct Buffers {
  std::vector<size_t> offsets;
  std::vector<NodeId> owners;  ///< The node itself, or for an update in place, the first value in its buffer.
  size_t bytes = 0;
};

/// A buffer is used again once its value is dead, so a long chain over large arrays needs only a few. The results
/// of a loop or branch keep theirs from its start. Only an indexed update shares a buffer with an operand, and only if
/// nothing reads the old array afterwards: a copy would make filling an array in a loop quadratic.
Buffers plan_buffers(const Graph& graph);

}  // namespace loomsplit::reference
