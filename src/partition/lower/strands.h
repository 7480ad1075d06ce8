// Tasks that run whenever they are ready could each hold their outputs in every step of the window at once, and an
// update could overtake a read of the array that it replaces. A strand rules out both, where that is worth an order.
#pragma once

#include <cstdint>

#include "plan/plan.h"

namespace loomsplit::partition {

/// Chooses a worker's ordered slots, and puts the tasks that touch them in strands. A frame whose unordered slots take
/// at most `spare_bytes` is left free, except for its updates in place. `plan` must have its windows.
void choose_strands(const plan::Plan& plan, plan::WorkerPlan& worker, uint64_t spare_bytes);

}  // namespace loomsplit::partition
