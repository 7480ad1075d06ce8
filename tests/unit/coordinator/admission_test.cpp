#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

/// Lets the one executing run work for a second, and finishes it.
RunId finish_current(World& world) {
  const RunId run = world.workers[0].attempts.begin()->first;
  world.pass(1s);
  world.finish(run);
  return run;
}

/// The search for a width may also compile a plan for one worker.
std::vector<partition::Target> wide_plans(const World& world) {
  std::vector<partition::Target> targets = world.compiled;
  std::erase_if(targets, [](const partition::Target& target) { return target.machines.size() == 1; });
  return targets;
}

TEST(Width, IsTheDevicesCappedByTheOptionTheUserAndTheCluster) {
  World world(8, {.runs_per_worker = 8});
  EXPECT_EQ(world.crew(world.submit({.devices = 3})).size(), 3);
  EXPECT_EQ(world.crew(world.submit({.devices = 3, .options = {.workers = 7}})).size(), 3);
  EXPECT_EQ(world.crew(world.submit({.devices = 64, .options = {.workers = 7}})).size(), 7);
  EXPECT_EQ(world.crew(world.submit({.devices = 64})).size(), 8);
  world.ask(call::Limits{"bob", UserLimits{.max_workers = 5}});
  EXPECT_EQ(world.crew(world.submit({.devices = 64, .user = "bob"})).size(), 5);
  EXPECT_THAT(world.view(world.submit({.user = "bob"})).waiting->reason, HasSubstr("at most 5 workers"));
}

TEST(Width, ARunsSizeOfTeamOutlastsTheSchedulerAndYieldsToTheClusters) {
  for (const uint32_t forced : {0, 1}) {
    World world(4, {.team = forced});
    world.submit({.devices = 4, .options = {.team = 2}});
    world.replace_scheduler();
    world.compiled.clear();
    for (size_t worker = 0; worker < 3; ++worker) world.join(worker);
    world.pass(5s);
    ASSERT_FALSE(world.compiled.empty());
    for (const partition::Target& target : world.compiled) EXPECT_EQ(target.team, forced == 0 ? 2 : 1);
  }
}

TEST(Width, WaitsForWorkersThatAreStillJoining) {
  World world(4);
  const RunId run = world.submit({.devices = 4});
  world.replace_scheduler();
  for (size_t i = 0; i < 4; ++i) {
    EXPECT_FALSE(world.executing(run));
    world.pass(1s);
    world.join(i);
  }
  world.pass(kForClaims);
  EXPECT_EQ(world.crew(run).size(), 4);

  world.replace_scheduler();
  world.join(0);
  world.pass(kTick);
  EXPECT_THAT(world.view(run).waiting->reason, HasSubstr("still joining"));
  world.pass(2500ms);
  EXPECT_EQ(world.crew(run).size(), 1);
}

TEST(Width, ARestartWaitsForNoMoreWorkersThanTheLastSchedulerHad) {
  World world(4);
  world.policy.expected_workers = 0;
  const RunId run = world.submit({.devices = 64});
  world.pass(1s);
  world.replace_scheduler();
  for (size_t i = 0; i < 4; ++i) {
    world.pass(1s);
    EXPECT_FALSE(world.executing(run));
    world.join(i);
  }
  world.pass(kForClaims);
  EXPECT_EQ(world.crew(run).size(), 4);
}

TEST(Placement, PrefersIdleWorkersThenFewMachinesInRankOrder) {
  World world(24, {}, /*per_machine=*/8);
  EXPECT_THAT(world.crew(world.submit({.devices = 5})), ElementsAre(0, 1, 2, 3, 4));
  EXPECT_THAT(world.crew(world.submit({.devices = 4})), ElementsAre(8, 9, 10, 11));
  EXPECT_THAT(world.crew(world.submit({.devices = 3})), ElementsAre(5, 6, 7));
  EXPECT_THAT(world.crew(world.submit({.devices = 10})), ElementsAre(16, 17, 18, 19, 20, 21, 22, 23, 12, 13));
  EXPECT_THAT(world.compiled.back().machines, ElementsAre(0, 0, 0, 0, 0, 0, 0, 0, 1, 1));
  EXPECT_THAT(world.crew(world.submit({.devices = 3})), ElementsAre(8, 14, 15));
}

