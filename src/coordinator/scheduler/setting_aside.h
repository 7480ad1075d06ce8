// Which long runs make way for another user's.
#pragma once

#include "coordinator/scheduler/run.h"

namespace loomsplit::coordinator {

/// While runs are short, room comes by itself sooner than this.
constexpr Duration kStagnantAfter = std::chrono::seconds(2);

/// A run that was set aside claims room again within this time.
constexpr Duration kLongestTurn = std::chrono::minutes(1);

/// A restart, or the head of a user's queue, if it lacks only room.
struct Blocked {
  RunId run = 0;
  std::string user;
  Demand demand;
  Instant since;
  bool stays_put = false;  ///< It would never give the room back, so no run makes way for it.
  bool may_go_express = false;
  Instant lost_workers_at = Instant::max();  ///< If it is a restart.
};

/// How long a run waits for room before it claims any. So long runs that don't fit together take ever longer turns.
Duration patience_of(const RunRecord& run);

/// Makes room for the first of `waiting` that has a right to it, and returns that one, or null. The very first has the
/// reservation. Another may pass it if it waits for old runs that won't make way.
const Blocked* set_aside_for_one(Context& context, const std::vector<Blocked>& waiting,
                                 const std::vector<Run*>& running, const Placement& placement);

}  // namespace loomsplit::coordinator
