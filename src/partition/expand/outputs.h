#pragma once

#include "partition/expand/pieces.h"

namespace loomsplit::partition {

/// A large value that lies on several workers becomes a concatenation of runs of its elements, which those workers
/// store themselves: see `OutputParts`. Any other is brought to one.
NodeId divide_output(Pieces& pieces, const Layouts& layouts, NodeId value, const Target& target);

}  // namespace loomsplit::partition
