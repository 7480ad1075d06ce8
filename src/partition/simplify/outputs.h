// Why the bits stay: a concatenation along the outermost axis is its parts' bytes, end to end.
#pragma once

#include <cstdint>
#include <vector>

#include "graph/graph.h"
#include "plan/plan.h"

namespace loomsplit::partition {

/// Lets workers store their own parts of a large output that is only a concatenation, so that none must hold it all.
/// The other passes see each part as an output of its own, under the whole's name. They may join neighbouring parts.
void split_outputs(Graph& graph, uint64_t most_gathered_bytes);

class OutputParts {
 public:
  /// Only an output's bytes are stored, so its shape needs no layout. This comes before `split_outputs`.
  void skip_reshapes(Graph& graph);

  /// Gives the plan the original outputs again, with each part as a range of one.
  void rejoin(plan::Plan& plan) const;

 private:
  std::vector<NamedValue> originals_;
};

}  // namespace loomsplit::partition
