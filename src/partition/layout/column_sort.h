// A sort along an axis that has to be divided, as sorts of each worker's own block: Leighton's columnsort.
//
// Why the bits stay: columnsort orders by key and then by original place, which is the stable order.
#pragma once

#include "partition/layout/pattern.h"

namespace loomsplit::partition {

/// Rewrites the large sorts that have too few lines to go round. Every message has a size that no value affects.
void sort_in_columns(Graph& graph, Patterns& patterns);

}  // namespace loomsplit::partition
