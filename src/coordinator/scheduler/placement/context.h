#pragma once

#include "base/lru_cache.h"
#include "coordinator/scheduler/fleet/context.h"
#include "coordinator/scheduler/placement/holdings.h"
#include "coordinator/scheduler/placement/slots.h"
#include "coordinator/scheduler/plans/pace.h"
#include "coordinator/scheduler/plans/plan_cache.h"
#include "coordinator/scheduler/plans/timings.h"

namespace loomsplit::coordinator {

struct PlacementContext : FleetContext {
  using FleetContext::FleetContext;

  /// How many more workers the user may have, once so many of theirs are given back.
  uint32_t allowance_of(const std::string& user, size_t given_back = 0) const {
    const uint32_t allowed = *limits_of(user).max_workers;
    return allowed - std::min<size_t>(allowed, slots.held(user) - given_back);
  }

  Slots slots{[this] { return now(); }};
  PlanCache plans{host, policy.plan_cache_bytes};
  /// By user and graph, as of the latest lap. Its size counts the chunks too.
  LruCache<std::pair<std::string, std::vector<store::ChunkRef>>, Corrections> experience{20'000};
  LruCache<std::vector<store::ChunkRef>, Timings> timings{20'000};  ///< By graph.
  Holdings holdings;
  std::set<RunId> movers;  ///< Those that have reserved a lineup.
};

}  // namespace loomsplit::coordinator
