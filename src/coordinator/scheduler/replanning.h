// Whether a running run would do better on other workers.
#pragma once

#include "coordinator/scheduler/run.h"

namespace loomsplit::coordinator {

/// After each of the run's laps. Returns whether it now moves.
bool replan(Context& context, Run& run, const std::shared_ptr<const partition::Target>& cluster, Placement& placement);

}  // namespace loomsplit::coordinator
