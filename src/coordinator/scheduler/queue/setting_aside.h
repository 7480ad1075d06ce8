// Which long runs make way for another user's.
#pragma once

#include "coordinator/scheduler/runs/run.h"

namespace loomsplit::coordinator {

/// Makes room for the first of `waiting` that has a right to it, and returns that one, or null. The very first has the
/// reservation. Another may pass it if it waits for old runs that won't make way.
const Claim* set_aside_for_one(Context& context, const std::vector<Claim>& waiting, const std::vector<Run*>& running,
                               const Placement& placement);

}  // namespace loomsplit::coordinator
