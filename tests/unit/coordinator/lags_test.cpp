#include "unit/coordinator/lags.h"

#include <gtest/gtest-spi.h>

#include <random>

namespace loomsplit::coordinator {
namespace {

using ::testing::SizeIs;

TEST_F(Lags, AYoungRunBeginsAgainWithoutSlowMachinesAndWithSmallerPiecesForMilderOnes) {
  for (const bool has_checkpoints : {true, false}) {
    World& world = start_machines();
    slow_down_some();
    Job young = job();
    if (!has_checkpoints) young.options.checkpoint_every = 0;
    const RunId run = world.submit(young);
    work(2500ms);
    ASSERT_EQ(world.record(run).attempts, 2);
    EXPECT_THAT(world.order(run).resumes, IsEmpty());
    EXPECT_FALSE(uses(run, 3));
    EXPECT_TRUE(uses(run, 5));
    EXPECT_LT(slowest(run), 0.042);
    work(40s);
    EXPECT_EQ(world.record(run).attempts, 2);
    EXPECT_EQ(world.record(run).strikes, 0);
    EXPECT_THAT(world.record(run).failures, IsEmpty());
    EXPECT_THAT(world.record(run).moves.at(0).reason, HasSubstr("some machines are slow"));
  }
}

TEST_F(Lags, AnyonesNextRunStartsThatWay) {
  World& world = start_machines();
  slow_down_some();
  run_for(5s, job());
  work(10s);
  const RunId run = world.submit(job("bob"));
  EXPECT_LT(slowest(run), 0.042);
  work(30s);
  EXPECT_EQ(world.record(run).attempts, 1);
}

TEST_F(Lags, ARunThatChoseItsWidthKeepsItWithSmallerPieces) {
  World& world = start_machines();
  slow_down_some();
  Job wide = job();
  wide.options.workers = kMachines;
  const RunId run = world.submit(wide);
  work(30s);
  EXPECT_THAT(world.crew(run), SizeIs(kMachines));
  EXPECT_LT(slowest(run), 0.042);
  EXPECT_EQ(world.record(run).attempts, 2);
}

TEST_F(Lags, ANarrowRunTakesTheQuickestMachines) {
  World& world = start_machines();
  slow_down_some();
  run_for(5s, job());
  Job narrow = heavy(32);
  narrow.options.workers = 32;
  for (const size_t worker : world.crew(world.submit(narrow))) EXPECT_EQ(slowdown[worker], 1);
}

TEST_F(Lags, AMachineThatWasLeftOutGetsASmallPieceLaterAndAFullOneOnceItIsWell) {
  World& world = start_machines(12);
  slowdown[3] = kSlow;
  run_for(5s, job());
  work(3min);
  RunId run = world.submit(job());
  ASSERT_TRUE(uses(run, 3));
  EXPECT_LT(slowest(run), 0.04);
  slowdown[3] = 1;
  work(3s);
  world.finish(run);
  run = world.submit(job());
  EXPECT_NEAR(work_of(run).at(3), 0.034, 1e-6);
}

TEST_F(Lags, AnOlderRunGoesByACheckpoint) {
  World& world = start_machines();
  const RunId run = world.submit(job());
  work(1min);
  slowdown[3] = 2.2;
  work(20s);
  ASSERT_EQ(world.record(run).attempts, 2);
  EXPECT_THAT(world.order(run).resumes, SizeIs(1));
  EXPECT_LT(slowest(run), 0.05);
}

TEST_F(Lags, AnOlderRunWithoutCheckpointsStays) {
  World& world = start_machines();
  Job unsaved = job();
  unsaved.options.checkpoint_every = 0;
  const RunId run = world.submit(unsaved);
  work(20s);
  slow_down_some();
  work(1min);
  EXPECT_EQ(world.record(run).attempts, 1);
}

TEST_F(Lags, NoiseMovesNothingAndCostsNoCompile) {
  World& world = start_machines();
  std::mt19937 random(1);
  run_for(10s, job());
  const size_t compiles = world.compiled.size();
  for (int count = 0; count < 5; ++count) {
    const RunId run = world.submit(job());
    for (int tick = 0; tick < 200; ++tick) {
      for (double& factor : slowdown) factor = 1 + static_cast<double>(random() % 20) / 100;
      work(kTick);
    }
    EXPECT_EQ(world.record(run).attempts, 1);
    world.finish(run);
  }
  EXPECT_THAT(world.compiled, SizeIs(compiles));
}

TEST_F(Lags, AMachineIsNotSlowForBeingShared) {
  World& world = start_machines(12);
  Job all = job();
  all.options.workers = 12;
  const RunId run = world.submit(all), other = world.submit({.devices = 1, .work_us = 1e5, .user = "bob"});
  const size_t shared = world.crew(other).at(0);
  slowdown[shared] = 2;
  work(10s);
  EXPECT_EQ(world.record(run).attempts, 1);
  for (const RunId each : {run, other}) world.finish(each);
  EXPECT_NEAR(work_of(world.submit(all)).at(shared), 0.034, 1e-6);
}

TEST_F(Lags, NorJustAfterTheOtherRunHasEnded) {
  World& world = start_machines(12);
  Job all = job();
  all.options = {.workers = 12, .checkpoint_every = 0};
  const RunId run = world.submit(all);
  const RunId other = world.submit({.devices = 1, .work_us = 1e5, .user = "bob", .options = {.checkpoint_every = 0}});
  const size_t shared = world.crew(other).at(0);
  slowdown[shared] = 3;
  work(11s);
  ASSERT_TRUE(uses(other, shared));
  world.workers[shared].beating = false;
  work(400ms);
  world.workers[shared].beating = true;
  world.finish(other);
  slowdown[shared] = 1;
  work(1500ms);
  world.finish(run);
  EXPECT_NEAR(work_of(world.submit(all)).at(shared), 0.034, 1e-6);
}

/// A known issue: the scheduler looks at who shares a machine only four times a second.
TEST_F(Lags, AMachineIsTakenForSlowBesideRunsThatComeAndGoUnseen) {
  World& world = start_machines(12);
  Job all = job();
  all.options = {.workers = 12, .checkpoint_every = 0};
  const RunId run = world.submit(all);
  size_t shared = 0;
  for (int tick = 0; tick < 20; ++tick) {
    const RunId brief = world.submit({.devices = 1, .work_us = 0.01, .user = "bob"});
    slowdown[shared = world.crew(brief).at(0)] = 1.4;
    world.finish(brief);
    work(kTick);
  }
  world.finish(run);
  const double piece = work_of(world.submit(all)).at(shared);
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(piece, 0.034, 1e-6), "piece");
}

TEST_F(Lags, AMachineThatTurnsSlowDuringTheCompileDoesNotSpoilTheNewCuts) {
  World& world = start_machines();
  slow_down_some();
  const RunId run = world.submit(job());
  world.hold_compiles = true;
  work(2s);
  slowdown[world.crew(run).at(0)] = 4;
  work(1500ms);
  world.hold_compiles = false;
  work(1s);
  EXPECT_EQ(world.record(run).attempts, 2);
  EXPECT_LT(slowest(run), 0.1);
}

TEST_F(Lags, ARunWhoseMainLoopIsOverDoesNotBeginAgain) {
  World& world = start_machines();
  slow_down_some();
  const RunId run = world.submit(job());
  world.hold_compiles = true;
  work(2s);
  loop_under_way = kOuter;
  work(2s);
  world.hold_compiles = false;
  work(3s);
  EXPECT_EQ(world.record(run).attempts, 1);
}

TEST_F(Lags, ARunKeepsEvenPiecesIfOthersWouldGainNothing) {
  World& world = start_machines(12);
  cuts_follow_paces = false;
  slowdown[3] = 1.8;
  Job stiff = job();
  stiff.cuts = Job::Cuts::fixed;
  EXPECT_EQ(world.record(run_for(10s, stiff)).attempts, 1);
  stiff.devices = 512;
  const RunId run = world.submit(stiff);
  for (const partition::MachineSpeed& speed : world.order(run).charter.target->speeds) EXPECT_EQ(speed.pace, 1);
}

TEST_F(Lags, ARunThatItsLinksHoldUpKeepsEvenPieces) {
  for (const Job::Cuts cuts : {Job::Cuts::with_exchanges, Job::Cuts::bound_by_links}) {
    World& world = start_machines();
    slow_down_some();
    run_for(5s, job());
    Job talkative = job();
    talkative.devices = 512;
    talkative.cuts = cuts;
    talkative.options.workers = kMachines;
    const RunId run = world.submit(talkative);
    for (const partition::MachineSpeed& speed : world.order(run).charter.target->speeds) EXPECT_EQ(speed.pace, 1);
  }
}

TEST_F(Lags, ARunThatIsSlowToCompileDoesNotBeginAgain) {
  World& world = start_machines();
  slow_down_some();
  Job slow = job();
  slow.seconds_to_compile = 30;
  EXPECT_EQ(world.record(run_for(10s, slow)).attempts, 1);
}

/// Ten are slow, of which one changes every 12 s. The others differ too.
TEST_F(Lags, RunsOfTwentySecondsKeepUpWithSlowMachinesThatChange) {
  constexpr int kRuns = 12, kIterations = 170, kTicksAChange = 120;
  std::map<Job::Cuts, double> seconds;
  for (const Job::Cuts cuts : {Job::Cuts::unknown, Job::Cuts::fine}) {
    World& world = start_machines(kMachines + 1);
    std::mt19937 random(1);
    std::vector<double> own(kMachines + 1);
    for (double& times : own) times = std::exp(0.25 * static_cast<double>(random() % 100) / 100 - 0.1);
    std::vector<size_t> slow(10);
    slowdown = own;
    const auto slow_down = [&](size_t& worker) {
      slowdown[worker] = own[worker];
      slowdown[worker = random() % own.size()] = 1.5 + static_cast<double>(random() % 200) / 100;
    };
    std::ranges::for_each(slow, slow_down);
    Job each = job();
    each.cuts = cuts;
    // A checkpoint of such a run would take too long.
    each.options.checkpoint_every = 0;
    size_t ticks = 0, attempts = 0;
    for (int count = 0; count < kRuns; ++count) {
      const RunId run = world.submit(each);
      while (world.crew(run).empty() || iterations_of(run) < kIterations) {
        if (++ticks % kTicksAChange == 0) slow_down(slow[ticks / kTicksAChange % slow.size()]);
        work(kTick);
      }
      attempts += world.record(run).attempts;
      world.finish(run);
    }
    seconds[cuts] = to_seconds(kTick) * static_cast<double>(ticks) / kRuns;
    RecordProperty(cuts == Job::Cuts::fine ? "with_lags" : "without",
                   fmt::format("{:.1f} s, {} attempts", seconds[cuts], attempts));
  }
  EXPECT_LT(seconds[Job::Cuts::fine], 0.85 * seconds[Job::Cuts::unknown]);
}

/// As work that depends on the data would.
TEST_F(Lags, MovesGrowRareIfALagFollowsTheRun) {
  World& world = start_machines(12);
  const RunId run = world.submit(job());
  for (int second = 0; second < 600; ++second) {
    std::ranges::fill(slowdown, 1);
    slowdown[world.crew(run).at(0)] = 1.9;
    work(1s);
  }
  EXPECT_LE(world.record(run).attempts, 12);
}

}  // namespace
}  // namespace loomsplit::coordinator
