#pragma once

#include "partition/target.h"
#include "plan/plan.h"

namespace loomsplit::partition {

/// Sets `peers` and `batch_delay`, from the worker's routes and control.
void list_peers(plan::WorkerPlan& worker, const Target& target);

}  // namespace loomsplit::partition
