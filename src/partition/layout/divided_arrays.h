#pragma once

#include "partition/layout/layout.h"
#include "plan/plan.h"

namespace loomsplit::partition {

/// For people to read: the largest values that are divided, and the inputs of which each piece reads only a part.
std::vector<plan::DividedArrays> list_divided_arrays(const Graph& graph, const Layouts& layouts);

}  // namespace loomsplit::partition
