#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

using ::testing::SizeIs;

/// By a guess of 5,000 iterations.
Job taking(double seconds, std::string user, uint32_t devices = 1) {
  return {.devices = devices, .work_us = seconds * 200, .user = std::move(user)};
}

/// Its workers have computed all the time.
void finish_after(World& world, RunId run, Duration time) {
  world.pass(time);
  const std::vector<size_t> crew = world.crew(run);
  for (size_t rank = 0; rank < crew.size(); ++rank) {
    protocol::AttemptFinished result = world.result_of(run, rank);
    result.effort = {to_seconds(time), to_seconds(time)};
    world.say(crew[rank], result);
  }
}

TEST(Cores, ARunWaitsForThemAndShortOnesPassEvenItsOwnUsers) {
  World world(1);
  const RunId first = world.submit(taking(1, "ann")), second = world.submit(taking(1, "bob"));
  EXPECT_EQ(world.view(second).waiting->reason, "it needs 1 free core");
  for (int more = 0; more < 6; ++more) world.submit(taking(1, "bob"));
  for (const char* user : {"ann", "bob", "cy"}) {
    const RunId tiny = world.submit(taking(0.01, user));
    ASSERT_TRUE(world.executing(tiny)) << user;
    world.finish(tiny);
  }
  finish_after(world, first, 1s);
  EXPECT_TRUE(world.executing(second));
  EXPECT_THAT(world.workers[0].attempts, SizeIs(1));
}

TEST(Cores, ARunThatOutlastsItsPredictionIsJoined) {
  World world(1);
  world.submit(taking(1, "ann"));
  const RunId second = world.submit(taking(1, "ann"));
  world.pass(2500ms);
  EXPECT_FALSE(world.executing(second));
  world.pass(1s);
  EXPECT_TRUE(world.executing(second));
}

TEST(Cores, AUserWithNothingRunningWaitsOnlyAFewSecondsBehindALongerClaim) {
  World world(1);
  finish_after(world, world.submit(taking(10, "ann")), 10s);
  world.submit(taking(10, "ann"));
  const RunId anns = world.submit(taking(10, "ann")), bobs = world.submit(taking(10, "bob"));
  world.pass(3500ms);
  EXPECT_TRUE(world.executing(bobs));
  EXPECT_FALSE(world.executing(anns));
}

TEST(Cores, ASmallRunPassesASweepAtOnceAndAWideOneSoon) {
  World world(16);
  finish_after(world, world.submit(taking(10, "ann")), 10s);
  for (int run = 0; run < 40; ++run) world.submit(taking(10, "ann"));
  EXPECT_THAT(world.workers[15].attempts, SizeIs(1));
  const RunId small = world.submit(taking(1, "bob"));
  ASSERT_TRUE(world.executing(small));
  finish_after(world, small, 100ms);
  Job wide = taking(12, "cy", 12);
  wide.options.workers = 12;
  const RunId run = world.submit(wide);
  EXPECT_FALSE(world.executing(run));
  world.pass(2300ms);
  EXPECT_TRUE(world.executing(run));
}

TEST(Cores, AreHeldForAWideRunAgainstLaterNarrowOnes) {
  World world(2);
  const RunId first = world.submit(taking(1, "ann"));
  Job wide = taking(2, "bob", 2);
  wide.options.workers = 2;
  const RunId run = world.submit(wide);
  EXPECT_FALSE(world.executing(world.submit(taking(1, "cy"))));
  finish_after(world, first, 1s);
  EXPECT_TRUE(world.executing(run));
}

TEST(Cores, AreCountedByMachineWhereThereAreMoreWorkers) {
  World world(4);
  for (size_t worker = 0; worker < 4; ++worker) {
    world.crash(worker);
    world.workers[worker].hello.speed.cores = 2;
    world.join(worker);
  }
  for (int user = 0; user < 4; ++user)
    EXPECT_EQ(world.executing(world.submit(taking(1, std::to_string(user)))), user < 2);
}

TEST(Cores, AreNotClaimedByLongRunsOrWhereSlotsAreSet) {
  for (const auto& [seconds, slots] : {std::pair(100.0, 0U), {1.0, 3U}}) {
    World world(1, {.runs_per_worker = slots});
    for (int run = 0; run < 3; ++run) EXPECT_TRUE(world.executing(world.submit(taking(seconds, "ann"))));
  }
}

TEST(Cores, AGraphsLastRunsTellWhetherItIsShort) {
  for (const auto& [predicted, took] : {std::pair<double, Duration>(0.01, 1s), {1, 100ms}}) {
    World world(1);
    finish_after(world, world.submit(taking(predicted, "ann")), took);
    world.submit(taking(predicted, "ann"));
    EXPECT_EQ(world.executing(world.submit(taking(predicted, "bob"))), took < 1s);
  }
}

TEST(Cores, RunsOfAGraphThatIsAlwaysShortTakeNoSlotUntilTheyStay) {
  World world(1);
  const auto executing_of = [&](int count) {
    std::vector<RunId> runs(count);
    for (RunId& run : runs) run = world.submit(taking(0.01, "ann"));
    const auto queued = std::ranges::stable_partition(runs, [&](RunId run) { return world.executing(run); });
    for (const RunId run : queued) world.ask(call::Cancel{run});
    runs.erase(queued.begin(), queued.end());
    return runs;
  };
  for (int round = 0; round < 3; ++round) {
    const std::vector<RunId> runs = executing_of(5);
    EXPECT_THAT(runs, SizeIs(3));
    for (const RunId run : runs) finish_after(world, run, 10ms);
  }
  const std::vector<RunId> runs = executing_of(40);
  EXPECT_THAT(runs, SizeIs(16));
  for (const RunId run : runs) finish_after(world, run, 1ms);

  const std::vector<RunId> staying = executing_of(4);
  world.pass(1s);
  EXPECT_THAT(executing_of(1), SizeIs(0));
  finish_after(world, staying.front(), 1s);
  for (const RunId run : std::span(staying).subspan(1)) world.ask(call::Cancel{run});
  world.pass(1s);
  EXPECT_THAT(executing_of(5), SizeIs(3));
}

