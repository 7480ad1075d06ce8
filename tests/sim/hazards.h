#pragma once

#include "sim/generator.h"

namespace loomsplit::sim {

/// A program that is dense in logged values and in operations that fail a few iterations apart. If `endless`, some of
/// its loops may never end.
Program generate_hazards(Random& random, bool endless);

}  // namespace loomsplit::sim
