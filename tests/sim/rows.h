#pragma once

#include "sim/generator.h"

namespace loomsplit::sim {

/// An unrolled program: each row of a grid is its own array, and most rows, but not all, are treated alike.
Program generate_rows(Random& random);

}  // namespace loomsplit::sim
