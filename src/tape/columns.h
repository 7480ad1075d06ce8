// How a formula goes along its row.
#pragma once

#include <absl/functional/function_ref.h>

#include "tape/formula.h"

namespace loomsplit::tape {

/// The elements of a row that a formula reaches through one argument.
struct Run {
  uint16_t argument = 0;
  DType dtype = DType::float64;
  int64_t column = 0;  ///< That the argument points at.
  int64_t count = 0, step = 1;
  bool writes = false;
};

void for_each_run(const Formula& formula, absl::FunctionRef<void(const Run&)> visit);

/// The formula for some of the columns, which start at a leaf. `skip` gets the bytes by which an argument moves.
Formula columns_of(const Formula& whole, int64_t first, int64_t end, absl::FunctionRef<void(uint16_t, int64_t)> skip);

}  // namespace loomsplit::tape
