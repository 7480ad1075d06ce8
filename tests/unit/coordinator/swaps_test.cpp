// What losses, drains and elections do to a run whose machines lag.
#include "coordinator/scheduler/placement/swaps.h"

#include "protocol/replay_buffer.h"
#include "unit/coordinator/lags.h"

namespace loomsplit::coordinator {
namespace {

using ::testing::Optional;
using ::testing::SizeIs;

class Swaps : public Lags {
 protected:
  static constexpr size_t kSpare = kMachines;

  /// The last machines have those lags, and the spare is the slowest. A first run has measured them all.
  World& start_with_lags(const std::vector<double>& lags, size_t of_each, size_t spares = 1) {
    World& world = *(cluster_ = &start_machines(kMachines + spares));
    size_t worker = kMachines - lags.size() * of_each;
    for (const double lag : lags) {
      for (size_t count = 0; count < of_each; ++count) slowdown[worker++] = lag;
    }
    if (spares > 0) slowdown[kSpare] = 3.5;
    run_for(5s, wide(kMachines + spares));
    return world;
  }

  World& start_with_mixed_lags() { return start_with_lags({1.15, 1.3, 1.5, 1.8, 2.2, 2.7, 3.3}, 4); }

  Job wide(uint32_t workers = kMachines) const {
    Job wide = job();
    wide.options.workers = workers;
    return wide;
  }

  RunId start_run(const Job& job) {
    const RunId run = cluster_->submit(job);
    work(20s);
    if (!job.options.checkpoint_every) cluster_->checkpoint(run, {kOuter, {}, 0});
    EXPECT_EQ(cluster_->record(run).attempts, 1);
    return run;
  }

  static size_t ranks_moved(const std::vector<size_t>& crew, const std::vector<size_t>& before) {
    size_t moved = 0;
    for (size_t rank = 0; rank < before.size(); ++rank) moved += crew.at(rank) == before[rank] ? 0 : 1;
    return moved;
  }

  void elect(RunId run) {
    const std::vector<FakeWorker> before = cluster_->workers;
    for (FakeWorker& worker : cluster_->workers) {
      if (worker.attempts.contains(run))
        worker.hello.claims = {protocol::ReplayBuffer(worker.attempts.at(run)).claim()};
    }
    cluster_->replace_scheduler();
    for (size_t index = 0; index < before.size(); ++index) {
      cluster_->join(index);
      FakeWorker& worker = cluster_->workers[index];
      worker.hello.claims.clear();
      worker.attempts = before[index].attempts;
      worker.pulses = before[index].pulses;
    }
  }

