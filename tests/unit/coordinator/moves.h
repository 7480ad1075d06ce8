#pragma once

#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {

/// Every run has 100 ms of work an iteration, which its workers share equally. They wait for the slowest.
class Moves : public ::testing::Test {
 protected:
  static Job heavy(uint32_t devices, std::string user = "ann") {
    return {.devices = devices, .work_us = 1e5, .user = std::move(user)};
  }

  World& start(size_t workers, Policy policy = {}, size_t per_machine = 1) {
    World& world = world_.emplace(workers, policy, per_machine);
    reset();
    return world;
  }

  World& start_uneven(const std::vector<size_t>& machines, Policy policy) {
    World& world = world_.emplace(machines, policy);
    reset();
    return world;
  }

  void work(Duration duration) {
    World& world = *world_;
    for (; duration > Duration{}; duration -= kTick) {
      for (const auto& [run, record] : world.records) iterate(run);
      world.pass(kTick);
      for (size_t i = 0; i < world.workers.size(); ++i) answer(i);
    }
  }

  /// The seconds of an iteration, by worker.
  std::map<size_t, double> work_of(RunId run) {
    const std::vector<size_t> crew = world_->crew(run);
    const partition::Target& target = *world_->order(run).charter.target;
    const auto pace = [&](size_t rank) { return cuts_follow_paces ? target.speed_of(target.machines[rank]).pace : 1; };
    double all = 0;
    for (size_t rank = 0; rank < crew.size(); ++rank) all += pace(rank);
    std::map<size_t, double> work;
    for (size_t rank = 0; rank < crew.size(); ++rank) work[crew[rank]] = work_seconds / all * pace(rank);
    return work;
  }

  double iterations_of(RunId run) { return iterations_[world_->order(run).attempt]; }

  double work_seconds = 0.1;
  bool cuts_follow_paces = false;
  std::vector<double> slowdown, link;  ///< By worker.
  bool takes_checkpoints = true;
  LoopId loop_under_way = kInner;       ///< Predictions are of the inner one.
  std::map<RunId, Duration> map_takes;  ///< From now on, each iteration of these runs is one such map.
  double wait_a_worker = 0;             ///< Which no prediction knows of.

 private:
  void reset() {
    iterations_.clear();
    map_takes.clear();
    slowdown.assign(world_->workers.size(), 1);
    link = slowdown;
  }

  void iterate(RunId run) {
    World& world = *world_;
    const std::vector<size_t> crew = world.crew(run);
    if (crew.empty()) return;
    const auto width = static_cast<double>(crew.size());
    const std::map<size_t, double> work = work_of(run);
    double iteration = 0;
    for (const size_t i : crew) iteration = std::max(iteration, work.at(i) * slowdown[i] * link[i]);
    iteration += wait_a_worker * width;
    const protocol::AttemptId attempt = world.order(run).attempt;
    Duration map_stall =
        map_takes.contains(run) ? world.workers[crew[0]].pulses[attempt].map_stall + kTick : Duration{};
    if (map_stall > Duration{} && map_stall >= map_takes[run]) map_stall = {};
    const double done = iterations_[attempt] += map_stall > Duration{} ? 0 : 0.1 / iteration;
    for (const size_t i : crew) {
      protocol::AttemptPulse& pulse = world.workers[i].pulses[attempt];
      const Duration longest_map_stall =
          std::max(pulse.longest_map_stall, map_stall < pulse.map_stall ? pulse.map_stall : Duration{});
      pulse = {attempt, true, {.loops = {{loop_under_way, 0, static_cast<uint64_t>(done)}}}, pulse.effort};
      pulse.map_stall = map_stall;
      pulse.longest_map_stall = longest_map_stall;
      pulse.effort.elapsed += 0.1;
      pulse.effort.computing += 0.1 * (work.at(i) * slowdown[i]) / iteration;
    }
  }

  void answer(size_t i) {
    World& world = *world_;
    for (const RunId run : std::exchange(world.workers[i].stopping, {})) {
      if (world.executing(run) && world.workers[i].pulses[world.order(run).attempt].map_stall > Duration{}) {
        world.workers[i].stopping.insert(run);
      } else if (takes_checkpoints) {
        world.checkpoint(run, {kOuter, {}, ++saved_});
      }
    }
    while (std::exchange(world.workers[i].probed, false)) {
      world.pause_scheduler(from_seconds(world.workers[i].probed_bytes > 0 ? link[i] * 1e-3 : 1e-4));
      world.say(i, protocol::ProbeHeard{});
    }
  }

  std::optional<World> world_;
  std::map<protocol::AttemptId, double> iterations_;
  int64_t saved_ = 0;
};

}  // namespace loomsplit::coordinator
