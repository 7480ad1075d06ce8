#pragma once

#include "unit/coordinator/moves.h"

namespace loomsplit::coordinator {

/// As on 64 virtual machines: the median one computes for 34 ms of an iteration, and all wait for 37.
class Lags : public Moves {
 protected:
  static constexpr size_t kMachines = 64;
  static constexpr double kSlow = 3.3;

  World& start_machines(size_t machines = kMachines) {
    cuts_follow_paces = true;
    work_seconds = 0.034 * static_cast<double>(machines);
    wait_a_worker = 0.037 / static_cast<double>(machines);
    return *(world_ = &start(machines));
  }

  Job job(std::string user = "ann") const {
    return {.devices = 1024, .work_us = 1e6 * work_seconds, .user = std::move(user), .cuts = Job::Cuts::fine};
  }

  /// The seconds for which the machine that all wait for computes.
  double slowest(RunId run) {
    double most = 0;
    for (const auto& [worker, seconds] : work_of(run)) most = std::max(most, seconds * slowdown[worker]);
    return most;
  }

  bool uses(RunId run, size_t worker) const { return std::ranges::count(world_->crew(run), worker) > 0; }

  void slow_down_some() {
    for (const size_t worker : {3, 11, 20, 33, 41, 57}) slowdown[worker] = kSlow;
    for (const size_t worker : {5, 17, 48}) slowdown[worker] = 1.7;
  }

  RunId run_for(Duration time, const Job& job) {
    const RunId run = world_->submit(job);
    work(time);
    world_->finish(run);
    return run;
  }

 private:
  World* world_ = nullptr;
};

}  // namespace loomsplit::coordinator
