#pragma once

#include "plan/plan.h"

namespace loomsplit::plan {

/// The bytes that a worker holds of some ranges: those that overlap share their memory. Slots mean nothing here.
std::vector<ArrayRange> without_overlaps(std::vector<ArrayRange> ranges);

/// The memory of its inputs and constants.
uint64_t loaded_bytes(const WorkerPlan& plan);

}  // namespace loomsplit::plan
