// Has the machines time the routes that a sum could take among them, since no formula has told which is quickest.
#pragma once

#include <optional>
#include <vector>

#include "coordinator/scheduler/fleet/worker_pool.h"

namespace loomsplit::coordinator {

/// Times them among all the machines, and then among each lower power of two, one trial at a time.
class RouteTimer {
 public:
  /// `term` differs from that of every other scheduler.
  RouteTimer(WorkerPool& pool, Host& host, uint64_t term)
      : pool_(pool), host_(host), trial_{term | uint64_t{1} << 63} {}

  void tick(Instant now);
  void hear(const protocol::RoutesTimed& timed);

 private:
  void make_way_for_runs(Instant now);
  void start(const std::vector<Worker*>& members, Instant now);

  WorkerPool& pool_;
  Host& host_;
  protocol::AttemptId trial_;           ///< The latest.
  uint32_t width_ = 0;                  ///< Of that one.
  std::optional<Instant> given_up_at_;  ///< Set while it is under way.
  std::vector<ChannelId> members_;
  Instant rests_until_;
  bool has_failed_ = false;  ///< A trial that fails is held again at once, but only once.
  Instant next_round_;
  uint32_t widest_ = 0;  ///< Of the latest round of trials.
};

}  // namespace loomsplit::coordinator
