#pragma once

#include "sim/findings.h"
#include "sim/generator.h"
#include "sim/truth.h"

namespace loomsplit::sim::arrays {

/// The compiler picks only layouts that pay. This gives each node any that its rule allows, expands the graph, and
/// expects the reference interpreter to find the same outputs, log and failure in it.
void check_any_layout(const Program& program, const Truth& truth, Random& random, Coverage& coverage);

}  // namespace loomsplit::sim::arrays
