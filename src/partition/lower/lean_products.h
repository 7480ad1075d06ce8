#pragma once

#include <map>

#include "graph/graph.h"
#include "partition/common/editor.h"

namespace loomsplit::partition {

/// Makes a `lean_matmul` of a product that can skip a large array's unfilled rows, or a copy that transposes, widens
/// or scales it.
class LeanProducts {
 public:
  explicit LeanProducts(const Graph& graph);
  void choose(Graph& graph, Editor& editor, NodeId id) const;

 private:
  std::map<Rank, int64_t> kept_bytes_;  ///< Of the second operands that are transposed before their products' loops.
};

}  // namespace loomsplit::partition
