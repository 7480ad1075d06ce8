#pragma once

#include "sim/generator.h"

namespace loomsplit::sim {

/// A program of sweeps over a grid, alone or between sums: the kind whose halos the partitioner deepens. Its arrays are
/// whole, or cut into pinned strips.
Program generate_stencils(Random& random);

}  // namespace loomsplit::sim
