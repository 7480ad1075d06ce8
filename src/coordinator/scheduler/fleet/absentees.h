// Keeps the machines on record, so that a new scheduler can say which are lost. It decides nothing about runs.
#pragma once

#include "coordinator/scheduler/fleet/context.h"

namespace loomsplit::coordinator {

/// Machines take this long to find a new scheduler, or to restart, and nobody needs to hear of that.
constexpr Duration kAbsentAfter = std::chrono::seconds(10);

/// A machine is dropped when it stops in good order, or has been away for `kForgetLostAfter`.
void record_machines(FleetContext& context);

/// Those of lost machines that this scheduler has never met. Only their names are known.
std::vector<WorkerView> absent_workers(FleetContext& context);

/// Names the lost machines that aren't drained.
std::optional<std::string> warning_of_absentees(const FleetContext& context);

}  // namespace loomsplit::coordinator
