// Every wait has a bound, and a run that fits somewhere runs.
#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

using ::testing::SizeIs;

/// The runs iterate, and take a checkpoint when they are told to stop.
void work(World& world, Duration duration) {
  for (; duration > Duration{}; duration -= kTick) {
    for (FakeWorker& worker : world.workers) {
      for (const auto& [run, order] : worker.attempts)
        worker.pulses[order.attempt] = {order.attempt, true, {.loops = {{kInner, 0, 1}}}};
    }
    world.pass(kTick);
    for (FakeWorker& worker : world.workers) {
      for (const RunId run : std::exchange(worker.stopping, {})) world.checkpoint(run, {kOuter, {}, 1});
    }
  }
}

TEST(Room, ARunMakesWayForAnotherUsersRestart) {
  World world(2);
  const RunId hers = world.submit({.devices = 1, .bytes = kWorkerMemory * 3 / 4});
  const RunId his = world.submit({.devices = 1, .bytes = kWorkerMemory * 3 / 4, .user = "bob"});
  work(world, 5s);
  world.crash(world.crew(hers).at(0));
  work(world, 3s);
  EXPECT_TRUE(world.executing(hers));
  EXPECT_THAT(world.record(his).moves, SizeIs(1));
}

TEST(Room, AQueuedRunDoesNotTakeThatOfARestartWhichIsBeingCompiled) {
  World world(4);
  const Job smaller{.devices = 2, .bytes = kWorkerMemory};
  world.finish(world.submit(smaller));
  const RunId run = world.submit({.devices = 4, .bytes = 3 * kWorkerMemory}), queued = world.submit(smaller);
  world.hold_compiles = true;
  world.crash(0);
  world.pass(2s);
  world.hold_compiles = false;
  world.settle();
  EXPECT_TRUE(world.executing(run));
  EXPECT_FALSE(world.executing(queued));
}

TEST(Room, AQueuedRunDoesNotTakeThatOfARestartAfterAPowerCut) {
  World world(4);
  const RunId run = world.submit({.devices = 4, .bytes = 3 * kWorkerMemory});
  const RunId queued = world.submit({.devices = 2, .bytes = kWorkerMemory});
  world.replace_scheduler();
  for (size_t worker = 0; worker < 4; ++worker) {
    world.join(worker);
    world.pass(200ms);
  }
  world.pass(3s);
  EXPECT_TRUE(world.executing(run));
  EXPECT_FALSE(world.executing(queued));
}

TEST(Room, ARunThatHasOvertakenItsUsersRestartMakesWay) {
  World world(4);
  const RunId run = world.submit({.devices = 4, .bytes = kWorkerMemory * 7 / 2});
  const RunId later = world.submit({.devices = 2, .bytes = kWorkerMemory});
  world.crash(0);
  world.pass(2min);
  ASSERT_TRUE(world.executing(later));
  world.join(0);
  work(world, 5s);
  EXPECT_TRUE(world.executing(run));
}

TEST(Room, ARunStaysOnADrainedMachineWhileTheOthersAreFull) {
  World world(2, {}, /*per_machine=*/1);
  const Job job{.devices = 1, .bytes = kWorkerMemory * 3 / 4};
  const RunId run = world.submit(job), other = world.submit(job);
  const size_t own = world.crew(run).at(0);
  world.pass(5s);
  world.ask(call::Drain{world.workers[own].hello.machine});
  world.pass(5s);
  EXPECT_THAT(world.workers[own].stopping, IsEmpty());
  world.finish(other);
  world.pass(11s);
  EXPECT_THAT(world.workers[own].stopping, ElementsAre(run));
}

