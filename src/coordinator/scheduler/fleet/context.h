#pragma once

#include "coordinator/scheduler/fleet/fault_rate.h"
#include "coordinator/scheduler/fleet/lapses.h"
#include "coordinator/scheduler/fleet/roll_call.h"
#include "coordinator/scheduler/records/context.h"

namespace loomsplit::coordinator {

struct FleetContext : RecordsContext {
  using RecordsContext::RecordsContext;

  /// That strike a run on so many machines, if workers have been lost lately.
  std::optional<Duration> time_between_faults(int64_t machines) {
    const std::optional<Duration> in_cluster = faults.time_between(now());
    if (!in_cluster) return std::nullopt;
    return *in_cluster * std::max<int64_t>(machines, pool.machine_count()) / machines;
  }

  WorkerPool pool{policy, now(), registry.cluster().workers_bytes};
  RollCall roll_call{pool, host};
  LapseWatch lapses;
  FaultRate faults;
  /// So many storage nodes are silent that some chunks can't be written.
  bool store_lacks_nodes = false;
};

}  // namespace loomsplit::coordinator
