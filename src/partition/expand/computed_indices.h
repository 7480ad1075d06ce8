// Operations whose indices only the run will tell. Rows and terms travel in parcels (graph/parcels.h), for as many
// rounds as the fullest needs. So a hot place costs time, and no memory.
#pragma once

#include "partition/expand/row_lists.h"

namespace loomsplit::partition {

/// Makes the pieces of all the cells that differ from this one only in the pattern's rows, in their order.
Tiles exchange_in_rounds(const IndexedCell& cell, RowLists& lists);

}  // namespace loomsplit::partition
