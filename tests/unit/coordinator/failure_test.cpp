#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

using protocol::AttemptFailed;
using protocol::FailureKind;

TEST(Failure, ACrashRestartsAtOnceOnTheOthersEvenInAFullCluster) {
  World world(4, exclusive());
  const RunId run = world.submit();
  world.submit();
  const RunId queued = world.submit({.user = "bob"});
  world.crash(0);
  EXPECT_EQ(world.crew(run).size(), 2);
  EXPECT_FALSE(world.executing(queued));
  EXPECT_EQ(world.record(run).attempts, 2);
  EXPECT_EQ(world.record(run).failures.at(0).worker, "m0/0");
}

TEST(Failure, ACrashDuringTheCompileCostsNoAttempt) {
  World world(3);
  world.hold_compiles = true;
  const RunId run = world.submit({.devices = 3});
  world.crash(1);
  world.hold_compiles = false;
  world.settle();
  EXPECT_THAT(world.crew(run), ElementsAre(0, 2));
  EXPECT_EQ(world.record(run).attempts, 1);
}

TEST(Failure, ARunThatKeepsItsWidthRestartsWithNoNewSearch) {
  World world(3, {}, /*per_machine=*/2);
  const RunId run = world.submit({.devices = 2});
  world.hold_compiles = true;
  world.crash(0);
  EXPECT_EQ(world.view(run).waiting->reason, "it is being compiled for 2 workers");
}

TEST(Failure, SilenceIsNoticedAtTheTimeoutAndTheRestartAvoidsOtherSilentWorkers) {
  World world(4);
  const RunId run = world.submit({.devices = 4});
  world.workers[1].beating = false;
  world.pass(400ms);
  world.workers[2].beating = false;
  world.pass(2500ms);
  EXPECT_EQ(world.record(run).attempts, 1);
  world.pass(200ms);
  EXPECT_THAT(world.crew(run), ElementsAre(0, 3));
  EXPECT_EQ(world.record(run).failures.at(0).cause, "went silent");
}

TEST(Failure, AWorkerThatFallsSilentBeforeItTellsOfALoopIsPlacedByTheOthers) {
  World world(2);
  const RunId run = world.submit({.devices = 2});
  const protocol::AttemptId attempt = world.order(run).attempt;
  world.workers[0].pulses[attempt] = {attempt, true, {.loops = {{.loop = kOuter, .iteration = 7}}}};
  world.workers[1].beating = false;
  world.pass(4s);
  EXPECT_THAT(world.record(run).failures.at(0).cause,
              testing::MatchesRegex("went silent .while others were in .* iteration 7."));
}

TEST(Failure, TheSchedulersOwnPauseCondemnsNobody) {
  World world(2);
  const RunId run = world.submit();
  world.pause_scheduler(60s);
  world.settle();
  world.pass(5s);
  EXPECT_EQ(world.record(run).attempts, 1);
}

TEST(Failure, ASchedulerSendsHeartbeatsAfterEachPause) {
  World world(1);
  for (int pause = 0; pause < 5; ++pause) {
    world.workers[0].heartbeats = 0;
    world.pause_scheduler(1s);
    world.settle();
    EXPECT_EQ(world.workers[0].heartbeats, 1);
  }
}

TEST(Failure, PausesAddUpWhileNoHeartbeatGetsOut) {
  World world(0);
  AwakeClock clock(world);
  ASSERT_TRUE(clock.beat());
  for (const bool too_long : {false, true}) {
    world.pause_scheduler(2s);
    clock.now();
    EXPECT_EQ(clock.overslept(), too_long);
  }
  // What came meanwhile is still unread after one more.
  world.pause_scheduler(2s);
  clock.now();
  EXPECT_TRUE(clock.has_just_woken());
}

