#pragma once

#include "plan/plan.h"

namespace loomsplit::partition {

/// Gives tasks and kernel calls their places in the program, by which failures and logged values are put in order.
void add_positions(plan::Plan& plan);

}  // namespace loomsplit::partition
