// A value that is computed from what a worker has sent can't arrive before the worker has sent that. So a layer's
// exchange can use the buffers of the layer before it. See journal/split-models.md.
#pragma once

#include <cstdint>

#include "plan/plan.h"

namespace loomsplit::partition {

/// Orders each arriving slot that follows one task of its worker's strand and is read only by later ones, and lists it
/// among that task's `invites`. No task changes its turn. Frames in which at most `least_bytes` arrive are left alone.
/// Returns whether any wasn't.
bool order_replies(plan::Plan& plan, uint64_t least_bytes);

}  // namespace loomsplit::partition
