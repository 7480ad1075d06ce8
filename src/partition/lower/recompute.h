// Why the bits stay: it copies only operations that can't fail, and gives the copies the same operands.
#pragma once

#include "partition/lower/blocks.h"

namespace loomsplit::partition {

/// Where a large value is stored only for one later block, that block computes it again if this moves fewer bytes.
/// Storing moves three times the value's: a line is fetched before it is written, and fetched again to be read.
void recompute_large_values(Graph& graph, Blocks& blocks, const Target& target);

}  // namespace loomsplit::partition