TEST(Failure, WorkersThatGaveUpOnAPausedSchedulerAreWaitedFor) {
  World world(3);
  const RunId run = world.submit({.devices = 3});
  world.pause_scheduler(4s);
  for (size_t i = 0; i < 3; ++i) world.crash(i);
  for (size_t i = 0; i < 3; ++i) world.join(i);
  world.pass(kForClaims);
  EXPECT_EQ(world.crew(run).size(), 3);
  EXPECT_EQ(world.record(run).attempts, 2);
}

TEST(Failure, AStuckWorkerSitsOutUntilItRecovers) {
  World world(3);
  const RunId run = world.submit({.devices = 3});
  world.workers[2].stuck = true;
  world.pass(kTick);
  EXPECT_THAT(world.crew(run), ElementsAre(0, 1));
  world.workers[2].stuck = false;
  world.pass(kTick);
  EXPECT_EQ(world.crew(world.submit({.devices = 3})).size(), 3);
}

TEST(Failure, TheWatchdogSparesALongKernel) {
  World world(2);
  const RunId run = world.submit();
  world.workers[0].working = false;
  world.pass(60s);
  EXPECT_EQ(world.record(run).attempts, 1);
  world.workers[1].working = false;
  world.pass(kWatchdogTimeout + 2 * kTick);
  EXPECT_EQ(world.record(run).attempts, 2);
}

TEST(Failure, HeartbeatsMayWaitBehindBytesThatComeButNotBehindThoseThatGo) {
  World world(2);
  const RunId run = world.submit();
  world.workers[0].working = world.workers[1].beating = false;
  const auto transfer = [&](int seconds, bool from_worker) {
    for (int second = 0; second < seconds; ++second) {
      world.note_transfer(1, from_worker);
      world.pass(1s);
    }
  };
  transfer(30, /*from_worker=*/true);
  EXPECT_THAT(world.record(run).failures, IsEmpty());
  transfer(3, /*from_worker=*/false);
  EXPECT_EQ(world.record(run).failures.size(), 1);
}

TEST(Failure, TheWatchdogSparesAnAttemptWhoseOrderIsOnItsWay) {
  World world(1);
  const RunId run = world.submit({.devices = 1});
  world.workers[0].beating = false;
  for (int second = 0; second < 30; ++second) {
    world.say(0, protocol::WorkerHeartbeat{});
    world.note_transfer(0, /*from_worker=*/false);
    world.pass(1s);
  }
  EXPECT_THAT(world.record(run).failures, IsEmpty());
}

TEST(Failure, AWorkerIsToldThatItIsMissedWellBeforeItIsLost) {
  World world(2);
  world.workers[1].beating = false;
  world.pass(1800ms);
  EXPECT_FALSE(world.workers[0].is_missed);
  EXPECT_TRUE(world.workers[1].is_missed);
}

TEST(Failure, MessagesOfAnOldAttemptChangeNothing) {
  World world(3);
  const RunId run = world.submit();
  const auto finished = world.result_of(run, 0);
  const protocol::CheckpointPart part{finished.attempt, {kOuter, {}, 9}};
  world.crash(1);
  world.crash(2);
  world.say(0, part);
  world.say(0, finished);
  world.say(0, AttemptFailed{.attempt = finished.attempt});
  EXPECT_EQ(world.record(run).state, RunState::running);
  EXPECT_THAT(world.durable_detail(run).checkpoints, IsEmpty());
}

void report_iterations(World& world, RunId run, uint64_t iterations) {
  const protocol::AttemptPulse pulse{world.order(run).attempt, true, {.loops = {{kOuter, 0, iterations}}}};
  for (const size_t worker : world.crew(run)) world.say(worker, protocol::WorkerHeartbeat{{pulse}});
}