 private:
  World* cluster_ = nullptr;
};

TEST_F(Swaps, AfterALossAFewPiecesMoveSoThatASlowSpareGetsASmallOne) {
  World& world = start_with_mixed_lags();
  const RunId run = start_run(wide());
  ASSERT_FALSE(uses(run, kSpare));
  const std::vector<size_t> crew = world.crew(run);
  const double before = slowest(run);
  world.hold_compiles = true;
  world.crash(crew.at(21));
  work(2 * kTick);
  ASSERT_TRUE(uses(run, kSpare));
  EXPECT_LT(slowest(run), 1.3 * before);
  EXPECT_LE(ranks_moved(world.crew(run), crew), 6);
}

TEST_F(Swaps, SoTheyDoForADrain) {
  World& world = start_with_mixed_lags();
  const RunId run = start_run(wide());
  const std::vector<size_t> crew = world.crew(run);
  const double before = slowest(run);
  world.hold_compiles = true;
  world.ask(call::Drain{world.workers[crew.at(21)].hello.machine});
  work(1s);
  ASSERT_TRUE(uses(run, kSpare));
  EXPECT_LT(slowest(run), 1.3 * before);
  EXPECT_LE(ranks_moved(world.crew(run), crew), 6);
}

TEST_F(Swaps, EachSurvivorKeepsItsPieceIfTheSpareCanBearTheLostOne) {
  World& world = start_with_mixed_lags();
  const RunId run = start_run(wide());
  std::vector<size_t> crew = world.crew(run);
  world.crash(std::exchange(crew.back(), kSpare));
  work(2 * kTick);
  EXPECT_EQ(world.crew(run), crew);
}

TEST_F(Swaps, WhereNoneWouldHelpARestartIsCutAnewAndStaysSo) {
  for (const bool chooses_its_width : {true, false}) {
    World& world = start_with_lags({kSlow}, 12);
    const RunId run = start_run(chooses_its_width ? wide() : job());
    const double before = slowest(run);
    world.hold_compiles = true;
    world.crash(world.crew(run).at(21));
    work(1s);
    world.hold_compiles = false;
    work(2 * kTick);
    ASSERT_TRUE(world.executing(run));
    EXPECT_LT(slowest(run), 1.15 * before);
    work(40s);
    EXPECT_EQ(world.record(run).attempts, 2);
  }
}

TEST_F(Swaps, ARestartWaitsForNewCutsOnlyForAFewSeconds) {
  World& world = start_with_lags({kSlow}, 12);
  const RunId run = start_run(wide());
  world.hold_compiles = true;
  world.crash(world.crew(run).at(21));
  work(3500ms);
  EXPECT_TRUE(world.executing(run));
}

TEST_F(Swaps, WithNoSpareARestartPrefersNewCutsToEvenPiecesThatAreCompiled) {
  World& world = start_with_lags({kSlow}, 12, /*spares=*/0);
  const RunId run = start_run(wide());
  const double before = slowest(run);
  world.crash(world.crew(run).at(21));
  work(1s);
  ASSERT_THAT(world.crew(run), SizeIs(kMachines - 1));
  EXPECT_LT(slowest(run), 1.15 * before);
}

TEST_F(Swaps, WithNoPlanEitherLostPiecesJoinQuickMachinesUntilOthersAreCut) {
  for (const bool has_checkpoints : {true, false}) {
    World& world = start_with_lags({kSlow}, 12, /*spares=*/0);
    Job each = wide();
    if (!has_checkpoints) each.options.checkpoint_every = 0;
    const RunId run = start_run(each);
    const double before = slowest(run);
    const std::vector<size_t> crew = world.crew(run);
    world.hold_compiles = true;
    for (const size_t rank : {55, 59}) world.crash(crew.at(rank));
    work(1s);
    ASSERT_THAT(world.crew(run), SizeIs(kMachines));
    for (const size_t rank : {55, 59}) EXPECT_EQ(slowdown[world.crew(run).at(rank)], 1);
    if (has_checkpoints) continue;  // Scripted workers take none for two ranks.
    world.hold_compiles = false;
    work(8s);
    ASSERT_THAT(world.crew(run), SizeIs(kMachines - 2));
    EXPECT_LT(slowest(run), 1.15 * before);
    EXPECT_EQ(world.record(run).attempts, 3);
  }
}

/// A machine's state needs 1.8 s on the quickest link.
TEST_F(Swaps, ALargeRunSoonSwapsAMachineThatHasTurnedSlowForAnIdleOne) {
  World& world = start_machines(kMachines + 1);
  world.round_trip_us = 100;
  work(3s);
  world.copy_bytes = 1 << 30;
  const RunId run = world.submit(wide());
  world.copy_bytes = 1;
  work(11s);
  const std::vector<size_t> crew = world.crew(run);
  world.hold_compiles = true;
  slowdown[crew.at(16)] = 2.6;
  work(4s);
  ASSERT_EQ(world.record(run).attempts, 1);
  work(16s);
  ASSERT_EQ(world.record(run).attempts, 2);
  EXPECT_FALSE(uses(run, crew.at(16)));
  EXPECT_EQ(ranks_moved(world.crew(run), crew), 1);
}

TEST_F(Swaps, AnIdleMachineGetsNoPieceThatItLacksTheMemoryFor) {
  World& world = start_machines(13);
  world.crash(12);
  world.workers[12].hello.memory_bytes = 100 << 20;
  world.join(12);
  Job large = wide(12);
  large.bytes = uint64_t{12} * 400 << 20;
  const RunId run = world.submit(large);
  work(20s);
  slowdown[world.crew(run).at(3)] = 2.2;
  work(20s);
  EXPECT_FALSE(uses(run, 12));
  EXPECT_LT(slowest(run), 0.05);
  EXPECT_THAT(world.record(run).failures, IsEmpty());
}

TEST_F(Swaps, AfterAnElectionHasForgottenTheLagsARunSoonLeavesASlowSparesLargePiece) {
  World& world = start_with_mixed_lags();
  const RunId run = start_run(wide());
  const double before = slowest(run);
  elect(run);
  work(3s);
  ASSERT_EQ(world.record(run).attempts, 1);
  world.crash(world.crew(run).at(21));
  work(8s);
  EXPECT_LT(slowest(run), 1.3 * before);
}

TEST_F(Swaps, ARunGoesBackToEvenPiecesIfANewSchedulerFindsNoLags) {
  start_with_lags({kSlow}, 24, /*spares=*/0);
  wait_a_worker = 0;
  const RunId run = start_run(wide());
  elect(run);
  std::ranges::fill(slowdown, 1);
  work(20s);
  EXPECT_NEAR(slowest(run), 0.034, 1e-6);
}

TEST(Holders, AHubGivesWayLast) {
  const auto any = [](size_t /*machine*/, size_t /*piece*/) { return true; };
  const std::vector<double> slowness{3, 1, 1};
  std::vector<Piece> pieces{{1, 0}, {0.3, 1}, {0.2, 2}};
  EXPECT_THAT(holders_within(1, pieces, slowness, any), Optional(ElementsAre(2, 1, 0)));
  pieces[2].is_hub = true;
  EXPECT_THAT(holders_within(1, pieces, slowness, any), Optional(ElementsAre(1, 0, 2)));
  EXPECT_EQ(holders_within(0.9, pieces, slowness, any), std::nullopt);
}

}  // namespace
}  // namespace loomsplit::coordinator
