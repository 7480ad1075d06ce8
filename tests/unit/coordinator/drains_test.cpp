// A drain moves a run only if it can go on elsewhere, and a run fails for memory only if it fits nowhere.
#include "unit/coordinator/moves.h"

namespace loomsplit::coordinator {
namespace {

using ::testing::SizeIs;

/// It fits only in a team of four.
const Job kUndivided{.devices = 4, .bytes = kWorkerMemory * 7 / 2, .is_undivided = true};

TEST_F(Moves, ADrainMovesARunAtACheckpoint) {
  World& world = start(2);
  const RunId run = world.submit(heavy(2));
  work(5s);
  world.ask(call::Drain{"m0"});
  work(1s);
  EXPECT_THAT(world.crew(run), ElementsAre(1));
  EXPECT_THAT(world.order(run).resumes, SizeIs(1));
  EXPECT_THAT(world.record(run).failures, IsEmpty());
}

TEST_F(Moves, ADrainThatIsUndoneBeforeTheCheckpointMovesNothing) {
  World& world = start(4);
  const RunId run = world.submit(heavy(4));
  work(5s);
  takes_checkpoints = false;
  world.ask(call::Drain{"m0"});
  work(1s);
  world.ask(call::Drain{"m0", false});
  work(1s);
  world.checkpoint(run, {kOuter, {}, 1});
  EXPECT_EQ(world.record(run).attempts, 1);
  takes_checkpoints = true;
  world.ask(call::Drain{"m0"});
  work(2s);
  EXPECT_THAT(world.crew(run), SizeIs(3));
}

TEST_F(Moves, ADrainedRunLeavesOutAWorkerThatIsTooSmall) {
  World& world = start(4);
  world.crash(2);
  world.crash(3);
  world.pass(5s);
  Job job = heavy(2);
  job.bytes = kWorkerMemory * 3 / 4;
  const RunId run = world.submit(job);
  work(5s);
  ASSERT_THAT(world.crew(run), ElementsAre(0, 1));
  world.workers[2].hello.memory_bytes = kWorkerMemory / 10;
  world.join(2);
  world.join(3);
  world.ask(call::Drain{"m0"});
  world.ask(call::Drain{"m1"});
  work(5s);
  EXPECT_THAT(world.crew(run), ElementsAre(3));
  EXPECT_THAT(world.order(run).resumes, SizeIs(1));
}

TEST_F(Moves, ADrainLetsARunFinishThatHasNoCheckpointsOrFitsNowhereElse) {
  Job without_checkpoints = heavy(2), large = heavy(2);
  without_checkpoints.options.checkpoint_every = 0;
  large.bytes = kWorkerMemory * 3 / 2;
  for (const Job& job : {without_checkpoints, large}) {
    World& world = start(2);
    const RunId run = world.submit(job);
    work(5s);
    world.ask(call::Drain{"m0"});
    work(1min);
    EXPECT_THAT(world.crew(run), ElementsAre(0, 1));
    EXPECT_EQ(world.record(run).attempts, 1);
    EXPECT_EQ(world.ask(call::Workers{})[0].state, "draining");
  }
}

TEST_F(Moves, ADrainedRunStaysIfItsUserMayNoLongerHaveTheWorkersThatItNeeds) {
  World& world = start(4);
  Job job = heavy(2);
  job.bytes = kWorkerMemory * 3 / 2;
  const RunId run = world.submit(job);
  work(5s);
  ASSERT_THAT(world.crew(run), ElementsAre(0, 1));
  world.ask(call::Limits{world.record(run).user, UserLimits{.max_workers = 1}});
  world.ask(call::Drain{"m0"});
  work(20s);
  EXPECT_THAT(world.crew(run), ElementsAre(0, 1));
  EXPECT_EQ(world.record(run).attempts, 1);
}

TEST_F(Moves, ADrainedRunStaysIfTheOtherMachinesAreDrainedBeforeItsCheckpoint) {
  World& world = start(2);
  const RunId run = world.submit(heavy(2));
  work(5s);
  world.ask(call::Drain{"m0"});
  world.pass(2 * kTick);
  ASSERT_TRUE(world.workers[0].stopping.contains(run));
  world.ask(call::Drain{"m1"});
  work(20s);
  EXPECT_THAT(world.crew(run), ElementsAre(0, 1));
  EXPECT_EQ(world.record(run).attempts, 1);
}

TEST_F(Moves, ARunThatIsBetweenAttemptsGoesOnThoughItsLastMachineIsDrained) {
  for (const bool has_a_small_one : {false, true}) {
    World& world = start_uneven({2, 1, 1, 1}, {});
    const RunId run = world.submit({.devices = 5, .bytes = kWorkerMemory * 3 / 2});
    work(5s);
    world.hold_compiles = true;
    world.replace_scheduler();  // The next has no standby plan.
    for (size_t worker = 0; worker < 5; ++worker) world.crash(worker);
    for (size_t worker = 0; worker < 5; ++worker) world.join(worker);
    work(5s);
    ASSERT_FALSE(world.executing(run));
    for (const char* machine : {"m0", "m1", "m2"}) world.ask(call::Drain{machine});
    if (!has_a_small_one) world.ask(call::Drain{"m3"});
    EXPECT_EQ(world.ask(call::Workers{})[0].state, "draining");
    const RunId queued = world.submit({.bytes = kWorkerMemory * 3 / 2});
    world.hold_compiles = false;
    work(5s);
    world.finish(run);
    work(1s);
    EXPECT_EQ(world.record(queued).attempts, 0);
    EXPECT_EQ(world.ask(call::Workers{})[0].state, "drained");
  }
}

TEST_F(Moves, ADrainMovesNoRunWhileItsCheckpointCannotBeRecorded) {
  World& world = start(3);
  const RunId run = world.submit({.devices = 1});
  work(5s);
  world.store_down = true;
  world.ask(call::Drain{"m0"});
  work(1min);
  EXPECT_THAT(world.crew(run), ElementsAre(0));
  EXPECT_THAT(world.record(run).moves, IsEmpty());
  world.store_down = false;
  work(90s);
  EXPECT_THAT(world.crew(run), ElementsAre(1));
  EXPECT_THAT(world.record(run).moves, SizeIs(1));
  EXPECT_THAT(world.order(run).resumes, SizeIs(1));
}

TEST_F(Moves, ADrainedRunStaysWhileTheOnlyOtherMachineSitsOut) {
  for (const Duration until_drained : {200ms, 5000ms}) {
    World& world = start(2);
    const RunId run = world.submit(heavy(2));
    world.say(1, protocol::AttemptFailed{world.order(run).attempt, protocol::FailureKind::out_of_memory});
    work(until_drained);
    world.ask(call::Drain{"m0"});
    work(5min);
    EXPECT_THAT(world.crew(run), ElementsAre(0));
    EXPECT_EQ(world.record(run).attempts, 2);
    world.crash(1);
    ++world.workers[1].hello.incarnation;
    world.join(1);
    work(15s);
    EXPECT_THAT(world.crew(run), ElementsAre(1));
  }
}

TEST_F(Moves, ADrainedRunWaitsWhileTheOnlyOtherMachineSitsOutForFailingAnother) {
  World& world = start(4, {}, /*per_machine=*/2);
  const RunId other = world.submit(heavy(4, "bob"));
  world.say(2, protocol::AttemptFailed{world.order(other).attempt, protocol::FailureKind::out_of_memory});
  world.finish(other);
  const RunId run = world.submit(heavy(2));
  world.ask(call::Drain{"m0"});
  work(25s);
  EXPECT_THAT(world.crew(run), ElementsAre(0, 1));
  work(10s);
  EXPECT_THAT(world.crew(run), ElementsAre(2, 3));
}

TEST_F(Moves, ADrainedMachineTakesTheBlameForACut) {
  World& world = start(2);
  const RunId first = world.submit(heavy(2));
  world.parted = {"m1"};
  world.complain(first, 0, 1);
  work(5s);
  const size_t kept = world.crew(first).at(0);
  world.ask(call::Drain{world.workers[kept].hello.machine});
  const RunId second = world.submit(heavy(2, "bob"));
  work(5s);
  EXPECT_THAT(world.crew(second), ElementsAre(1 - kept));
  ASSERT_THAT(world.crew(first), ElementsAre(1 - kept));
  EXPECT_THAT(world.order(first).resumes, SizeIs(1));
}

TEST_F(Moves, ADrainCutsShortAMapThatNeverEndsIfTheRunCanGoElsewhere) {
  for (const auto& [every, has_room] : {std::pair(2.0, true), {0.0, true}, {2.0, false}}) {
    World& world = start(2);
    const RunId run = world.submit({.bytes = has_room ? 0 : 2 * kWorkerMemory, .options = {.checkpoint_every = every}});
    work(5s);
    if (every > 0) world.checkpoint(run, {kOuter, {}, 1});
    map_takes[run] = Duration::max();
    takes_checkpoints = false;
    world.ask(call::Drain{"m0"});
    work(29s);
    EXPECT_EQ(world.record(run).attempts, 1);
    work(3s);
    EXPECT_EQ(world.ask(call::Workers{})[0].state, has_room ? "drained" : "draining");
    EXPECT_THAT(world.order(run).resumes, SizeIs(has_room && every > 0 ? 1 : 0));
    EXPECT_EQ(world.record(run).strikes, 0);
  }
}

TEST_F(Moves, ADrainWaitsForAMapThatIsNoLongerThanUsualOrFollowsMuchUnsavedWork) {
  for (const bool is_usual : {true, false}) {
    World& world = start(2);
    const RunId run = world.submit();
    if (is_usual) map_takes[run] = 2min;
    takes_checkpoints = false;
    work(10min + 1s);
    takes_checkpoints = true;
    if (is_usual) world.checkpoint(run, {kOuter, {}, 0});
    map_takes[run] = 2min;
    world.ask(call::Drain{"m0"});
    work(110s);
    EXPECT_EQ(world.record(run).attempts, 1);
    work(15s);
    EXPECT_EQ(world.record(run).moves.at(0).reason, "worker m0/0 was drained");
  }
}

TEST_F(Moves, ARowThatEndsNoMoreGetsAsLongAsTheRowsBeforeItTook) {
  World& world = start(2);
  const RunId run = world.submit({.options = {.checkpoint_every = 0}});
  map_takes[run] = 1s;
  work(5s);
  world.ask(call::Drain{"m0"});
  work(5min - 5s);
  map_takes[run] = Duration::max();
  work(5min - 5s);
  EXPECT_EQ(world.record(run).attempts, 1);
  work(20s);
  EXPECT_EQ(world.ask(call::Workers{})[0].state, "drained");
}

TEST_F(Moves, AStopWaitsForASlowLoopBesideAQuickOne) {
  World& world = start(2);
  const RunId run = world.submit({.devices = 1, .options = {.checkpoint_every = 600}, .loops_are_side_by_side = true});
  const protocol::AttemptId attempt = world.order(run).attempt;
  constexpr uint64_t kSlowStep = 30;
  for (uint64_t second = 1; second < 2 * kSlowStep; ++second) {
    world.workers[0].pulses[attempt] = {attempt,
                                        true,
                                        {.loops = {{kOuter, 0, second / kSlowStep}, {kInner, 0, 1000 * second}},
                                         .tasks = second,
                                         .latest_tasks = {second + 1, second}}};
    world.pass(1s);
    if (second <= kSlowStep + 1) continue;
    world.say(0, protocol::MayILeave{});
    ASSERT_TRUE(world.workers[0].is_needed) << second;
    if (world.workers[0].stopping.erase(run) > 0) world.checkpoint(run, {kInner, {}, static_cast<int64_t>(second)});
    ASSERT_EQ(world.record(run).attempts, 1) << second;
  }
  world.checkpoint(run, {kOuter, {}, 2});
  world.pass(1s);
  EXPECT_THAT(world.crew(run), ElementsAre(1));
  EXPECT_THAT(world.order(run).resumes, SizeIs(2));
}

TEST_F(Moves, ADrainedTeamLeavesOnlyForAMachineThatCanHoldIt) {
  for (const size_t other : {3, 4}) {
    World& world = start_uneven({4, other, 2}, {.team = 4});
    const RunId run = world.submit(kUndivided);
    work(5s);
    ASSERT_THAT(world.crew(run), ElementsAre(0));
    world.ask(call::Drain{"m0"});
    work(1min);
    EXPECT_THAT(world.crew(run), ElementsAre(other == 4 ? 4 : 0));
    EXPECT_EQ(world.record(run).attempts, other == 4 ? 2 : 1);
  }
}

TEST_F(Moves, ADrainedRunTakesTheOnlyShapeThatFits) {
  World& world = start_uneven({6, 4, 1, 1}, {.team = 6});
  Job job = kUndivided;
  job.devices = 6;
  const RunId run = world.submit(job);
  work(5s);
  world.ask(call::Drain{"m0"});
  work(2s);
  EXPECT_THAT(world.crew(run), ElementsAre(6));
  EXPECT_THAT(world.order(run).resumes, SizeIs(1));
}

TEST_F(Moves, ARunThatKeepsItsPlanUnderStrainGoesThroughARollingDrain) {
  World& world = start(18, {.team = 3}, /*per_machine=*/6);
  const RunId run = world.submit({.devices = 18, .loading = 100});
  work(5s);
  for (const size_t machine : {0, 1, 2}) {
    if (machine > 0) world.ask(call::Drain{fmt::format("m{}", machine - 1), false});
    world.ask(call::Drain{fmt::format("m{}", machine)});
    work(2s);
    ASSERT_THAT(world.crew(run), SizeIs(6));
    EXPECT_EQ(world.record(run).workers, 12);
    for (const size_t worker : world.crew(run)) EXPECT_NE(worker / 6, machine);
  }
}

TEST_F(Moves, ARunWaitsForTheOnlyMachineThatCanHoldItsTeam) {
  for (const bool has_started : {true, false}) {
    World& world = start_uneven({4, 2, 2}, {.team = 4});
    if (has_started) world.submit(kUndivided);
    work(5s);
    for (size_t worker = 0; worker < 4; ++worker) world.crash(worker);
    if (!has_started) world.submit(kUndivided);
    for (size_t worker = 0; worker < 4; ++worker) {
      work(1min);
      ASSERT_THAT(world.view(1).waiting.value().reason, HasSubstr("it waits for more workers"));
      world.join(worker);
    }
    work(1s);
    EXPECT_THAT(world.crew(1), ElementsAre(0));
  }
}

TEST_F(Moves, ARunFailsOnceTheOnlyMachineForItsTeamIsForgotten) {
  World& world = start_uneven({4, 2, 2}, {.team = 4});
  const RunId run = world.submit(kUndivided);
  for (size_t worker = 0; worker < 4; ++worker) world.crash(worker);
  work(kForgetLostAfter - 1s);
  EXPECT_EQ(world.record(run).state, RunState::running);
  work(2s);
  EXPECT_THAT(world.record(run).error, HasSubstr("of memory"));
}

TEST_F(Moves, ATeamTakesItsOnlyMachineThoughOthersAreLessBusy) {
  for (const uint64_t bytes : {uint64_t{0}, 2 * kWorkerMemory}) {
    World& world = start_uneven({4, 2, 2}, {.team = 4});
    const RunId other = world.submit({.devices = 4, .bytes = bytes});
    ASSERT_THAT(world.crew(other), ElementsAre(0));
    const RunId run = world.submit(kUndivided);
    work(1s);
    EXPECT_EQ(world.executing(run), bytes == 0);
    world.finish(other);
    EXPECT_THAT(world.crew(run), ElementsAre(0));
  }
}

}  // namespace
}  // namespace loomsplit::coordinator
