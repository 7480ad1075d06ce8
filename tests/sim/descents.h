#pragma once

#include "sim/generator.h"

namespace loomsplit::sim {

/// A program in the shape of conjugate gradient, written in one of many ways: the kind whose sums the partitioner
/// forecasts. Its data may be such that guesses mostly hold, mostly miss, or aren't finite.
Program generate_descent(Random& random);

}  // namespace loomsplit::sim
