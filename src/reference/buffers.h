#pragma once

#include <cstddef>
#include <vector>

#include "graph/graph.h"

namespace loomsplit::reference {

constexpr size_t kAlignment = 64;

/// Where each node's value lies in one allocation.
struct Buffers {
  std::vector<size_t> offsets;
  size_t bytes = 0;
};

/// A buffer is used again once its value is dead, so a long chain over large arrays needs only a few. No result
/// shares a buffer with an operand, and the results of a loop or branch keep theirs from its start.
Buffers plan_buffers(const Graph& graph);

}  // namespace loomsplit::reference