TEST(Status, ANewAttemptsNumberComesWithItsOwnCountsWorkersAndCheckpoint) {
  World world(3);
  const RunId run = world.submit({.devices = 3});
  world.checkpoint(run, {kOuter, {}, 7});
  report_iterations(world, run, 9);
  EXPECT_EQ(world.view(run).report->loops->at(kOuter).leader.iterations, 9);

  world.hold_commits = true;
  world.crash(0);
  const auto answer = world.start_call({{"ann"}, call::Outline{run}});
  EXPECT_FALSE(world.executing(run));
  world.hold_commits = false;
  world.settle();
  const RunView view = std::get<RunView>(answer->value());
  EXPECT_EQ(view.record.attempts, 2);
  EXPECT_EQ(view.report->loops->at(kOuter).leader.iterations, 0);
  EXPECT_THAT(view.report->workers, ElementsAre("m0/1", "m0/2"));
  EXPECT_EQ(view.report->resumed_from.at(0).iteration, 7);
  EXPECT_EQ(view.report->activity.checkpoints.size(), 1);
}

TEST(Status, ANewSchedulerShowsNoCountsOfAnAttemptBeforeTheLast) {
  World world(2);
  const RunId run = world.submit();
  report_iterations(world, run, 9);
  world.ask(call::Cancel{run});
  world.ask(call::Resume{run});
  world.store_down = true;
  world.replace_scheduler();
  for (const bool store_down : {true, false}) {
    world.store_down = store_down;
    world.pass(1500ms);
    const RunView view = world.view(run);
    EXPECT_EQ(view.record.attempts, 2);
    EXPECT_THAT(*view.report.value().loops, IsEmpty());
  }
}

TEST(Failure, NoWorkerHearsOfAnAttemptThatEndsBeforeItsNumberIsDurable) {
  World world(3);
  const RunId run = world.submit({.devices = 3});
  world.hold_commits = true;
  world.crash(0);
  world.pass(kWatchdogTimeout + 1s);
  world.crash(1);
  world.hold_commits = false;
  world.settle();
  EXPECT_THAT(world.crew(run), ElementsAre(2));
  EXPECT_EQ(world.record(run).attempts, 3);
}

TEST(Failure, ACompileThatBreaksDownKeepsTheCheckpoints) {
  World world(2);
  const RunId run = world.submit();
  world.checkpoint(run, {kOuter, {}, 7});
  world.compiler_broken = true;
  world.crash(1);
  EXPECT_THAT(world.record(run).error, HasSubstr("compiling failed"));
  world.compiler_broken = false;
  world.ask(call::Resume{run});
  EXPECT_EQ(world.order(run).resumes.at(0).name.iteration, 7);
}

TEST(Failure, TheEarliestFaultEndsTheRunOnceAllWorkersArePastItAndTheLogIsDurable) {
  World world(2);
  const RunId run = world.submit();
  const protocol::AttemptId id = world.order(run).attempt;
  const auto fault = [&](int64_t inner) {
    return protocol::OperationFailed{
        id, {kTake, {{kOuter, 2}, {kInner, inner}}, "index 9 is out of range", moment_of(kTake, 2, inner)}};
  };
  const auto loss = [](int64_t inner) { return protocol::LoggedValue{kLoss, {{kOuter, 2}, {kInner, inner}}, "\1"}; };
  world.say(1, fault(18));
  world.say(1, protocol::Logged{id, {loss(17), loss(18)}, plan::end_of_run()});
  world.say(0, protocol::Logged{id, {}, moment_of(kTake, 2, 17)});
  world.say(0, fault(17));
  world.checkpoint(run, {kOuter, {}, 3});
  EXPECT_TRUE(world.executing(run));
  EXPECT_THAT(world.durable_detail(run).checkpoints, IsEmpty());
  world.store_down = true;
  world.say(0, protocol::Logged{id, {}, plan::end_of_run()});
  EXPECT_EQ(world.record(run).state, RunState::running);
  world.store_down = false;
  world.pass(1s);
  EXPECT_EQ(world.durable_detail(run).log.entries, 1);
  EXPECT_FALSE(world.executing(run));
  for (const char* part : {"take", "solver.py:12", "inner iteration 17", "index 9"}) {
    EXPECT_THAT(world.record(run).error, HasSubstr(part));
  }
  EXPECT_EQ(kind_thrown([&] { world.ask(call::Resume{run}); }), ErrorKind::invalid);
}

