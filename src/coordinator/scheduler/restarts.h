// What keeps a run that has lost its workers from standing still, when it can't have the best ones at once.
#pragma once

#include "coordinator/scheduler/run.h"

namespace loomsplit::coordinator {

/// For a restart that has `waited` for room on the `best` workers: as many others as may have room now. It can move
/// once those are free.
std::vector<Worker*> make_do(const Run& run, const Demand& best, Placement& placement, Duration waited);

/// Starts it with a plan that is compiled already, if one is nearly as good, and returns whether it did.
bool restart_with_plan_at_hand(Context& context, Run& run, Placement& placement);

/// Keeps later runs from the memory that it is likely to need, once it is ready to say.
void hold_room_for(const Run& run, Placement& placement, Instant now);

}  // namespace loomsplit::coordinator
