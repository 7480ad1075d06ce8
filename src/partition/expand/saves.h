#pragma once

#include "partition/expand/pieces.h"

namespace loomsplit::partition {

/// Has each worker save its own box of a value that lies on several. Returns false, and does nothing, for any other.
bool divide_save(Pieces& pieces, const Layouts& layouts, NodeId save, const Target& target);

}  // namespace loomsplit::partition