TEST(Failure, AWorkerIsBusyUntilItHasLetGoOfACancelledRun) {
  World world(2);
  world.workers[0].lets_go = false;
  const RunId run = world.submit({.devices = 1, .bytes = 1000});
  const protocol::AttemptId id = world.order(run).attempt;
  world.ask(call::Cancel{run});
  const auto first = [&] { return world.ask(call::Workers{}).at(0); };
  EXPECT_EQ(first().state, "busy");
  EXPECT_EQ(first().planned_bytes, 1000);
  EXPECT_THAT(world.crew(world.submit({.devices = 1})), ElementsAre(1));
  world.say(0, protocol::AttemptGone{id});
  EXPECT_EQ(first().state, "idle");
}

TEST(Failure, NonsenseAboutAnAttemptEndsOnlyThatAttempt) {
  World world(1);
  const RunId run = world.submit({.devices = 1}), other = world.submit({.devices = 1});
  world.say(0, protocol::CheckpointPart{world.order(run).attempt, {99, {}, 1}});
  EXPECT_THAT(world.record(run).failures.at(0).cause, HasSubstr("broke the protocol"));
  EXPECT_THAT(world.crew(other), ElementsAre(0));
  EXPECT_EQ(world.record(other).attempts, 1);
}

TEST(Failure, AWorkerThatTalksOtherNonsenseIsDropped) {
  World world(3);
  const RunId run = world.submit({.devices = 3});
  world.say(1, protocol::Hello{});
  EXPECT_THAT(world.crew(run), ElementsAre(0, 2));
}

TEST(Failure, ARunThatKeepsCrashingItsWorkerFailsAndItsBystanderDoesNot) {
  for (const bool culprit_is_first : {true, false}) {
    World world(1, {.max_fruitless_attempts = 3});
    RunId culprit = world.submit({.devices = 1}), bystander = world.submit({.devices = 1});
    if (!culprit_is_first) std::swap(culprit, bystander);
    for (int second = 0; second < 60; ++second) {
      world.pass(1s);
      if (!world.executing(culprit)) continue;
      world.crash(0);
      world.join(0);
    }
    EXPECT_EQ(world.record(culprit).state, RunState::failed);
    // If the bystander is tried first, it is still there at the culprit's next crash, which is then no try alone.
    EXPECT_EQ(world.record(culprit).attempts, 3 + 3 + (culprit_is_first ? 0 : 1));
    EXPECT_TRUE(world.executing(bystander));
    EXPECT_LT(world.record(bystander).strikes, 3);
  }
}

TEST(Failure, AnUnrelatedCrashInItsExtraTryDoesNotFailABystander) {
  World world(1, {.max_fruitless_attempts = 3});
  const RunId bystander = world.submit({.devices = 1}), culprit = world.submit({.devices = 1});
  for (int crash = 0; crash < 4; ++crash) {
    world.pass(1s);
    EXPECT_EQ(world.executing(culprit), crash < 3);
    world.crash(0);
    world.join(0);
  }
  world.pass(20s);
  EXPECT_TRUE(world.executing(bystander));
  EXPECT_EQ(world.record(bystander).strikes, 0);
}

TEST(Failure, TheWaitBehindASuspectIsBoundedHoweverSlowItsCrashes) {
  World world(1, {.max_fruitless_attempts = 1});
  const RunId suspect = world.submit({.devices = 1}), other = world.submit({.devices = 1});
  world.pass(10min);
  world.crash(0);
  world.join(0);
  world.pass(kLongestWaitForSuspects - 1s);
  EXPECT_TRUE(world.executing(suspect));
  EXPECT_THAT(world.view(other).waiting.value().reason, HasSubstr("tried without it"));
  world.pass(2s);
  EXPECT_TRUE(world.executing(other));
}

