#pragma once

#include <cstdint>

#include "plan/plan.h"

namespace loomsplit::partition {

/// Sets each frame's window and bound on steps, and each worker's `Memory`. Windows are halved until every worker
/// needs at most `limit` bytes, or all are 1.
void plan_memory(plan::Plan& plan, uint64_t limit);

}  // namespace loomsplit::partition
