// Whether the commas and points in a table's numbers mark decimals, or may group thousands.
#pragma once

#include <span>

#include "arrays/cells.h"
#include "arrays/text.h"

namespace loomsplit::arrays {

/// Throws `invalid` if a number in the columns from `first` up to `end` may have a separator of thousands. The rows'
/// other columns count as evidence.
void expect_no_thousands(const Cells& cells, std::span<const Cells::Row> rows, size_t first, size_t end,
                         std::optional<char> decimal);

/// Whether lines that nothing cuts are one number each, though they may have commas.
bool may_be_one_column(std::span<const Cells::Row> rows, const Wanted& wanted);

/// Whether the line is no plain number, but has a word such as "12,74" or "$1,234.50".
bool has_comma_in_amount(std::string_view line);

/// As `1 250` does.
bool starts_with_thousands(std::string_view line);
/// As `1 050` has, whose zero no number of its own would start with.
bool has_spaced_thousands(std::string_view line);

}  // namespace loomsplit::arrays