TEST(Room, NoNewRunTakesWhatADrainedRunIsAboutToMoveTo) {
  World world(2, {}, /*per_machine=*/1);
  const Job job{.devices = 1, .bytes = kWorkerMemory * 3 / 4};
  const RunId run = world.submit(job);
  const size_t own = world.crew(run).at(0);
  world.pass(5s);
  world.ask(call::Drain{world.workers[own].hello.machine});
  world.pass(1s);
  ASSERT_THAT(world.workers[own].stopping, ElementsAre(run));
  EXPECT_FALSE(world.executing(world.submit(job)));
  EXPECT_TRUE(world.executing(world.submit({.devices = 1, .bytes = kWorkerMemory / 8, .user = "bob"})));
  world.checkpoint(run, {kOuter, {}, 1});
  EXPECT_THAT(world.crew(run), ElementsAre(1 - own));
}

TEST(Room, AMoveWhoseCheckpointDoesNotComeHoldsItsRoomOnlyForATurn) {
  World world(2, {}, /*per_machine=*/1);
  Job job{.devices = 1, .bytes = kWorkerMemory * 3 / 4};
  const RunId run = world.submit(job);
  const std::vector<size_t> crew = world.crew(run);
  world.pass(5s);
  world.ask(call::Drain{world.workers[crew.at(0)].hello.machine});
  world.pass(1s);
  job.user = "bob";
  const RunId later = world.submit(job);
  ASSERT_FALSE(world.executing(later));
  world.pass(kLongestTurn);
  EXPECT_TRUE(world.executing(later));
  world.checkpoint(run, {kOuter, {}, 1});
  EXPECT_EQ(world.crew(run), crew);
}

TEST(Room, ARunStaysOnADrainedMachineIfTheOthersFillUpBeforeItsCheckpoint) {
  World world(3, {}, /*per_machine=*/1);
  const Job job{.devices = 1, .bytes = kWorkerMemory * 3 / 4};
  const RunId run = world.submit(job), other = world.submit(job);
  const size_t own = world.crew(run).at(0);
  world.pass(5s);
  world.ask(call::Drain{world.workers[own].hello.machine});
  world.pass(1s);
  ASSERT_THAT(world.workers[own].stopping, ElementsAre(run));
  // A restart comes before a move.
  world.crash(world.crew(other).at(0));
  world.pass(1s);
  ASSERT_TRUE(world.executing(other));
  world.checkpoint(run, {kOuter, {}, 1});
  EXPECT_THAT(world.crew(run), ElementsAre(own));
}

TEST(Room, ARunThatNeedsItsDrainedMachineIsNotSetAside) {
  World world(2, {}, /*per_machine=*/1);
  const RunId run = world.submit({.bytes = kWorkerMemory * 3 / 2});
  world.pass(5s);
  world.ask(call::Drain{"m0"});
  world.submit({.devices = 1, .bytes = kWorkerMemory / 2, .user = "bob"});
  work(world, 5s);
  EXPECT_THAT(world.record(run).moves, IsEmpty());
}

TEST(Memory, ARunTakesFewerWorkersThanItAskedForIfOnlyThatFits) {
  World world(4);
  const RunId run = world.submit({.devices = 4, .bytes = kWorkerMemory * 3 / 4, .gathers = true});
  EXPECT_EQ(world.crew(run).size(), 1);
}

TEST(Room, ALongRunGivesUpTheExpressSlot) {
  World world(1, {.runs_per_worker = 1});
  world.submit({.options = {.checkpoint_every = 0}});
  const RunId old = world.submit({.user = "bob"});
  work(world, 5s);
  ASSERT_TRUE(world.executing(old));
  const RunId brief = world.submit({.user = "cy"});
  work(world, 3s);
  ASSERT_TRUE(world.executing(brief));
  world.finish(brief);
  EXPECT_TRUE(world.executing(old));
}

TEST(Memory, ANewSchedulerWaitsTenMinutesForWorkersThatItsRunsMayNeed) {
  World world(2);
  const RunId run = world.submit({.bytes = kWorkerMemory * 3 / 2});
  for (const Duration away : {Duration(9min), Duration(11min)}) {
    world.replace_scheduler();
    world.join(0);
    world.pass(away);
    world.join(1);
    EXPECT_EQ(world.executing(run), away < 10min);
  }
  EXPECT_EQ(world.record(run).state, RunState::failed);
}