TEST(Placement, RunsThatShareMachinesStartAtDifferentOnes) {
  World world(6, {}, /*per_machine=*/2);
  EXPECT_THAT(world.crew(world.submit({.devices = 6})), ElementsAre(0, 1, 2, 3, 4, 5));
  EXPECT_THAT(world.crew(world.submit({.devices = 6})), ElementsAre(2, 3, 4, 5, 0, 1));
  EXPECT_EQ(wide_plans(world).size(), 1);
}

/// Three machines of four workers, a round trip of 1,024 microseconds apart.
class DistantMachines : public ::testing::Test {
 protected:
  DistantMachines() {
    world.round_trip_us = 1024;
    world.pass(1s);
  }
  std::vector<size_t> crew_of(const Job& job) { return world.crew(world.submit(job)); }

  World world{12, {.runs_per_worker = 3, .express_workers = 0}, /*per_machine=*/4};
};

TEST_F(DistantMachines, ALightRunGetsTheLeastBusyMachine) {
  const Job light{.devices = 12, .work_us = 2000};
  EXPECT_THAT(crew_of(light), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(crew_of(light), ElementsAre(4, 5, 6, 7));
  EXPECT_THAT(crew_of(light), ElementsAre(8, 9, 10, 11));
  EXPECT_THAT(crew_of(light), ElementsAre(0, 1, 2, 3));
}

TEST_F(DistantMachines, AHeavyRunGetsThemAllAndSaysWhatElseItCouldHaveHad) {
  const RunId run = world.submit({.devices = 12, .work_us = 48'000});
  EXPECT_EQ(world.crew(run).size(), 12);
  const partition::PlacementReport placement = world.view(run).report->placement;
  EXPECT_DOUBLE_EQ(placement.chosen.prediction.iteration, 5024e-6);
  EXPECT_THAT(placement.alternatives, ::testing::Contains(::testing::Field(&partition::PlacementOption::workers, 4)));
  world.finish(run);
  EXPECT_EQ(world.durable_detail(run).report.placement.chosen.machines, 3);
}

TEST_F(DistantMachines, ARunKeepsTheWidthThatItAskedFor) {
  world.submit({.devices = 1});
  EXPECT_EQ(crew_of({.devices = 12, .work_us = 10, .options = {.workers = 12}}).size(), 12);
}

TEST_F(DistantMachines, ARunTakesIdleWorkersRatherThanSlowOthersDown) {
  EXPECT_EQ(crew_of({.devices = 4}).size(), 4);
  EXPECT_THAT(crew_of({.devices = 12, .work_us = 1e6}), ElementsAre(4, 5, 6, 7, 8, 9, 10, 11));
}

TEST_F(DistantMachines, ARunThatOthersWaitBehindWastesFewWorkers) {
  const Job job{.devices = 12, .work_us = 12'000};
  std::vector<RunId> runs(60);
  for (RunId& run : runs) run = world.submit(job);
  EXPECT_EQ(world.crew(runs.front()).size(), 12);
  EXPECT_FALSE(world.executing(runs.back()));
  for (const RunId run : std::span(runs).first(10)) world.finish(run);
  EXPECT_LE(world.crew(runs[10]).size(), 4);
}

TEST_F(DistantMachines, ALightRunSharesOneMachineRatherThanSpanIdleWorkers) {
  for (int i = 0; i < 3; ++i) world.submit({.devices = 3});
  EXPECT_THAT(crew_of({.devices = 3, .work_us = 10, .options = {.workers = 3}}), ElementsAre(0, 1, 3));
}

TEST_F(DistantMachines, ALightRunThatOneMachineLacksMemoryForGetsAsManyAsItNeeds) {
  EXPECT_EQ(crew_of({.devices = 12, .bytes = 6 * kWorkerMemory, .work_us = 10}).size(), 8);
}

TEST_F(DistantMachines, ALightRunWaitsWhenNoMachineHasASlotAndTakesTheFirstThatHas) {
  const Job light{.devices = 4, .work_us = 10, .options = {.workers = 4}};
  std::vector<RunId> runs(10);
  for (RunId& run : runs) run = world.submit(light);
  EXPECT_FALSE(world.executing(runs.back()));
  world.finish(runs[1]);
  EXPECT_THAT(world.crew(runs.back()), ElementsAre(4, 5, 6, 7));
}

TEST_F(DistantMachines, ALightRunGetsTheQuickestMachine) {
  world.crash(8);
  world.workers[8].hello.speed.arithmetic = 2;
  for (size_t worker = 9; worker < 12; ++worker) {
    world.crash(worker);
    world.workers[worker].hello.place = worker - 8;
  }
  for (size_t worker = 8; worker < 12; ++worker) world.join(worker);
  EXPECT_THAT(crew_of({.devices = 12, .work_us = 100}), ElementsAre(8, 9, 10, 11));
}

TEST_F(DistantMachines, ARunReturnsToTheWorkersThatHoldItsInputsWhileTheyDo) {
  const RunId other = world.submit({.devices = 4, .user = "bob"});
  const auto crew_of_next = [&] {
    const RunId run = world.submit({.devices = 4, .loading = 100});
    const std::vector<size_t> crew = world.crew(run);
    world.finish(run);
    return crew;
  };
  const std::vector<size_t> first_choice = world.crew(other), holders = crew_of_next();
  ASSERT_NE(holders, first_choice);
  world.finish(other);
  EXPECT_EQ(crew_of_next(), holders);
  world.pass(11min);
  EXPECT_EQ(crew_of_next(), first_choice);
}

TEST_F(DistantMachines, LoadingCountsOnlyForWorkersThatLackTheInputs) {
  Job job{.devices = 64, .work_us = 2000, .loading = 1e4};
  const auto width_of_next = [&] {
    const RunId run = world.submit(job);
    const size_t width = world.crew(run).size();
    world.finish(run);
    return width;
  };
  EXPECT_GT(width_of_next(), 4);
  EXPECT_GT(width_of_next(), 4);
  job.options.workers = 4;
  EXPECT_EQ(width_of_next(), 4);
  job.options.workers.reset();
  EXPECT_EQ(width_of_next(), 4);
}

TEST(Placement, LightRunsDontPileUpOnTheOnlyLargeMachineWhileOthersAreIdle) {
  World world(12, {}, /*per_machine=*/2);
  for (size_t worker = 0; worker < 4; ++worker) {
    world.crash(worker);
    world.workers[worker].hello.machine = "m0";
    world.join(worker);
  }
  world.round_trip_us = 1024;
  world.pass(1s);
  const Job light{.devices = 4, .work_us = 2000};
  EXPECT_THAT(world.crew(world.submit(light)), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(world.crew(world.submit(light)), ElementsAre(4, 5));
}

TEST(Slots, AreMoreWhenWorkersAreOnSeveralMachines) {
  for (const auto& [per_machine, slots] : {std::pair{2, 3}, {1, 16}}) {
    World world(2, {}, per_machine);
    for (int i = 0; i < 20; ++i) world.submit();
    EXPECT_EQ(world.workers[0].attempts.size(), slots);
  }
}

constexpr uint64_t kBlock = 4096;

std::vector<store::ChunkRef> chunk(uint8_t name, uint64_t bytes) { return {{{name}, bytes}}; }

TEST(Quota, TheCommitWeighsOnlyChunksThatAreNewToTheirOwner) {
  World world(4, {.max_bytes_per_user = 100 * kBlock});
  const auto held = chunk(1, 60 * kBlock);
  world.ask(call::ReportStorage{{{"bob", 60 * kBlock}, {"eve", 60 * kBlock}}, {{"bob", CountedChunks(held)}}});
  const auto upload = [&](const std::string& user, const std::vector<store::ChunkRef>& chunks) {
    world.ask(call::Apply{{.chunks = chunks}, world.ask(call::Renew{})}, {user});
  };
  upload("bob", held);
  EXPECT_EQ(kind_thrown([&] { upload("eve", held); }), ErrorKind::refused);
  EXPECT_EQ(kind_thrown([&] { upload("bob", chunk(2, 41 * kBlock)); }), ErrorKind::refused);
  world.replace_scheduler();
  upload("bob", held);
  EXPECT_EQ(kind_thrown([&] { upload("bob", chunk(2, 101 * kBlock)); }), ErrorKind::refused);
}

TEST(Quota, StopsNewRunsOfAUserWhoIsOverItButNotARepeatedKey) {
  World world(4, {.max_bytes_per_user = 1000 * kBlock});
  const RunId run = world.submit({.user = "bob", .key = "first"});
  world.ask(call::ReportStorage{{{"bob", 1000 * kBlock + 1}, {"eve", 900 * kBlock}}});
  EXPECT_THAT(world.try_submit({.user = "bob"}).problem.value().message, HasSubstr("delete uploads or ended runs"));
  EXPECT_EQ(world.submit({.user = "bob", .key = "first"}), run);
  EXPECT_EQ(world.ask(call::Storage{"eve", chunk(1, 100 * kBlock)}, {"eve"}), 900 * kBlock);
  EXPECT_EQ(kind_thrown([&] {
              world.ask(call::Storage{"eve", chunk(1, 100 * kBlock + 1)}, {"eve"});
            }),
            ErrorKind::refused);
  EXPECT_EQ(kind_thrown([&] { world.ask(call::Storage{"bob"}, {"eve"}); }), ErrorKind::denied);
  world.ask(call::Limits{"bob", UserLimits{.max_bytes = 2000 * kBlock}});
  EXPECT_FALSE(world.try_submit({.user = "bob"}).problem);
}

TEST(Quota, OnlyItsOwnerErasesARunAndOnlyOnceItHasEnded) {
  World world(4);
  const RunId run = world.submit({.user = "bob"});
  EXPECT_EQ(kind_thrown([&] { world.ask(call::Erase{run}, {"bob"}); }), ErrorKind::invalid);
  world.finish(run);
  world.ask(call::Erase{run}, {"eve"});
  EXPECT_TRUE(world.records.contains(run));
  for (int repeat = 0; repeat < 2; ++repeat) world.ask(call::Erase{run}, {"bob"});
  EXPECT_THAT(world.records, testing::IsEmpty());
  EXPECT_EQ(world.ask(call::Count{}).unfinished, 0);
  world.replace_scheduler();
  EXPECT_GT(world.submit(), run);
}

TEST(Plans, AreCompiledOnceAndSentOnce) {
  World world(4, {}, /*per_machine=*/2);
  world.hold_compiles = true;
  const RunId first = world.submit();
  const RunId second = world.submit();
  world.hold_compiles = false;
  world.settle();
  EXPECT_NE(world.crew(first), world.crew(second));
  EXPECT_FALSE(world.order(second).plan.empty());
  world.finish(first);
  const RunId third = world.submit();
  EXPECT_EQ(wide_plans(world).size(), 1);
  EXPECT_LE(world.compiled.size(), 2);
  EXPECT_TRUE(world.order(third).plan.empty());
  world.say(world.crew(third)[0], protocol::NeedPlan{world.order(third).attempt});
  EXPECT_FALSE(world.order(third).plan.empty());
}

TEST(Plans, SurviveJitterInTheMeasuredLatency) {
  World world(2, {}, /*per_machine=*/1);
  for (const double round_trip : {170, 190, 250, 120, 5000}) {
    for (size_t i = 0; i < 2; ++i) world.say(i, protocol::WorkerHeartbeat{.round_trip_us = round_trip});
    world.finish(world.submit());
  }
  ASSERT_EQ(wide_plans(world).size(), 2);
  EXPECT_EQ(wide_plans(world)[1].between_machines.latency_us, 2500);
}

TEST(Plans, AreForTheBandwidthThatProbesFound) {
  World world(2, {}, /*per_machine=*/1);
  world.round_trip_us = 1000;
  world.pass(2 * kTick);
  size_t probes = 0;
  while (const size_t bytes = std::exchange(world.workers[1].probed_bytes, 0)) {
    EXPECT_EQ(world.workers[0].probed_bytes, 0) << "probes must not share the scheduler's link";
    world.pause_scheduler(1ms + bytes * (++probes == 1 ? 50ns : 8ns));
    world.say(1, protocol::ProbeHeard{});
  }
  world.submit();
  EXPECT_NEAR(world.compiled.back().between_machines.byte_ns, 8, 0.01);
}

TEST(Plans, UseNoBulletinAmongContainersOfOneName) {
  for (const uint64_t domain : {1, 2}) {
    World world(4);
    world.crash(3);
    world.workers[3].hello.local_domain = domain;
    world.join(3);
    world.pass(10s);
    world.submit({.devices = 4});
    EXPECT_EQ(world.compiled.back().has_bulletin(), domain == 1);
  }
}

TEST(Plans, KnowWhetherTheLinksShareAPort) {
  for (const bool is_shared : {false, true}) {
    World world(4, {}, /*per_machine=*/1);
    world.round_trip_us = 1;
    std::vector<size_t> probed;
    for (int turn = 0; turn < 60; ++turn) {
      if (std::exchange(probed, {}).empty()) world.pass(kTick);
      for (size_t worker = 0; worker < 4; ++worker) {
        if (std::exchange(world.workers[worker].probed_bytes, 0) > 0) probed.push_back(worker);
      }
      world.pause_scheduler(8ms * (is_shared ? probed.size() : 1));
      for (const size_t worker : probed) world.say(worker, protocol::ProbeHeard{});
    }
    world.submit();
    EXPECT_EQ(world.compiled.back().links_at_once, is_shared ? 1 : 4);
  }
}

TEST(Queue, GoesByPriorityThenAgeAndShowsPlaces) {
  World world(2, exclusive());
  world.submit();
  const RunId plain = world.submit();
  const RunId low = world.submit({.options = {.priority = -1}});
  const RunId high = world.submit({.options = {.priority = 1}});
  EXPECT_THAT(world.view(high).waiting->reason, HasSubstr("free slot on 2 workers"));
  EXPECT_EQ(world.view(low).waiting->place, 3);
  finish_current(world);
  for (const RunId expected : {high, plain, low}) EXPECT_EQ(finish_current(world), expected);
}

TEST(Queue, DividesTheClusterByShares) {
  World world(2, exclusive());
  world.ask(call::Limits{"bob", UserLimits{.share = 3}});
  for (const char* user : {"ann", "bob"}) {
    for (int i = 0; i < 100; ++i) world.submit({.user = user});
  }
  int bobs = 0;
  for (int i = 0; i < 100; ++i) bobs += world.record(finish_current(world)).user == "bob" ? 1 : 0;
  EXPECT_NEAR(bobs, 75, 4);
}

TEST(Queue, ASmallRunOfAnotherUserStartsAtOnceInAFullCluster) {
  World world(16, {.runs_per_worker = 2});
  for (int i = 0; i < 100; ++i) world.submit({.devices = 16});
  EXPECT_EQ(world.workers[0].attempts.size(), 2);
  EXPECT_TRUE(world.executing(world.submit({.user = "bob"})));
  EXPECT_FALSE(world.executing(world.submit({.user = "bob"})));
  EXPECT_FALSE(world.executing(world.submit({.devices = 16, .user = "cy"})));
}

TEST(Queue, AStreamOfNewcomersDoesNotStarveAWideRun) {
  World world(4, exclusive());
  std::deque<RunId> narrow;
  for (int i = 0; i < 4; ++i) narrow.push_back(world.submit({.devices = 1}));
  const RunId wide = world.submit({.devices = 4});
  for (int i = 0; i < 4; ++i) {
    EXPECT_FALSE(world.executing(world.submit({.devices = 1, .user = std::to_string(i)})));
    world.finish(narrow[i]);
  }
  EXPECT_TRUE(world.executing(wide));
}

TEST(Queue, AReservationHoldsOneSlotAndNoMore) {
  World world(2, {.runs_per_worker = 2, .express_workers = 0});
  const RunId stays = world.submit({.devices = 1});
  const RunId leaves = world.submit({.devices = 1});
  world.submit({.devices = 1});
  world.finish(leaves);
  const RunId wide = world.submit();
  EXPECT_TRUE(world.executing(world.submit({.devices = 1, .user = "bob"})));
  EXPECT_FALSE(world.executing(world.submit({.devices = 1, .user = "cy"})));
  world.finish(stays);
  EXPECT_TRUE(world.executing(wide));
}

TEST(Memory, ARunWaitsUntilItFitsAndSmallOnesLeaveItRoom) {
  World world(1, {.runs_per_worker = 8});
  const RunId first = world.submit({.bytes = kWorkerMemory / 2});
  const RunId large = world.submit({.bytes = kWorkerMemory * 9 / 10, .user = "bob"});
  EXPECT_THAT(world.view(large).waiting->reason, HasSubstr("900.0 MiB"));
  EXPECT_FALSE(world.executing(world.submit({.bytes = kWorkerMemory / 4, .user = "cy"})));
  world.finish(first);
  EXPECT_TRUE(world.executing(large));
  EXPECT_EQ(world.record(large).attempts, 1);
}

TEST(Memory, AReservationLetsInWhatCannotDelayIt) {
  World world(1, {.runs_per_worker = 5, .express_workers = 0});
  const auto percent = [](uint64_t share) { return kWorkerMemory / 100 * share; };
  const RunId first = world.submit({.bytes = percent(30)});
  const RunId second = world.submit({.bytes = percent(30)});
  world.submit({.bytes = percent(30)});
  const RunId large = world.submit({.bytes = percent(65), .user = "bob"});
  EXPECT_EQ(world.view(large).waiting->reason, "it needs 650.0 MiB of free memory on 1 worker");
  EXPECT_THAT(world.view(world.submit({.bytes = percent(6), .user = "cy"})).waiting->reason, HasSubstr("reserved"));
  EXPECT_TRUE(world.executing(world.submit({.bytes = percent(2), .user = "di"})));
  const RunId behind = world.submit({.bytes = percent(2), .user = "bob"});
  world.pass(300ms);
  EXPECT_TRUE(world.executing(behind));
  world.finish(first);
  world.finish(second);
  EXPECT_TRUE(world.executing(large));
}

TEST(Queue, PastUsageDelaysARunOnlySoLong) {
  World world(2, exclusive());
  const RunId past = world.submit();
  world.pass(60s);
  const RunId next = world.submit();
  world.submit({.user = "bob"});
  world.finish(past);
  EXPECT_FALSE(world.executing(next));
  for (int second = 0; second < 11 && !world.executing(next); ++second) {
    world.submit({.user = std::to_string(second)});
    finish_current(world);
  }
  EXPECT_TRUE(world.executing(next));
}

TEST(Queue, LongOverdueRunsFollowEachOtherClosely) {
  World world(2, exclusive());
  const std::vector<std::string> users{"ann", "bob", "cy", "dee"};
  for (const std::string& user : users) {
    const RunId past = world.submit({.user = user});
    world.pass(20s);
    world.finish(past);
  }
  world.submit({.user = "newcomer"});
  std::vector<RunId> waiting;
  for (const std::string& user : users) waiting.push_back(world.submit({.user = user}));
  for (int second = 0; second < 30; ++second) {
    world.submit({.user = std::to_string(second)});
    finish_current(world);
  }
  for (const RunId run : waiting) EXPECT_EQ(world.record(run).attempts, 1);
}

/// Each of `users` has a sweep of runs that need all eight workers.
void start_wide_sweeps(World& world, int users) {
  for (int user = 0; user < users; ++user) {
    for (int i = 0; i < 20; ++i) world.submit({.devices = 8, .user = "wide" + std::to_string(user)});
  }
}

TEST(Queue, LaterAndWiderRunsDontKeepANarrowerOneWaiting) {
  World world(8, exclusive());
  const RunId past = world.submit({.devices = 8});
  world.pass(60s);
  start_wide_sweeps(world, 20);
  world.finish(past);
  for (int second = 0; second < 20; ++second) finish_current(world);
  const RunId narrower = world.submit({.devices = 5});
  for (int second = 0; second < 24; ++second) finish_current(world);
  EXPECT_EQ(world.record(narrower).attempts, 1);
}

TEST(Queue, RunsThatAreLongOverdueTogetherTakeEveryOtherTurn) {
  World world(2, exclusive());
  std::vector<RunId> waiting;
  for (int user = 0; user < 8; ++user) {
    const RunId past = world.submit({.user = "old" + std::to_string(user)});
    world.pass(10s);
    world.finish(past);
  }
  world.submit({.user = "newcomer", .options = {.checkpoint_every = 0}});
  for (int user = 0; user < 8; ++user) waiting.push_back(world.submit({.user = "old" + std::to_string(user)}));
  world.pass(20s);
  for (int user = 0; user < 20; ++user) world.submit({.user = std::to_string(user)});
  std::string turns;
  for (int turn = 0; turn < 16; ++turn) {
    world.pass(300ms);
    world.finish(world.workers[0].attempts.begin()->first);
    turns += std::ranges::count(waiting, world.workers[0].attempts.begin()->first) > 0 ? 'o' : 'n';
  }
  EXPECT_EQ(turns, "oonononononononn");  // The first has been favoured since it was overdue.
}

TEST(Memory, ARunThatCanNeverFitFailsAndLetsTheNextGo) {
  World world(2);
  const RunId huge = world.submit({.bytes = kWorkerMemory * 3});
  EXPECT_EQ(world.record(huge).state, RunState::failed);
  EXPECT_THAT(world.record(huge).error, HasSubstr("1500.0 MiB of memory on each of 2 workers"));
  EXPECT_TRUE(world.executing(world.submit()));
}

TEST(Memory, ARunThatNoLongerFitsWaitsForALostWorker) {
  World world(2);
  const RunId run = world.submit({.bytes = kWorkerMemory * 3 / 2});
  world.crash(1);
  world.pass(5s);
  EXPECT_THAT(world.view(run).waiting->reason, HasSubstr("waits for more workers"));
  world.join(1);
  EXPECT_EQ(world.crew(run).size(), 2);
}

TEST(Queue, AGraphIsReadAgainOnceTheStoreIsBack) {
  World world(2);
  world.store_down = true;
  const RunId run = world.submit();
  EXPECT_THAT(world.view(run).waiting->reason, HasSubstr("the store is down"));
  world.store_down = false;
  world.pass(1100ms);
  EXPECT_TRUE(world.executing(run));
}

TEST(Drain, MovesRunsOffWithoutAStrikeAndOutlivesTheScheduler) {
  World world(4, {}, /*per_machine=*/2);
  const RunId run = world.submit({.devices = 4});
  world.ask(call::Drain{"m0"});
  world.pass(kTick);
  EXPECT_THAT(world.crew(run), ElementsAre(2, 3));
  EXPECT_EQ(world.record(run).strikes, 0);
  world.replace_scheduler();
  for (size_t i = 0; i < 4; ++i) world.join(i);
  world.pass(kForClaims);
  EXPECT_EQ(world.ask(call::Workers{})[0].state, "drained");

  world.ask(call::Drain{"m1"});
  world.pass(1s);
  EXPECT_THAT(world.crew(run), ElementsAre(2, 3)) << "with nowhere to go it stays";
  world.ask(call::Drain{"m0", false});
  world.pass(kTick);
  EXPECT_THAT(world.crew(run), ElementsAre(0, 1));
  EXPECT_EQ(kind_thrown([&] { world.ask(call::Drain{"nobody"}); }), ErrorKind::not_found);
}

}  // namespace
}  // namespace loomsplit::coordinator
