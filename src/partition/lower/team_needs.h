#pragma once

#include <set>

#include "plan/plan.h"

namespace loomsplit::partition {

/// What a team claims in order to share a plan's work. See `plan::Memory::team`.
struct TeamNeeds {
  /// For the plan's own strips and scatters. A plan without room for that doesn't fit.
  uint64_t least = 0;
  /// One for each block and resident loop. Where memory is short, they lose their sharing before the run is refused.
  std::set<uint64_t> each;

  static TeamNeeds of(const plan::WorkerPlan& worker);

  uint64_t within(uint64_t room) const;
};

}  // namespace loomsplit::partition
