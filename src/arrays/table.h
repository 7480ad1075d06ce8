// CSV, and other text with a row of numbers on each line. docs/files.md gives the rules.
#pragma once

#include "arrays/text.h"

namespace loomsplit::arrays {

/// Throws `invalid`, naming the line, for anything that is damaged or could be read in two ways.
Array parse_table(std::string_view text, const Wanted& wanted);

}  // namespace loomsplit::arrays
