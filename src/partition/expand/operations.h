#pragma once

#include "partition/expand/known_indices.h"

namespace loomsplit::partition {

/// Emits a piece of the operation for each cell of its layout, and combines the partial results of reduced factors.
Tiles divide_operation(Pieces& pieces, KnownIndices& known, NodeId id, const Layout& layout);

}  // namespace loomsplit::partition
