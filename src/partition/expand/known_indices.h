// Operations whose indices are known, for which each worker gets just the rows or terms that it needs.
#pragma once

#include "partition/expand/row_lists.h"

namespace loomsplit::partition {

/// Makes the pieces of all the cells that differ from this one only in the pattern's rows, in their order.
Tiles exchange_by_lists(const IndexedCell& cell, RowLists& lists);

}  // namespace loomsplit::partition
