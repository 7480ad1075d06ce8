#pragma once

#include "partition/target.h"
#include "plan/plan.h"

namespace loomsplit::partition {

/// Sets each frame's window, strands and bound on steps, and each worker's `Memory`. A window that would cost much and
/// gain little is narrowed. Then all are halved until every worker fits its memory, or all are 1.
void plan_memory(plan::Plan& plan, const Target& target);

}  // namespace loomsplit::partition
