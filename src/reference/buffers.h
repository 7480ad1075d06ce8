#pragma once

#include <cstddef>
#include <vector>

#include "graph/graph.h"

namespace loomsplit::reference {

constexpr size_t kAlignment = 64;

/// Where each node's value lies in one allocation.
struct Buffers {
  std::vector<size_t> offsets;
  std::vector<NodeId> owners;  ///< The node itself, or if it is computed in place, the first value in its buffer.
  size_t bytes = 0;
};

/// A buffer is used again once its value is dead, so a long chain over large arrays needs only a few. The results
/// of a loop or branch keep theirs from its start. Only an indexed update or a loop's next value takes the buffer of
/// the array that it replaces, and only if nothing reads that afterwards: a copy would make filling an array in a loop
/// quadratic.
Buffers plan_buffers(const Graph& graph);

}  // namespace loomsplit::reference
