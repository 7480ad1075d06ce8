// An array that starts as zeros and gets a row in each iteration, as a Krylov basis does, is mostly zeros.
#pragma once

#include <optional>

#include "graph/graph.h"

namespace loomsplit::partition {

/// Only +0 lies in the rows from `max(least, counter + past_counter)` on, unless the run has failed.
struct FilledRows {
  int64_t least = 0;
  std::optional<NodeId> counter;  ///< A loop's param.
  int64_t past_counter = 0;
};

FilledRows filled_rows_of(const Graph& graph, NodeId array);

}  // namespace loomsplit::partition