TEST(Memory, ANewRunWaitsTenMinutesForAWorkerThatWasLostBeforeTheElection) {
  World world(2);
  world.pass(1s);
  world.crash(1);
  world.replace_scheduler();
  world.join(0);
  const RunId run = world.submit({.bytes = kWorkerMemory * 3 / 2});
  const RunId hopeless = world.submit({.bytes = 40 * kWorkerMemory, .user = "bob"});
  world.pass(9min);
  EXPECT_EQ(world.record(run).state, RunState::queued);
  EXPECT_EQ(world.record(hopeless).state, RunState::failed);
  world.pass(2min);
  EXPECT_EQ(world.record(run).state, RunState::failed);
}

TEST(Memory, ARunThatOnceWaitedForRoomRestartsOnSmallerWorkers) {
  World world(2, {}, /*per_machine=*/1);
  world.crash(1);
  const Job job{.devices = 1, .bytes = kWorkerMemory / 4, .bytes_if_roomy = kWorkerMemory * 3 / 4};
  const RunId first = world.submit(job), run = world.submit(job);
  ASSERT_FALSE(world.executing(run));
  world.finish(first);
  world.workers[1].hello.memory_bytes = kWorkerMemory / 2;
  world.join(1);
  world.crash(0);
  EXPECT_THAT(world.crew(run), ElementsAre(1));
}

TEST(Memory, ARestartMakesDoWithTheWorkersThatHaveRoom) {
  World world(4, {}, /*per_machine=*/2);
  world.ask(call::Drain{"m1"});
  const RunId run = world.submit({.devices = 4, .bytes = kWorkerMemory});
  world.ask(call::Drain{"m1", false});
  ASSERT_THAT(world.crew(world.submit({.bytes = 2 * kWorkerMemory})), ElementsAre(2, 3));
  world.crash(0);
  EXPECT_THAT(world.crew(run), ElementsAre(1));
}

TEST(Memory, ARunTakesTheSmallerWorkersAgainOnceThereAreEnough) {
  World world(6, {}, /*per_machine=*/1);
  for (size_t small = 1; small < 6; ++small) {
    world.crash(small);
    world.workers[small].hello.memory_bytes = kWorkerMemory / 4;
  }
  world.join(1);
  const RunId run = world.submit({.devices = 6, .bytes = kWorkerMemory * 9 / 10});
  world.pass(5s);
  ASSERT_THAT(world.crew(run), ElementsAre(0));
  for (size_t small = 2; small < 6; ++small) world.join(small);
  world.say(0, protocol::AttemptFailed{world.order(run).attempt, protocol::FailureKind::store_full});
  EXPECT_EQ(world.crew(run).size(), 6);
}

TEST(Memory, ARunLeavesOutTheWorkersThatAreTooSmallForIt) {
  for (const std::optional<uint32_t> workers : {std::optional<uint32_t>(), std::optional(5U)}) {
    World world(5, {}, /*per_machine=*/1);
    for (const size_t small : {0, 2}) {
      world.crash(small);
      world.workers[small].hello.memory_bytes = kWorkerMemory / 10 * (small == 0 ? 1 : 6);
      world.join(small);
    }
    world.pass(5s);
    const RunId run =
        world.submit({.devices = 5, .bytes = kWorkerMemory * 5 / 2, .work_us = 1e5, .options = {.workers = workers}});
    EXPECT_THAT(world.crew(run), ::testing::UnorderedElementsAre(1, 3, 4));
    world.crash(4);
    world.pass(5s);
    EXPECT_THAT(world.view(run).waiting.value().reason, HasSubstr("waits for more workers"));
    world.join(4);
    world.pass(kTick);
    EXPECT_EQ(world.crew(run).size(), 3);
  }
}

