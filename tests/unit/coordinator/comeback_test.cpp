// One loss is one restart, and the survivors keep their ranks.
#include "protocol/replay_buffer.h"
#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

using ::testing::SizeIs;

/// Machines of four workers. Once the run has started, nothing more is compiled.
class Comebacks : public testing::Test {
 protected:
  World& start(size_t machines, uint32_t team, Job job) {
    World& world = world_.emplace(4 * machines, Policy{.team = team}, /*per_machine=*/4);
    job.options.workers = job.devices;
    job.work_us = 1e5;
    run_ = world.submit(job);
    world.hold_compiles = true;
    work(5s);
    return world;
  }

  void work(Duration duration) {
    World& world = *world_;
    for (; duration > Duration{}; duration -= kTick) {
      ++iteration_;
      for (FakeWorker& worker : world.workers) {
        if (!worker.attempts.contains(run_)) continue;
        const protocol::AttemptId id = worker.attempts.at(run_).attempt;
        worker.pulses[id] = {
            id, true, {.loops = {{kInner, 0, iteration_}}}, {0, 0.1 * static_cast<double>(iteration_)}};
      }
      world.pass(kTick);
      for (FakeWorker& worker : world.workers) {
        if (worker.stopping.erase(run_) > 0 && takes_checkpoints_)
          world.checkpoint(run_, {kOuter, {}, static_cast<int64_t>(iteration_)});
      }
    }
  }

  void cut_power(size_t machine) {
    for (size_t worker = 4 * machine; worker < 4 * machine + 4; ++worker) world_->workers[worker].beating = false;
    work(protocol::kSilenceTimeout + 500ms);
  }

  void supervise() {
    for (FakeWorker& worker : world_->workers) worker.hello.supervisor = 1;
    change_scheduler();
  }

  void change_scheduler(bool guests_are_claimed = true) {
    World& world = *world_;
    const std::vector<FakeWorker> before = world.workers;
    for (FakeWorker& worker : world.workers) {
      std::vector<protocol::AttemptClaim>& claims = worker.hello.claims;
      for (const auto& [run, loan] : worker.loans) claims.push_back({loan.attempt, loan.plan_key, loan.charter});
      for (const auto& [run, order] : worker.attempts) claims.push_back(protocol::ReplayBuffer(order).claim());
      if (!guests_are_claimed) continue;
      for (const auto& [part, order] : worker.guests) claims.push_back(protocol::ReplayBuffer(order).claim());
    }
    world.replace_scheduler();
    world.hold_compiles = true;
    for (size_t index = 0; index < before.size(); ++index) {
      if (before[index].channel == 0) continue;
      world.join(index);
      FakeWorker& worker = world.workers[index];
      worker.hello.claims.clear();
      worker.attempts = before[index].attempts;
      worker.loans = before[index].loans;
    }
    world.hold_compiles = false;
    world.pass(2 * kTick);
    world.hold_compiles = true;
  }

  uint32_t attempts() { return world_->record(run_).attempts; }
  uint32_t team_at(size_t worker) { return world_->workers[worker].attempts.at(run_).team; }

  std::optional<World> world_;
  RunId run_ = 0;
  uint64_t iteration_ = 0;
  bool takes_checkpoints_ = true;
};

TEST_F(Comebacks, ASpareMachineTakesTheLostRanks) {
  World& world = start(4, /*team=*/2, {.devices = 12});
  cut_power(1);
  EXPECT_THAT(world.crew(run_), ElementsAre(0, 2, 12, 14, 8, 10));
  EXPECT_THAT(world.order(run_).plan, IsEmpty());
  world.hold_compiles = false;
  for (size_t worker = 4; worker < 8; ++worker) world.join(worker);
  work(2min);
  EXPECT_EQ(attempts(), 2);
}

TEST_F(Comebacks, WithoutOneTheTeamThatHoldsItsCheckpointShrinks) {
  World& world = start(4, /*team=*/4, {.devices = 16});
  world.store_full = true;
  world.checkpoint(run_, {kOuter, {}, 1});
  const auto holds_rank_one = [&](size_t worker) {
    return std::ranges::count(world.workers[worker].copies, 1, &protocol::CopyId::rank) > 0;
  };
  const size_t partner = holds_rank_one(8) ? 8 : 0;
  ASSERT_TRUE(holds_rank_one(partner));
  cut_power(1);
  ASSERT_THAT(world.crew(run_), ElementsAre(0, partner + 2, 8, 12));
  EXPECT_THAT((std::array{team_at(partner), team_at(partner + 2), team_at(12)}), ElementsAre(2, 2, 4));
  EXPECT_EQ(attempts(), 2);
}

