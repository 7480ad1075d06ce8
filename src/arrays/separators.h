// Whether the commas and points in a table's numbers mark decimals, or may group thousands.
#pragma once

#include <span>

#include "arrays/cells.h"

namespace loomsplit::arrays {

/// Throws `invalid` if a number in the columns from `first` up to `end` may have a separator of thousands. The rows'
/// other columns count as evidence.
void expect_no_thousands(const Cells& cells, std::span<const Cells::Row> rows, size_t first, size_t end);

}  // namespace loomsplit::arrays