TEST(Failure, ARunThatIsSlowToCrashItsWorkerFailsAndItsBystanderDoesNot) {
  for (const auto& [culprit_is_first, life] : {std::pair(true, 5min), {false, 5min}, {true, 12min}, {false, 12min}}) {
    World world(1, {.max_fruitless_attempts = 1});
    RunId culprit = world.submit({.devices = 1}), bystander = world.submit({.devices = 1});
    if (!culprit_is_first) std::swap(culprit, bystander);
    Duration lived{};
    for (int step = 0; step < 1500 && !has_ended(world.record(culprit).state); ++step) {
      world.pass(10s);
      lived = world.executing(culprit) ? lived + 10s : 0s;
      if (lived <= life) continue;
      world.crash(0);
      world.join(0);
      lived = 0s;
    }
    world.pass(1s);
    EXPECT_EQ(world.record(culprit).state, RunState::failed);
    EXPECT_TRUE(world.executing(bystander));
  }
}

TEST(Failure, AttemptsAreCappedUnlessTheyMakeProgress) {
  World world(1, {.max_fruitless_attempts = 3});
  const RunId run = world.submit();
  const auto stumble = [&] { world.say(0, AttemptFailed{world.order(run).attempt, FailureKind::store, "disk full"}); };
  for (int iteration = 1; iteration < 10; ++iteration) {
    stumble();
    stumble();
    world.checkpoint(run, {kOuter, {}, iteration});
  }
  for (int i = 0; i < 3; ++i) stumble();
  const RunRecord record = world.record(run);
  EXPECT_THAT(record.error, HasSubstr("worker m0/0 couldn't use the store: disk full"));
  EXPECT_TRUE(record.resumable);
  EXPECT_LE(record.failures.size(), 8);
}

TEST(Failure, AWorkerSitsOutIfItAloneCannotUseTheStore) {
  World world(3);
  const RunId run = world.submit({.devices = 3});
  world.store_down = true;
  world.say(1, AttemptFailed{world.order(run).attempt, FailureKind::store});
  world.store_down = false;
  world.pass(1s);
  EXPECT_THAT(world.crew(run), ElementsAre(0, 1, 2));
  world.say(1, AttemptFailed{world.order(run).attempt, FailureKind::store});
  EXPECT_THAT(world.crew(run), ElementsAre(0, 1, 2)) << "the store may just have come back";
  world.say(1, AttemptFailed{world.order(run).attempt, FailureKind::store});
  EXPECT_THAT(world.crew(run), ElementsAre(0, 2));
  world.finish(run);
  EXPECT_THAT(world.crew(world.submit({.devices = 3})), ElementsAre(0, 2));
  world.pass(31s);
  EXPECT_EQ(world.crew(world.submit({.devices = 3})).size(), 3);
}

TEST(Failure, ARunWithNoWorkerLeftEndsAtTheStatedTimeout) {
  World world(1);
  const RunId run = world.submit();
  world.crash(0);
  world.pass(kWorkerWait - 1s);
  EXPECT_EQ(world.view(run).waiting->reason, "no worker is available");
  world.pass(2s);
  EXPECT_EQ(world.record(run).state, RunState::failed);
}

TEST(Cut, BetweenTwoWorkersLeavesOneOutForAWhile) {
  World world(4);
  const RunId run = world.submit({.devices = 4});
  world.complain(run, 1, 2);
  world.pass(600ms);
  EXPECT_THAT(world.crew(run), ElementsAre(0, 1, 3));
  EXPECT_EQ(world.record(run).failures.at(0).cause, "lost contact with m0/1");
  world.finish(run);

  world.pass(31s);
  const RunId next = world.submit({.devices = 4});
  world.complain(next, 1, 2);
  world.pass(45s);
  EXPECT_EQ(world.crew(world.submit({.devices = 4})).size(), 3) << "the second time it is left out for longer";
}