TEST(Memory, ARunWaitsForAFewLargeWorkersThoughItHasAllTheSmallOnesThatItAskedFor) {
  World world(4, {}, /*per_machine=*/1);
  for (const size_t small : {1, 2, 3}) {
    world.crash(small);
    world.workers[small].hello.memory_bytes = kWorkerMemory / 10;
    world.join(small);
  }
  world.pass(5s);
  world.ask(call::Drain{"m0"});
  const RunId run = world.submit({.devices = 3, .bytes = kWorkerMemory / 2, .options = {.workers = 3}});
  EXPECT_EQ(world.record(run).state, RunState::queued);
  world.ask(call::Drain{"m0", false});
  world.pass(kTick);
  EXPECT_THAT(world.crew(run), ElementsAre(0));
}

TEST(Memory, ARunThatIsFarTooLargeWaitsForNoDrainedWorker) {
  World world(4, {}, /*per_machine=*/1);
  world.ask(call::Drain{"m0"});
  EXPECT_EQ(world.record(world.submit({.devices = 64, .bytes = 40 * kWorkerMemory})).state, RunState::failed);
}

TEST(Queue, SmallRunsSoonPassOneThatAwaitsWorkersAndLaterAllDo) {
  World world(4, {.express_workers = 1}, /*per_machine=*/1);
  world.ask(call::Drain{"m0"});
  const Job large{.devices = 4, .bytes = kWorkerMemory * 7 / 2};
  const RunId first = world.submit(large), wide = world.submit({.devices = 3}), small = world.submit({.devices = 1});
  world.pass(2s);
  EXPECT_TRUE(world.executing(small));
  world.finish(small);
  world.pass(2s);
  EXPECT_FALSE(world.executing(wide));
  world.pass(20s);
  EXPECT_TRUE(world.executing(wide));
  for (int i = 0; i < 10; ++i) world.submit(large);
  const RunId last = world.submit({.devices = 3});
  world.pass(1s);
  EXPECT_TRUE(world.executing(last));
  world.ask(call::Drain{"m0", false});
  world.pass(kTick);
  EXPECT_TRUE(world.executing(first));
}

TEST(Queue, ASmallRunPassesOneThatIsBeingCompiled) {
  World world(2);
  world.finish(world.submit());
  world.hold_compiles = true;
  world.submit({.bytes = 1});
  const RunId small = world.submit();
  EXPECT_FALSE(world.executing(small));
  world.pass(2s);
  EXPECT_TRUE(world.executing(small));
}

TEST(Queue, ASmallRunPassesSweepsThatAreBeingCompiledFromAnyPlace) {
  World world(2);
  world.finish(world.submit());
  world.hold_compiles = true;
  for (int i = 0; i < 50; ++i) world.submit({.bytes = 1});
  const RunId small = world.submit();
  for (int i = 0; i < 50; ++i) world.submit({.bytes = 2});
  world.pass(2s);
  EXPECT_TRUE(world.executing(small));
}

TEST(Width, ARestartKeepsItsPartOfItsUsersMostWorkers) {
  World world(4);
  world.ask(call::Limits{"ann", UserLimits{.max_workers = 2}});
  const RunId first = world.submit(), second = world.submit({.devices = 1});
  world.replace_scheduler();
  for (size_t i = 0; i < 4; ++i) world.join(i);
  world.pass(5s);
  EXPECT_TRUE(world.executing(first));
  EXPECT_FALSE(world.executing(second));
}

TEST(Width, ARestartWidensNoFurtherThanItsUsersMostWorkers) {
  World world(4, {}, /*per_machine=*/1);
  world.ask(call::Limits{"ann", UserLimits{.max_workers = 4}});
  for (const char* machine : {"m2", "m3"}) world.ask(call::Drain{machine});
  const Job job{.devices = 4, .work_us = 1e5, .options = {.workers = 4}};
  const RunId first = world.submit(job), second = world.submit(job);
  ASSERT_EQ(world.crew(first).size() + world.crew(second).size(), 4);
  for (const char* machine : {"m2", "m3"}) world.ask(call::Drain{machine, false});
  world.crash(0);
  world.pass(1s);
  EXPECT_EQ(world.crew(first).size(), 2);
  EXPECT_EQ(world.crew(second).size(), 2);
}

}  // namespace
}  // namespace loomsplit::coordinator