TEST_F(Comebacks, WorkersWithoutTeamsRunTwoRanks) {
  World& world = start(3, /*team=*/1, {.devices = 12, .bytes = 12 * kWorkerMemory / 4});
  cut_power(0);
  size_t guests = 0;
  for (size_t index = 4; index < 12; ++index) {
    const FakeWorker& worker = world.workers[index];
    const protocol::StartAttempt& own =
        worker.guests.empty() ? worker.attempts.at(run_) : worker.guests.begin()->second;
    EXPECT_EQ(own.charter.rank, index);
    guests += worker.guests.size();
  }
  EXPECT_EQ(guests, 4);
  EXPECT_EQ(std::ranges::count(world.ask(call::Workers{}), kWorkerMemory / 2, &WorkerView::planned_bytes), 4);
  world.ask(call::Cancel{run_});
  work(2s);
  for (const WorkerView& worker : world.ask(call::Workers{})) EXPECT_EQ(worker.planned_bytes, 0);
}

TEST_F(Comebacks, NoMachineTakesARankThatItHasNoMemoryFor) {
  for (const uint32_t team : {1, 4}) {
    World& world = start(4, team, {.devices = 16, .bytes = 16 * kWorkerMemory / 10 * 6});
    cut_power(1);
    work(5s);
    EXPECT_FALSE(world.executing(run_));
    world.hold_compiles = false;
    work(1s);
    EXPECT_THAT(world.crew(run_), SizeIs(12 / team));
  }
}

TEST_F(Comebacks, ARunWithLargeInputsKeepsItsPlanThoughAnotherIsAtHand) {
  World& world = start(8, /*team=*/4, {.devices = 32, .loading = 8 * 30});
  world.hold_compiles = false;
  work(5s);
  cut_power(1);
  EXPECT_THAT(world.crew(run_), SizeIs(8));
  EXPECT_EQ(attempts(), 2);
}

TEST_F(Comebacks, ARunWithLittleToLoadTakesItsStandbyPlanAndKeepsIt) {
  World& world = start(8, /*team=*/4, {.devices = 32});
  world.hold_compiles = false;
  work(5s);
  cut_power(1);
  EXPECT_THAT(world.crew(run_), SizeIs(7));
  work(5min);
  EXPECT_EQ(attempts(), 2);
}

TEST_F(Comebacks, ARunReturnsToItsFullPlanAtACheckpoint) {
  for (const bool was_cut_anew : {false, true}) {
    World& world = start(8, /*team=*/4, {.devices = 32});
    const std::vector<size_t> crew = world.crew(run_);
    world.hold_compiles = !was_cut_anew;
    cut_power(1);
    world.hold_compiles = true;
    for (size_t worker = 4; worker < 8; ++worker) {
      world.crash(worker);
      world.join(worker);
    }
    work(30s);
    EXPECT_EQ(world.crew(run_), crew);
    EXPECT_EQ(world.record(run_).workers, 32);
    EXPECT_THAT(world.record(run_).moves, SizeIs(1));
    EXPECT_THAT(world.order(run_).resumes, SizeIs(1));
  }
}

TEST_F(Comebacks, AMachineWhoseWorkersEndOneByOneCostsOneAttempt) {
  World& world = start(3, /*team=*/4, {.devices = 12, .loading = 100});
  for (size_t worker = 4; worker < 8; ++worker) world.workers[worker].beating = false;
  for (const size_t worker : {7, 6, 5, 4}) {
    world.pass(kTick);
    world.crash(worker);
  }
  EXPECT_TRUE(world.executing(run_));
  EXPECT_EQ(attempts(), 2);
}

TEST_F(Comebacks, AMachineWhosePeersAreResetBeforeItsLinkCostsOneAttempt) {
  World& world = start(4, /*team=*/4, {.devices = 12});
  for (size_t worker = 4; worker < 8; ++worker) world.workers[worker].beating = false;
  for (const size_t peer : {0, 8}) world.complain(run_, peer, 4, protocol::FailureKind::peer_closed);
  world.pass(4 * kTick);
  for (size_t worker = 4; worker < 8; ++worker) world.crash(worker);
  EXPECT_THAT(world.crew(run_), ElementsAre(0, 12, 8));
  EXPECT_EQ(attempts(), 2);
}

