// What all parts of one scheduler share. Some later folders add to it, and a part gets only what its own folder sees.
#pragma once

#include "coordinator/policy.h"
#include "coordinator/scheduler/records/awake_clock.h"
#include "coordinator/scheduler/records/fair_queue.h"
#include "coordinator/scheduler/records/registry.h"

namespace loomsplit::coordinator {

struct RecordsContext {
  RecordsContext(Host& world, const Policy& rules, Snapshot snapshot)
      : host(world), policy(rules), clock(world), registry(world, std::move(snapshot)) {}

  Instant now() { return clock.now(); }

  /// With every field set.
  UserLimits limits_of(const std::string& user) const {
    const auto& all = registry.cluster().limits;
    const UserLimits own = all.contains(user) ? all.at(user) : UserLimits{};
    return {own.share.value_or(1), own.max_queued.value_or(policy.max_queued_per_user),
            own.max_workers.value_or(std::numeric_limits<uint32_t>::max()),
            own.max_bytes.value_or(policy.max_bytes_per_user)};
  }

  Host& host;
  Policy policy;
  AwakeClock clock;
  Registry registry;
  FairQueue queue{registry};
  Counters counters;
  /// Something has happened that may let a waiting run start.
  bool admission_due = true;
  /// Runs whose watchers may now have their answer, or which may have come to rest.
  std::set<RunId> touched;
};

}  // namespace loomsplit::coordinator
