#pragma once

#include "plan/plan.h"

namespace loomsplit::partition {

/// Checks that the workers' parts fit together and can't deadlock, using nothing but the plan, in linear time.
/// Throws `ErrorKind::internal`, naming the worker, the frame and the rule that is broken.
void verify(const plan::Plan& plan);

}  // namespace loomsplit::partition