TEST_F(Comebacks, ACrashedWorkerIsAwaitedButOnlyOnce) {
  World& world = start(2, /*team=*/4, {.devices = 8, .loading = 100});
  supervise();
  world.crash(5);
  world.pass(2 * kTick);
  world.join(5);
  EXPECT_EQ(attempts(), 2);
  EXPECT_EQ(world.record(run_).workers, 8);
  world.pass(1s);
  world.crash(5);
  EXPECT_EQ(team_at(4), 3);
}

TEST_F(Comebacks, ANewSchedulerAdoptsAStrainedAttemptIfEveryRankIsClaimed) {
  for (const auto& [team, guests_are_claimed] : {std::pair(4, true), {1, true}, {1, false}}) {
    World& world = start(3, team, {.devices = 12});
    cut_power(2);
    change_scheduler(guests_are_claimed);
    EXPECT_EQ(world.ask(call::Count{}).counters.attempts_adopted, guests_are_claimed ? 1 : 0);
  }
}

TEST_F(Comebacks, AWorkerThatItsPeersHearIsNotLostWhileManyWriteToTheStore) {
  World& world = start(5, /*team=*/1, {.devices = 20, .loading = 100});
  world.store_slow = world.partners_refuse = true;
  world.checkpoint(run_, {kOuter, {}, 1});
  world.workers[9].beating = false;
  work(8s);
  ASSERT_THAT(world.record(run_).failures, IsEmpty());
  world.complain(run_, 0, 9);
  EXPECT_THAT(world.record(run_).failures.at(0).cause, HasSubstr("went silent"));
}

TEST_F(Comebacks, AStoppingMachineStaysUntilItsRunsHaveLeftAtAFreshCheckpoint) {
  World& world = start(3, /*team=*/4, {.devices = 8});
  for (size_t worker = 4; worker < 8; ++worker) {
    world.say(worker, protocol::MayILeave{});
    EXPECT_TRUE(world.workers[worker].is_needed);
  }
  const auto noticed = static_cast<int64_t>(iteration_);
  work(1s);
  ASSERT_THAT(world.crew(run_), ElementsAre(0, 8));
  EXPECT_GT(world.order(run_).resumes.at(0).name.iteration, noticed);
  EXPECT_THAT(world.record(run_).failures, IsEmpty());
  world.say(4, protocol::MayILeave{});
  EXPECT_TRUE(world.workers[4].is_needed) << "that checkpoint would have one holder left";
  work(1s);
  world.say(4, protocol::MayILeave{});
  EXPECT_FALSE(world.workers[4].is_needed);
}

TEST_F(Comebacks, ARunThatLeavesKeepsItsAttemptWhileItsSchedulerMayBeLosingTheMajority) {
  for (const bool stands_down : {true, false}) {
    World& world = start(3, /*team=*/4, {.devices = 8});
    const auto give_notice = [&] {
      for (size_t worker = 4; worker < 8; ++worker) world.say(worker, protocol::MayILeave{});
    };
    const auto noticed = static_cast<int64_t>(iteration_);
    world.store_down = true;
    world.hold_commits = stands_down;
    give_notice();
    work(8s);
    world.store_down = !stands_down;
    world.hold_commits = false;
    if (stands_down) change_scheduler();
    give_notice();
    work(4s);
    ASSERT_THAT(world.crew(run_), ElementsAre(0, 8));
    ASSERT_FALSE(world.order(run_).resumes.empty());
    EXPECT_GT(world.order(run_).resumes[0].name.iteration, noticed);
  }
}

TEST_F(Comebacks, ARunWithNowhereToGoIsSavedBeforeItsMachineStops) {
  World& world = start(1, /*team=*/4, {.devices = 4});
  for (size_t worker = 0; worker < 4; ++worker) world.say(worker, protocol::MayILeave{});
  work(1s);
  EXPECT_FALSE(world.executing(run_));
  EXPECT_THAT(world.durable_detail(run_).checkpoints, SizeIs(1));
}

TEST_F(Comebacks, AStoppingMachineWaitsOnlySoLongForACheckpoint) {
  World& world = start(3, /*team=*/4, {.devices = 8});
  takes_checkpoints_ = false;
  world.say(4, protocol::MayILeave{});
  work(12s);
  world.say(4, protocol::MayILeave{});
  EXPECT_FALSE(world.workers[4].is_needed);
}

}  // namespace
}  // namespace loomsplit::coordinator
