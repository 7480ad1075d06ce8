// Roughly how long one element takes a core, with its operands in the cache.
#pragma once

#include "tape/formula.h"

namespace loomsplit::tape {

constexpr double kLightElement = 0.12;

/// A vector holds twice as many of the narrow dtypes.
inline double width_of(DType dtype) { return size_of(dtype) == 8 ? 1 : 0.5; }

/// In the operation's own kernel.
double nanoseconds_an_element(Op op);
double nanoseconds_in_a_loop(Op op, DType dtype);
double nanoseconds_a_column(const Formula& formula);

}  // namespace loomsplit::tape