TEST(Cores, LongRunsThatBeganWithoutASlotWaitForOneAfterAll) {
  World world(1);
  for (int trial = 0; trial < 8; ++trial) finish_after(world, world.submit(taking(0.01, "ann")), 10ms);
  std::vector<RunId> sweep(20);
  for (RunId& run : sweep) run = world.submit(taking(0.01, "ann"));
  const auto executing = [&] {
    std::vector<RunId> runs;
    std::ranges::copy_if(sweep, std::back_inserter(runs), [&](RunId run) { return world.executing(run); });
    return runs;
  };
  world.pass(2s);
  ASSERT_THAT(executing(), SizeIs(16));

  for (const RunId run : executing()) {
    const protocol::AttemptId attempt = world.order(run).attempt;
    const double computed = run == sweep[15] ? 1.5 : 0.3;
    world.workers[0].pulses[attempt] = {.attempt = attempt, .working = true, .effort = {computed, 2}};
  }
  world.pass(2s);
  EXPECT_THAT(executing(), ElementsAre(sweep[0], sweep[1], sweep[2], sweep[15]));
  EXPECT_TRUE(world.record(sweep[9]).takes_turns());
  EXPECT_THAT(world.record(sweep[9]).failures, IsEmpty());

  // Though no long one has ended well, none comes without a slot again.
  for (const RunId run : std::span(sweep).first(16)) world.ask(call::Cancel{run});
  world.pass(3s);
  EXPECT_THAT(executing(), ElementsAre(sweep[16], sweep[17], sweep[18]));
}

/// Twelve users submit again and again to eight cores. Gives the width of most runs in the end.
size_t width_when_busy(World& world, const std::map<size_t, Duration>& takes) {
  std::map<RunId, Duration> running;
  for (int user = 0; user < 12; ++user) running[world.submit(taking(1, std::to_string(user), 8))];
  std::map<size_t, int> widths;
  for (int tick = 0; tick < 400; ++tick, world.pass(kTick)) {
    for (auto [run, age] : std::map(running)) {
      const std::vector<size_t> crew = world.crew(run);
      if (crew.empty() || (running[run] += kTick) <= takes.at(crew.size())) continue;
      widths[crew.size()] += tick > 200 ? 1 : 0;
      for (size_t rank = 0; rank < crew.size(); ++rank) {
        protocol::AttemptFinished result = world.result_of(run, rank);
        result.effort = {to_seconds(age), to_seconds(age)};
        world.say(crew[rank], result);
      }
      running.erase(run);
      if (tick < 380) running[world.submit(taking(1, world.record(run).user, 8))];
    }
  }
  for (const auto& [run, age] : running) world.ask(call::Cancel{run});
  return std::ranges::max_element(widths, {}, [](const auto& entry) { return entry.second; })->first;
}

TEST(Cores, ABusyClusterFindsTheWidthThatWastesLeastAndAnIdleOneGivesTheQuickest) {
  const std::map<size_t, Duration> poor_teams{{1, 1200ms}, {2, 900ms}, {4, 700ms}, {8, 600ms}};
  const std::map<size_t, Duration> crowded_caches{{1, 2800ms}, {2, 1200ms}, {4, 400ms}, {8, 300ms}};
  for (const auto& [takes, best] : {std::pair(poor_teams, 1), {crowded_caches, 4}}) {
    World world(8);
    EXPECT_EQ(width_when_busy(world, takes), best);
    world.pass(8s);
    EXPECT_THAT(world.crew(world.submit(taking(1, "ann", 8))), SizeIs(8));
  }
}

TEST(Cores, NoWidthIsTriedThatWouldOverflowTheCachesManyTimes) {
  World world(32);
  Job job = taking(1, "ann", 32);
  job.bytes = 80 << 20;
  job.working_bytes = 12 << 20;
  std::vector<RunId> runs;
  for (int user = 0; user < 40; ++user) {
    job.user = std::to_string(user);
    runs.push_back(world.submit(job));
  }
  for (const RunId run : runs) {
    const size_t width = world.crew(run).size();
    ASSERT_GE(width, 4);
    finish_after(world, run, width == 4 ? 400ms : 250ms);
  }
}

TEST(Cores, ABusyMachineTakesNoMoreRunsThanItsCachesHold) {
  for (const uint64_t mebibytes : {1, 20}) {
    World world(32);
    Job job = taking(1, "ann", 32);
    job.working_bytes = static_cast<double>(job.bytes = mebibytes << 20);
    const RunId first = world.submit(job);
    std::vector<RunId> runs;
    for (int user = 0; user < 40; ++user) {
      job.user = std::to_string(user);
      runs.push_back(world.submit(job));
    }
    finish_after(world, first, 500ms);
    size_t narrowest = SIZE_MAX;
    for (const RunId run : runs)
      narrowest = std::min(narrowest, world.executing(run) ? world.crew(run).size() : SIZE_MAX);
    EXPECT_LE(narrowest, 32);
    EXPECT_EQ(narrowest >= 8, mebibytes == 20) << narrowest;
  }
}

}  // namespace
}  // namespace loomsplit::coordinator
