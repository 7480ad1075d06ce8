#pragma once

#include "partition/expand/computed_indices.h"

namespace loomsplit::partition {

/// What the operations with indices share.
struct Indexing {
  const Layouts& layouts;
  Patterns& patterns;
  RowLists lists;
  Rounds rounds;
};

/// Emits a piece of the operation for each cell of its layout, and combines the partial results of reduced factors.
Tiles divide_operation(Pieces& pieces, Indexing& indexing, NodeId id, const Layout& layout);

}  // namespace loomsplit::partition