TEST(Cut, BlamesTheWorkerThatManyComplainOfEvenIfItComplainedFirst) {
  World world(5);
  const RunId run = world.submit({.devices = 5});
  world.complain(run, 3, 0);
  world.complain(run, 1, 3);
  world.complain(run, 2, 3);
  world.pass(600ms);
  EXPECT_THAT(world.crew(run), ElementsAre(0, 1, 2, 4));
  EXPECT_EQ(world.record(run).failures.at(0).worker, "m0/3");
}

TEST(Cut, ADeafWorkerThatAccusesOthersIsFoundOnTheSecondTry) {
  World world(4);
  const RunId run = world.submit({.devices = 4});
  for (const size_t accused : {0, 1}) {
    world.complain(run, 3, accused);
    world.pass(600ms);
  }
  EXPECT_THAT(world.crew(run), testing::UnorderedElementsAre(0, 1, 2));
}

TEST(Cut, BetweenMachinesCostsOneAttempt) {
  World world(6, {}, /*per_machine=*/2);
  const RunId run = world.submit({.devices = 6});
  world.complain(run, 1, 2);
  world.pass(600ms);
  EXPECT_THAT(world.crew(run), ElementsAre(0, 1, 4, 5));
}

TEST(Cut, ThroughTheMiddleOfAWideRunCostsOneAttempt) {
  World world(256, {}, /*per_machine=*/1);
  const RunId run = world.submit({.devices = 256});
  for (size_t worker = 0; worker < 256; ++worker) world.complain(run, worker, (worker + 128) % 256);
  world.pass(600ms);
  EXPECT_EQ(world.crew(run).size(), 128);
  EXPECT_EQ(world.record(run).attempts, 2);
}

TEST(Cut, IsNotAssumedForACrashOrASingleReset) {
  World world(3);
  const RunId run = world.submit({.devices = 3});
  world.complain(run, 0, 1, FailureKind::peer_closed);
  world.pass(300ms);
  EXPECT_EQ(world.order(run).attempt.number, 2);
  EXPECT_EQ(world.crew(run).size(), 3);
  world.complain(run, 0, 2, FailureKind::peer_closed);
  world.crash(2);
  EXPECT_THAT(world.crew(run), ElementsAre(0, 1));
  world.complain(run, 0, 1, FailureKind::peer_closed);
  world.pass(300ms);
  EXPECT_THAT(world.crew(run), ElementsAre(0));
}

TEST(Failure, AWorkerOfAnotherBuildGetsNoRuns) {
  World world(2);
  world.replace_scheduler();
  world.workers[1].hello.build = "another";
  world.join(0);
  world.join(1);
  const RunId run = world.submit();
  world.pass(30s);
  EXPECT_THAT(world.crew(run), ElementsAre(0));
}

TEST(Failure, AComplaintFromAWorkerThatHasFinishedRestartsNothing) {
  World world(2);
  const RunId run = world.submit();
  world.say(0, world.result_of(run, 0));
  world.complain(run, 0, 1, protocol::FailureKind::peer_closed);
  world.pass(1s);
  world.say(1, world.result_of(run, 1));
  EXPECT_EQ(world.record(run).state, RunState::succeeded);
  EXPECT_EQ(world.record(run).attempts, 1);
}

TEST(Failure, TheSchedulerProvesItsPlaceByAWriteAfterAPauseAndBeforeACollection) {
  World world(1);
  world.pass(1s);
  const double at_first = world.cluster.age;
  world.ask(call::Count{});
  EXPECT_EQ(world.cluster.age, at_first);
  world.ask(call::FindRoots{});
  const double at_collection = world.cluster.age;
  EXPECT_GT(at_collection, at_first);
  world.pause_scheduler(5s);
  world.ask(call::Count{});
  EXPECT_GT(world.cluster.age, at_collection);
}

}  // namespace
}  // namespace loomsplit::coordinator
