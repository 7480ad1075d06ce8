// With a second attribute of 1, `round_sum` gives what rounding to `float64` leaves of each accumulator, itself
// rounded. That is 0 where the sum isn't finite.
#pragma once

#include "graph/op.h"

namespace loomsplit {

inline Attrs rounding_rest_attrs() { return {static_cast<int64_t>(DType::float64), 1}; }

}  // namespace loomsplit
