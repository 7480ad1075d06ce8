// A team's memory is in its head's process. If that is paused, only killing it gives the lenders theirs back.
#pragma once

#include "coordinator/scheduler/runs/run.h"

namespace loomsplit::coordinator {

/// Only where a claim or a checkpoint lacks that memory, since a head that wakes still has its quick checkpoints.
void kill_silent_heads(Context& context, const std::vector<Claim>& restarts, const std::vector<Claim>& queued);
void release_loans(Context& context, Machine& machine, const protocol::HeadGone& gone);

}  // namespace loomsplit::coordinator
