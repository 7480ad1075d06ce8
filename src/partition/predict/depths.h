#pragma once

#include "partition/target.h"
#include "plan/plan.h"

namespace loomsplit::partition {

/// For each loop whose leader can run ahead, sets how many iterations fit into the time of one. It plays the plan as a
/// prediction does.
void find_depths(plan::Plan& plan, const Target& target, const std::vector<bool>& counted);

}  // namespace loomsplit::partition
