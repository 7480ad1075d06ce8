#include "unit/coordinator/moves.h"

#include <random>

#include "protocol/replay_buffer.h"

namespace loomsplit::coordinator {
namespace {

using ::testing::Not;
using ::testing::SizeIs;

TEST_F(Moves, ALongRunMakesWayAtADurableCheckpointAndComesBack) {
  World& world = start(2, exclusive(), 2);
  const RunId old = world.submit();
  work(10s);
  const RunId brief = world.submit({.user = "bob"});
  work(3s);
  ASSERT_TRUE(world.executing(brief));
  EXPECT_THAT(world.durable_detail(old).checkpoints, SizeIs(1));
  EXPECT_EQ(world.view(old).waiting->reason, "it was set aside, and it needs a free slot on 2 workers");
  world.finish(brief);
  EXPECT_THAT(world.order(old).resumes, SizeIs(1));
  EXPECT_EQ(world.record(old).strikes, 0);
  EXPECT_THAT(world.record(old).failures, IsEmpty());
  EXPECT_TRUE(world.record(old).moves.at(0).set_aside);
}

TEST_F(Moves, EveryWaitCountsAsQueuedButNotTheTimeForWhichARunWasCancelled) {
  World& world = start(2, exclusive(), 2);
  const RunId old = world.submit();
  work(30s);
  const RunId brief = world.submit({.user = "bob"});
  work(12s);
  world.ask(call::Cancel{old});
  work(1min);
  world.ask(call::Resume{old});
  work(1s);
  world.finish(brief);
  EXPECT_NEAR(world.record(old).seconds.queued, 10 + 1, 0.5);
  world.finish(old);
  EXPECT_NEAR(world.ask(call::Count{}).counters.seconds.queued, 12 + 1, 0.5);
}

TEST_F(Moves, ARunMakesWayOnlyAtACheckpointThatLosesNoOuterIteration) {
  World& world = start(2, exclusive(), 2);
  const RunId old = world.submit();
  takes_checkpoints = false;
  work(20s);
  const RunId brief = world.submit({.user = "bob"});
  work(3s);
  world.entered = 21s;
  world.checkpoint(old, {kInner, {{kOuter, 3}}, 7});
  work(30s);
  EXPECT_TRUE(world.executing(old));
  EXPECT_NEAR(world.view(old).work_at_risk->any, 51, 0.2);
  world.entered = {};
  world.checkpoint(old, {kOuter, {}, 4});
  EXPECT_TRUE(world.executing(brief));
  EXPECT_EQ(world.record(old).attempts, 1);
}

TEST_F(Moves, ALittleIsRedoneIfNoBetterCheckpointComes) {
  World& world = start(2, exclusive(), 2);
  const RunId old = world.submit();
  takes_checkpoints = false;
  world.entered = 1s;
  work(10s);
  const RunId brief = world.submit({.user = "bob"});
  work(3s);
  world.checkpoint(old, {kInner, {{kOuter, 120}}, 7});
  work(5s);
  EXPECT_TRUE(world.executing(old));
  world.checkpoint(old, {kInner, {{kOuter, 120}}, 8});
  EXPECT_TRUE(world.executing(brief));
}

TEST_F(Moves, AnInnerCheckpointServesIfItsOuterIterationIsSaved) {
  World& world = start(2, exclusive(), 2);
  const RunId old = world.submit();
  takes_checkpoints = false;
  work(10s);
  world.checkpoint(old, {kOuter, {}, 3});
  const RunId brief = world.submit({.user = "bob"});
  work(3s);
  world.entered = 10s;
  world.checkpoint(old, {kInner, {{kOuter, 3}}, 7});
  ASSERT_TRUE(world.executing(brief));
  world.finish(brief);
  EXPECT_THAT(world.order(old).resumes, SizeIs(2));
}

TEST_F(Moves, WorkBeforeTheLoopCountsAgainstMovingAndNotAgainstTheTimeLimit) {
  World& world = start(2, exclusive(), 2);
  world.entered = 5s;
  const RunId old = world.submit({.options = {.time_limit = 30}});
  work(6s);
  const RunId brief = world.submit({.user = "bob"});
  work(13s);
  EXPECT_TRUE(world.executing(old));
  work(2s);
  ASSERT_TRUE(world.executing(brief));
  world.finish(brief);
  work(14s);
  EXPECT_EQ(world.record(old).state, RunState::running);
  work(2s);
  EXPECT_THAT(world.record(old).error, HasSubstr("time limit"));
}

TEST_F(Moves, AnInnerCheckpointWillDoIfTheEarlierInnerLoopsSavedTheirExits) {
  for (const bool saves_exit : {true, false}) {
    World& world = start(2, exclusive(), 2);
    takes_checkpoints = false;
    const RunId old = world.submit();
    world.entered = 1s;
    work(10s);
    if (saves_exit) world.checkpoint(old, {kInner, {{kOuter, 0}}, 100});
    world.entered = 10s;
    const RunId brief = world.submit({.user = "bob"});
    work(4s);
    world.checkpoint(old, {kInner, {{kOuter, 1}}, 40});
    work(1s);
    EXPECT_EQ(world.executing(brief), saves_exit);
  }
}

TEST_F(Moves, ARunAtItsTimeLimitWaitsAWhileForItsCheckpoint) {
  for (const bool comes : {true, false}) {
    World& world = start(2);
    takes_checkpoints = false;
    const RunId run = world.submit({.options = {.time_limit = 20}});
    work(35s);
    ASSERT_TRUE(world.executing(run));
    comes ? world.checkpoint(run, {kOuter, {}, 9}) : work(6s);
    EXPECT_THAT(world.record(run).error, HasSubstr("time limit"));
    EXPECT_THAT(world.durable_detail(run).checkpoints, SizeIs(comes ? 1 : 0));
  }
}

TEST_F(Moves, ARunThatFinishesInItsOvertimeSucceedsHoweverSlowTheStore) {
  World& world = start(2);
  takes_checkpoints = false;
  const RunId run = world.submit({.options = {.time_limit = 20}});
  work(25s);
  world.store_down = true;
  world.finish(run);
  world.pass(2s);
  world.store_down = false;
  world.pass(2s);
  EXPECT_EQ(world.record(run).state, RunState::succeeded);
}

TEST_F(Moves, ARunThatIsSlowToStopHoldsUpNoOtherMove) {
  World& world = start(2, exclusive(), 2);
  const RunId one = world.submit({.devices = 1}), other = world.submit({.devices = 1});
  work(10s);
  takes_checkpoints = false;
  const RunId brief = world.submit({.devices = 1, .user = "bob"});
  work(3s);
  takes_checkpoints = true;
  work(2s);
  EXPECT_TRUE(world.executing(brief));
  EXPECT_NE(world.executing(one), world.executing(other));
}

TEST_F(Moves, ARunThatWouldNeverGiveRoomBackTakesNoneThatIsAnothers) {
  World& world = start(2, exclusive(), 2);
  const RunId old = world.submit();
  work(10s);
  const RunId immovable = world.submit({.user = "bob", .options = {.checkpoint_every = 0}});
  work(30s);
  EXPECT_EQ(world.record(old).attempts, 1);
  const RunId brief = world.submit({.user = "cat", .options = {.checkpoint_every = 0, .time_limit = 60}});
  work(5s);
  ASSERT_TRUE(world.executing(brief));
  world.finish(brief);
  ASSERT_TRUE(world.executing(old));
  world.finish(old);
  EXPECT_TRUE(world.executing(immovable));
}

TEST_F(Moves, WorkAtRiskOutlastsTheScheduler) {
  World& world = start(2, exclusive(), 2);
  const RunId run = world.submit();
  world.entered = 4s;
  work(10s);
  world.checkpoint(run, {kOuter, {}, 3});
  work(20s);
  const protocol::StartAttempt orders[] = {world.workers[0].attempts.at(run), world.workers[1].attempts.at(run)};
  for (const size_t i : {0, 1}) world.workers[i].hello.claims = {protocol::ReplayBuffer(orders[i]).claim()};
  world.replace_scheduler();
  for (const size_t i : {0, 1}) {
    world.join(i);
    world.workers[i].attempts[run] = orders[i];
  }
  world.pass(1s);
  EXPECT_NEAR(world.view(run).work_at_risk->any, 4 + 20 + 1, 0.2);
}

TEST_F(Moves, ARunKeepsItsPlaceWhileItsCheckpointIsSaved) {
  World& world = start(2, exclusive(), 2);
  world.submit();
  const RunId later = world.submit();
  work(10s);
  for (FakeWorker& worker : world.workers) worker.spreads = false;
  const RunId brief = world.submit({.user = "bob"});
  work(3s);
  EXPECT_THAT(world.workers[0].paused, SizeIs(1));
  work(1min);
  ASSERT_TRUE(world.executing(1));
  world.finish_writes();
  EXPECT_THAT(world.durable_detail(1).checkpoints, SizeIs(1));
  world.finish(brief);
  EXPECT_FALSE(world.executing(later));
}

TEST_F(Moves, OnlyAsManyGoAsTheMemoryNeeds) {
  World& world = start(1, {.runs_per_worker = 8});
  for (int i = 0; i < 4; ++i) world.submit({.bytes = kWorkerMemory / 4});
  work(5s);
  const RunId brief = world.submit({.bytes = kWorkerMemory / 3, .user = "bob"});
  work(3s);
  EXPECT_TRUE(world.executing(brief));
  EXPECT_TRUE(world.executing(1) && world.executing(2));
}

TEST_F(Moves, ARunThatWasSetAsideStillWaitsUnderTheNextScheduler) {
  World& world = start(2, exclusive(), 2);
  const RunId old = world.submit();
  work(10s);
  const RunId other = world.submit({.user = "bob"});
  work(3s);
  for (FakeWorker& worker : world.workers)
    worker.hello.claims = {protocol::ReplayBuffer(worker.attempts.at(other)).claim()};
  world.replace_scheduler();
  for (size_t i = 0; i < 2; ++i) world.join(i);
  work(1s);
  EXPECT_EQ(world.ask(call::Count{}).counters.attempts_adopted, 1);
  EXPECT_FALSE(world.executing(old));
  world.ask(call::Cancel{other});
  world.pass(1s);
  EXPECT_TRUE(world.executing(old));
  EXPECT_THAT(world.record(old).failures, IsEmpty());
}

TEST_F(Moves, AUsersStreamOfUrgentRunsDoesNotShieldTheirLongOne) {
  World& world = start(1);
  Job large{.devices = 1, .bytes = 600 << 20};
  world.submit(large);
  world.submit(large);
  work(12s);
  large.user = "bob";
  const RunId bobs = world.submit(large);
  for (int second = 0; second < 4; ++second) {
    const RunId urgent = world.submit({.devices = 1, .options = {.priority = 5}});
    work(1s);
    ASSERT_TRUE(world.executing(urgent));
    world.finish(urgent);
  }
  EXPECT_TRUE(world.executing(bobs));
}

TEST_F(Moves, NoRunMakesWayForItsOwnUserOrWithoutCheckpoints) {
  World& world = start(2, exclusive(), 2);
  const RunId own = world.submit({.devices = 1, .user = "bob"});
  const RunId unsaved = world.submit({.devices = 1, .options = {.checkpoint_every = 0}});
  world.submit({.devices = 1, .user = "bob"});
  work(30s);
  for (const RunId run : {own, unsaved}) EXPECT_EQ(world.record(run).attempts, 1);
}

TEST_F(Moves, ARunWhoseCheckpointCannotBeStoredIsNotSetAside) {
  for (const uint64_t bytes : {uint64_t{0}, 2 * kWorkerMemory}) {
    World& world = start(2, exclusive(), 2);
    world.copy_bytes = 50 << 20;
    const RunId old = world.submit({.bytes = bytes});
    work(10s);
    world.store_full = true;
    const RunId brief = world.submit({.user = "bob"});
    work(2min);
    ASSERT_TRUE(world.executing(old));
    EXPECT_EQ(world.record(old).attempts, 1);
    EXPECT_THAT(world.workers[0].paused, IsEmpty());
    world.store_full = false;
    work(35s);
    EXPECT_TRUE(world.executing(brief));
  }
}

TEST_F(Moves, APauseOutlastsTheFailureOfAnEarlierCheckpointsWrite) {
  World& world = start(2, exclusive());
  world.copy_bytes = 50 << 20;
  world.store_slow = true;
  const RunId old = world.submit();
  work(100s);
  world.checkpoint(old, {kOuter, {}, 1});
  const protocol::SpreadCopy earlier = world.workers[0].unanswered.at(0);
  takes_checkpoints = false;
  const RunId brief = world.submit({.user = "bob"});
  work(3s);
  world.checkpoint(old, {kOuter, {}, 2});
  world.say(0, protocol::CopySpread{earlier.copy, earlier.claim});
  world.say(1, protocol::CopySpread{earlier.copy, earlier.claim});
  work(1s);
  world.finish_writes();
  EXPECT_TRUE(world.executing(brief));
}

TEST_F(Moves, APauseDoesNotCountAgainstTheTimeLimit) {
  World& world = start(2, exclusive(), 2);
  const RunId old = world.submit({.options = {.time_limit = 25}});
  work(10s);
  world.store_slow = world.store_full = true;
  world.submit({.user = "bob"});
  work(1min);
  world.finish_writes();
  work(5s);
  EXPECT_EQ(world.record(old).state, RunState::running);
  EXPECT_NEAR(world.record(old).seconds.execute, 12 + 5, 0.5);
  EXPECT_NEAR(world.view(old).work_at_risk.value().durable, 12 + 5, 0.5);
}

TEST_F(Moves, ASlowStoreHasNoMoreRunsSetAsideThanNeeded) {
  World& world = start(2, exclusive(), 2);
  for (int i = 0; i < 2; ++i) world.submit({.devices = 1});
  work(10s);
  world.store_slow = true;
  world.submit({.devices = 1, .user = "bob"});
  work(20s);
  EXPECT_EQ(world.workers[0].paused.size() + world.workers[1].paused.size(), 1);
}

TEST_F(Moves, ADrainedRunStaysIfNeitherTheOthersNorTheStoreCanKeepItsState) {
  World& world = start(2);
  world.copy_bytes = 50 << 20;
  Job job = heavy(2);
  job.bytes = kWorkerMemory - (20 << 20);
  const RunId run = world.submit(job);
  work(5s);
  world.store_full = true;
  world.ask(call::Drain{"m0"});
  work(2min);
  EXPECT_EQ(world.order(run).attempt.number, 1);
  world.store_full = false;
  work(45s);
  EXPECT_THAT(world.crew(run), ElementsAre(1));
  EXPECT_THAT(world.order(run).resumes, SizeIs(1));
}

TEST_F(Moves, ARunThatIsCancelledWhileItIsPausedKeepsThatCheckpoint) {
  World& world = start(2, exclusive(), 2);
  const RunId old = world.submit();
  work(10s);
  world.store_slow = true;
  const RunId brief = world.submit({.user = "bob"});
  work(3s);
  world.ask(call::Cancel{old});
  work(2 * kTick);
  EXPECT_TRUE(world.executing(brief));
  world.finish_writes();
  EXPECT_THAT(world.durable_detail(old).checkpoints, SizeIs(1));
}

TEST_F(Moves, AReservationThatWaitsForItsOwnUsersRunsHoldsNobodyUp) {
  World& world = start(2, exclusive(), 2);
  world.submit({.devices = 1});
  world.submit({.devices = 2});
  work(20s);
  const RunId brief = world.submit({.devices = 1, .user = "bob"});
  work(3s);
  EXPECT_TRUE(world.executing(brief));
}

TEST_F(Moves, OneUsersQueueShieldsNoneOfItsLongRuns) {
  World& world = start(2, {.runs_per_worker = 3, .express_workers = 0}, 2);
  world.hold_commits = true;
  for (int i = 0; i < 6; ++i) world.start_call(world.submission({}));
  world.pass(1s);
  world.hold_commits = false;
  for (const char* user : {"bob", "cat"}) {
    work(30s);
    const RunId guest = world.submit({.user = user});
    work(5s);
    EXPECT_TRUE(world.executing(guest)) << user;
  }
}

TEST_F(Moves, TwoLongRunsThatDoNotFitTogetherTakeLongTurns) {
  World& world = start(2, exclusive(), 2);
  const RunId one = world.submit(), other = world.submit({.user = "bob"});
  work(20min);
  for (const RunId run : {one, other}) {
    EXPECT_NEAR(world.record(run).seconds.execute, 600, 70);
    EXPECT_LE(world.record(run).attempts, 16);
  }
}

TEST_F(Moves, ARunInALongMapIsSetAsideButGetsTwiceAsLongEachTime) {
  World& world = start(2, exclusive(), 2);
  const RunId old = world.submit();
  map_takes[old] = Duration::max();
  for (const Duration patience : {30s, 60s, 120s}) {
    const RunId brief = world.submit({.user = "bob"});
    work(patience - 1s);
    EXPECT_FALSE(world.executing(brief));
    work(2s);
    world.finish(brief);
  }
}

TEST_F(Moves, AMapGetsAsLongAgainOnceSomeoneWaitsButAtMostTenMinutes) {
  for (const bool is_drained : {true, false}) {
    for (const Duration age : {2min, 59min}) {
      World& world = start(2, exclusive());
      const RunId run = world.submit();
      map_takes[run] = Duration::max();
      work(age);
      is_drained ? void(world.ask(call::Drain{"m0"})) : void(world.submit({.user = "bob"}));
      work(std::min<Duration>(age, 10min) - 1s);
      EXPECT_THAT(world.record(run).moves, IsEmpty());
      work(12s);
      EXPECT_THAT(world.record(run).moves, SizeIs(1));
    }
  }
}

TEST_F(Moves, ASmallRunCostsItsUserNoTurns) {
  World& world = start(4);
  const Job large{.devices = 4, .bytes = 3 * kWorkerMemory};
  Job others = large;
  others.user = "bob";
  const RunId first = world.submit(others), small = world.submit({.devices = 1});
  work(10s);
  const RunId second = world.submit(large);
  work(5s);
  ASSERT_TRUE(world.executing(second));
  work(20min);
  for (const RunId run : {first, second}) {
    EXPECT_NEAR(world.record(run).seconds.execute, 600, 70);
    EXPECT_LE(world.record(run).attempts, 16);
  }
  EXPECT_EQ(world.record(small).attempts, 1);
}

TEST_F(Moves, UsersWithLongQueuesShareAnOddWorkerInLongTurns) {
  World& world = start(3, exclusive(), 3);
  for (int count = 0; count < 10; ++count) world.submit({.devices = 1, .user = count % 2 == 0 ? "ann" : "bob"});
  work(20min);
  EXPECT_LE(world.ask(call::Count{}).counters.attempts, 32);
}

TEST_F(Moves, AQuickTestPassesItsUsersRunThatLacksRoom) {
  for (const bool was_set_aside : {true, false}) {
    World& world = start(2);
    const auto submit_large = [&](const char* user, RunOptions options = {}) {
      return world.submit({.bytes = kWorkerMemory * 5 / 4, .user = user, .options = options});
    };
    if (!was_set_aside) submit_large("cat", {.checkpoint_every = 0});
    const RunId early = submit_large(was_set_aside ? "ann" : "bob");
    work(40s);
    const RunId late = submit_large(was_set_aside ? "bob" : "ann");
    work(5s);
    ASSERT_FALSE(world.executing(was_set_aside ? early : late));
    const RunId quick = world.submit({.devices = 1});
    work(500ms);
    EXPECT_TRUE(world.executing(quick));
  }
}

TEST_F(Moves, ARunWidensWhenMachinesJoinUnlessItChoseItsWidth) {
  for (const bool chose : {false, true}) {
    World& world = start(8);
    for (size_t i = 2; i < 8; ++i) world.crash(i);
    Job job = heavy(8);
    if (chose) job.options.workers = 2;
    const RunId run = world.submit(job);
    work(10s);
    for (size_t i = 2; i < 8; ++i) world.join(i);
    work(8s);
    EXPECT_THAT(world.crew(run), SizeIs(chose ? 2 : 8));
    EXPECT_EQ(world.record(run).attempts, chose ? 1 : 2);
    EXPECT_EQ(world.record(run).strikes, 0);
  }
}

/// A run whose checkpoints are slow to reach partners is about to widen.
class LargeMoves : public Moves {
 protected:
  explicit LargeMoves(std::optional<double> checkpoint_every = {}) {
    for (size_t i = 4; i < 8; ++i) world_.crash(i);
    world_.copy_bytes = 120 << 20;
    world_.quick_cost = 1s;
    world_.durable_cost = 1min;
    world_.store_slow = true;
    Job job = heavy(8);
    job.options.checkpoint_every = checkpoint_every;
    run_ = world_.submit(job);
    takes_checkpoints = false;
    work(60s);
    world_.checkpoint(run_, {kOuter, {}, 1});
    for (size_t i = 4; i < 8; ++i) world_.join(i);
    work(8s);
    for (FakeWorker& worker : world_.workers) worker.spreads = false;
  }

  void reach_checkpoint() { world_.checkpoint(run_, {kOuter, {}, 2}); }
  int64_t resumed_from() const { return world_.order(run_).resumes.at(0).name.iteration; }

  World& world_ = start(8);
  RunId run_ = 0;
};

TEST_F(LargeMoves, WaitForTheRecordButForNoSecondCopy) {
  world_.hold_saves = true;
  reach_checkpoint();
  work(1s);
  EXPECT_EQ(world_.record(run_).attempts, 1);
  world_.hold_saves = false;
  world_.settle();
  ASSERT_THAT(world_.crew(run_), SizeIs(8));
  EXPECT_EQ(resumed_from(), 2);
  for (const protocol::SpreadCopy& order : world_.workers[0].unanswered) EXPECT_NE(order.copy.name.iteration, 2);
  work(1s);
  EXPECT_NEAR(world_.view(run_).work_at_risk->any, 10, 1.5) << "since the one before";
}

class LargeMovesWithRareCheckpoints : public LargeMoves {
 protected:
  LargeMovesWithRareCheckpoints() : LargeMoves(/*checkpoint_every=*/10) {}
};

TEST_F(LargeMovesWithRareCheckpoints, SoonTakeAFreshOne) {
  reach_checkpoint();
  ASSERT_EQ(world_.record(run_).attempts, 2);
  EXPECT_EQ(world_.order(run_).intervals.at(kOuter), 3s);
}

TEST_F(LargeMoves, FallBackOnTheCheckpointBeforeIfAHolderIsLost) {
  reach_checkpoint();
  ASSERT_EQ(world_.record(run_).attempts, 2);
  world_.crash(1);
  work(1s);
  EXPECT_EQ(resumed_from(), 1);
}

TEST_F(LargeMoves, GoOnFromTheirCheckpointUnderTheNextScheduler) {
  reach_checkpoint();
  ASSERT_EQ(world_.record(run_).attempts, 2);
  world_.replace_scheduler();
  for (size_t i = 0; i < 8; ++i) world_.join(i);
  world_.pass(3s);
  EXPECT_EQ(resumed_from(), 2);
}

TEST_F(LargeMoves, SettleTheirCheckpointIfTheyAreCalledOff) {
  world_.hold_saves = true;
  reach_checkpoint();
  world_.crash(7);
  world_.hold_saves = false;
  world_.settle();
  EXPECT_THAT(world_.workers[0].paused, IsEmpty());
  const size_t settled = world_.workers[0].settled.size();
  world_.finish_writes();
  EXPECT_THAT(world_.workers[0].settled, SizeIs(settled + 1));
  EXPECT_EQ(world_.record(run_).attempts, 1);
}

TEST_F(Moves, ARunThatHasStoppedToWidenNeedsNoCompilerThoughTheClusterChanges) {
  World& world = start(9);
  for (size_t i = 2; i < 9; ++i) world.crash(i);
  const RunId run = world.submit(heavy(9));
  work(10s);
  takes_checkpoints = false;
  for (size_t i = 2; i < 8; ++i) world.join(i);
  work(8s);
  world.hold_compiles = true;
  world.join(8);
  world.checkpoint(run, {kOuter, {}, 1});
  EXPECT_THAT(world.crew(run), SizeIs(8));
}

TEST_F(Moves, AMoveIsCalledOffIfItsLineupLosesAWorker) {
  World& world = start(8);
  for (size_t i = 2; i < 8; ++i) world.crash(i);
  const RunId run = world.submit(heavy(8));
  work(10s);
  takes_checkpoints = false;
  for (size_t i = 2; i < 8; ++i) world.join(i);
  work(8s);
  world.crash(7);
  world.checkpoint(run, {kOuter, {}, 1});
  EXPECT_EQ(world.record(run).attempts, 1);
  takes_checkpoints = true;
  work(8s);
  EXPECT_THAT(world.crew(run), SizeIs(7));
  EXPECT_EQ(world.record(run).attempts, 2);
}

TEST_F(Moves, ARunWidensWhenAnotherEndsAndGoesBackIfThatIsSlower) {
  World& world = start(8, {}, 4);
  wait_a_worker = 0.01;
  const RunId other = world.submit({.devices = 4, .user = "bob"});
  const RunId run = world.submit(heavy(8));
  work(10s);
  ASSERT_THAT(world.crew(run), SizeIs(4));
  wait_a_worker = 0;
  work(10s);
  world.finish(other);
  for (int second = 0; second < 8 && world.crew(run).size() < 8; ++second) work(1s);
  ASSERT_THAT(world.crew(run), SizeIs(8));
  wait_a_worker = 0.1;
  work(5min);
  EXPECT_THAT(world.crew(run), SizeIs(Not(8)));
  EXPECT_LE(world.record(run).attempts, 5);
}

TEST_F(Moves, TheNextRunOfAGraphStartsWhereTheLastEndedUp) {
  World& world = start(8, {}, 4);
  wait_a_worker = 0.02;
  const RunId other = world.submit({.devices = 4, .user = "bob"});
  const RunId first = world.submit(heavy(8));
  work(10s);
  world.finish(other);
  work(2min);
  const size_t width = world.crew(first).size();
  ASSERT_LT(width, 8);
  ASSERT_GT(world.record(first).attempts, 1);
  world.finish(first);
  work(1h);
  const RunId second = world.submit(heavy(8));
  work(1min);
  EXPECT_THAT(world.crew(second), SizeIs(width));
  EXPECT_EQ(world.record(second).attempts, 1);
  world.finish(second);
  EXPECT_THAT(world.crew(world.submit(heavy(8, "cat"))), SizeIs(8));
}

TEST_F(Moves, ASlowLinkIsNotTakenForAnotherMachinesProcessors) {
  World& world = start(8);
  const RunId run = world.submit(heavy(8));
  work(10s);
  link[3] = 20;
  slowdown[5] = 2.5;
  work(10s);
  EXPECT_THAT(world.record(run).moves.at(0).reason, HasSubstr("machine m3"));
  EXPECT_THAT(world.crew(run), ElementsAre(0, 1, 2, 4, 5, 6, 7));
}

TEST_F(Moves, ARunLeavesASlowMachineOrLinkAndStaysAway) {
  for (std::vector<double>* fault : {&slowdown, &link}) {
    World& world = start(8);
    const RunId run = world.submit(heavy(8));
    work(10s);
    (*fault)[3] = 3;
    work(13s);
    EXPECT_THAT(world.crew(run), ElementsAre(0, 1, 2, 4, 5, 6, 7));
    EXPECT_THAT(world.record(run).moves.at(0).reason, HasSubstr("machine m3"));
    work(5min);
    EXPECT_EQ(world.record(run).attempts, 2);
  }
}

TEST_F(Moves, ARunThatChoseItsWidthLeavesASlowMachineAndGetsThatWidthBack) {
  for (const uint32_t width : {7U, 8U}) {
    World& world = start(8);
    Job job = heavy(8);
    job.options.workers = width;
    slowdown[3] = 3;
    const RunId run = world.submit(job);
    work(15s);
    EXPECT_THAT(world.crew(run), testing::UnorderedElementsAre(0, 1, 2, 4, 5, 6, 7));
    EXPECT_EQ(world.record(run).attempts, 2);
    slowdown[3] = 1;
    work(10min);
    EXPECT_THAT(world.crew(run), SizeIs(width));
    EXPECT_EQ(world.record(run).attempts, width == 8 ? 3 : 2);
  }
}

TEST_F(Moves, ARunThatANewMachineSuitsBetterDoesNotMoveForItsOldPlan) {
  World& world = start_uneven({1, 1, 1, 1, 3}, {});
  world.round_trip_us = 30'000;
  wait_a_worker = 0.0075;
  world.ask(call::Drain{"m4"});
  work(1s);
  const RunId run = world.submit(heavy(8));
  work(10s);
  ASSERT_THAT(world.crew(run), SizeIs(4));
  world.ask(call::Drain{"m4", false});
  world.crash(3);
  ASSERT_THAT(world.crew(run), ElementsAre(4, 5, 6));
  wait_a_worker = 0;
  world.join(3);
  std::map<uint32_t, std::vector<size_t>> crews;
  for (int second = 0; second < 120; ++second) {
    crews[world.record(run).attempts] = world.crew(run);
    work(1s);
  }
  const RunRecord record = world.record(run);
  for (const Move& move : record.moves) EXPECT_NE(crews[move.attempt], crews[move.attempt + 1]) << move.reason;
}

TEST_F(Moves, RunsThatClaimCoresSideBySideStayUntilTheirClaimsEnd) {
  for (const bool has_company : {false, true}) {
    World& world = start_uneven({1, 1, 8}, {});
    work_seconds = 0.002;
    world.ask(call::Drain{"m2"});
    work(1s);
    const Job job{.devices = 8, .work_us = 2000}, narrow{.devices = 8, .work_us = 2000, .options = {.workers = 1}};
    const RunId timed = world.submit(narrow);
    work(10s);
    protocol::AttemptFinished result = world.result_of(timed, 0);
    result.effort = {10, 10};
    world.say(world.crew(timed).at(0), result);
    if (has_company) world.submit(narrow);
    const RunId run = world.submit(job);
    ASSERT_TRUE(world.executing(run));
    work(1s);
    world.ask(call::Drain{"m2", false});
    work(15s);
    EXPECT_EQ(world.record(run).moves.empty(), has_company);
    work(30s);
    EXPECT_THAT(world.record(run).moves, SizeIs(1));
  }
}

TEST_F(Moves, ARunTakesASlowMachineIfItLacksTheMemoryWithout) {
  World& world = start(8);
  Job job = heavy(8);
  job.bytes = kWorkerMemory * 15 / 2;
  const RunId run = world.submit(job);
  work(10s);
  slowdown[3] = 3;
  work(20s);
  EXPECT_EQ(world.record(run).attempts, 1);
  world.finish(run);
  EXPECT_THAT(world.crew(world.submit(job)), SizeIs(8));
}

TEST_F(Moves, AmongOtherRunsOnlyProcessorsAreBlamed) {
  for (std::vector<double>* fault : {&slowdown, &link}) {
    World& world = start(8);
    Job wide = heavy(8, "bob");
    wide.options.workers = 8;
    world.submit(wide);
    const RunId run = world.submit(heavy(8));
    work(10s);
    (*fault)[3] = 3;
    work(15s);
    EXPECT_EQ(std::ranges::count(world.crew(run), 3), fault == &link ? 1 : 0);
  }
}

TEST_F(Moves, ARunOnAllMachinesRestartsWithoutWaitingForAPlan) {
  World& world = start(8);
  const RunId run = world.submit(heavy(8));
  work(5s);
  world.hold_compiles = true;
  world.crash(3);
  EXPECT_THAT(world.crew(run), SizeIs(7));
}

TEST_F(Moves, ARestartWaitsForNoSlowTuningAndMovesToTheTunedPlanLater) {
  for (const bool has_checkpoints : {true, false}) {
    World& world = start(8);
    Job job = heavy(8);
    job.is_slow_to_tune = true;
    job.hasty_slowdown = 2;
    if (!has_checkpoints) job.options.checkpoint_every = 0;
    const RunId run = world.submit(job);
    const auto is_hasty = [&] { return world.order(run).charter.target->is_hasty; };
    EXPECT_FALSE(is_hasty());
    world.crash(3);
    EXPECT_TRUE(is_hasty());
    world.hold_compiles = true;
    work(10s);
    EXPECT_EQ(world.record(run).attempts, 2);
    world.hold_compiles = false;
    work(30s);
    EXPECT_FALSE(is_hasty());
    EXPECT_THAT(world.record(run).moves, SizeIs(1));
  }
}

TEST_F(Moves, ARunLeavesItsMakeshiftPlanBeforeItsMainLoopHasBegun) {
  loop_under_way = kOuter;
  for (const bool has_checkpoints : {true, false}) {
    World& world = start(8);
    Job job = heavy(8);
    job.is_slow_to_tune = true;
    job.hasty_slowdown = 2;
    if (!has_checkpoints) job.options.checkpoint_every = 0;
    const RunId run = world.submit(job);
    world.crash(3);
    ASSERT_TRUE(world.order(run).charter.target->is_hasty);
    work(10s);
    EXPECT_FALSE(world.order(run).charter.target->is_hasty);
  }
}

TEST_F(Moves, ARunWithoutCheckpointsBeginsAgainWithItsTunedPlanUnlessItIsFarAlong) {
  for (const Duration compiling : {5s, 600s}) {
    World& world = start(8);
    Job job = heavy(8);
    job.is_slow_to_tune = true;
    job.options.checkpoint_every = 0;
    job.options.workers = 8;
    const RunId run = world.submit(job);
    world.crash(3);
    world.hold_compiles = true;
    work(compiling);
    world.hold_compiles = false;
    work(30s);
    EXPECT_EQ(world.order(run).charter.target->is_hasty, compiling == 600s);
    EXPECT_EQ(world.record(run).attempts, compiling == 600s ? 2 : 3);

    const std::vector<size_t> crew = world.crew(run);
    for (const size_t i : crew)
      world.workers[i].hello.claims = {protocol::ReplayBuffer(world.workers[i].attempts.at(run)).claim()};
    const std::vector<FakeWorker> before = world.workers;
    world.replace_scheduler();
    for (const size_t i : crew) world.join(i);
    for (const size_t i : crew) world.workers[i].attempts = before[i].attempts;
    work(30s);
    EXPECT_EQ(world.ask(call::Count{}).counters.attempts_adopted, 1);
    EXPECT_EQ(world.record(run).attempts, compiling == 600s ? 2 : 3);
  }
}

TEST_F(Moves, ARunThatIsSlowToTuneHasAStandbyPlanFromItsStart) {
  World& world = start(8);
  Job job = heavy(8);
  job.is_slow_to_tune = true;
  job.options.workers = 8;
  const RunId run = world.submit(job);
  world.pass(500ms);
  world.hold_compiles = true;
  world.crash(3);
  EXPECT_THAT(world.crew(run), SizeIs(7));
}

TEST_F(Moves, ARestartWaitsForNoCompilerIfAnEarlierPlanWillDo) {
  World& world = start(6, {}, /*per_machine=*/2);
  Job job = heavy(4);
  job.options.workers = 4;
  const RunId run = world.submit(job);
  world.ask(call::Drain{"m2/5"});
  world.hold_compiles = true;
  world.crash(0);
  world.pass(500ms);
  EXPECT_THAT(world.crew(run), SizeIs(4));
  EXPECT_EQ(world.order(run).charter.target->machine_count(), 2);
  world.hold_compiles = false;
  work(30s);
  EXPECT_EQ(world.order(run).charter.target->machine_count(), 3);
  EXPECT_THAT(world.record(run).moves, SizeIs(1));
}

TEST_F(Moves, AMakeshiftPlanOnOneMachineNeedsNoStandby) {
  World& world = start(4, {}, /*per_machine=*/2);
  for (const char* worker : {"m0/1", "m1/3"}) world.ask(call::Drain{worker});
  const RunId run = world.submit();
  world.ask(call::Drain{"m0/1", false});
  world.hold_compiles = true;
  world.crash(2);
  work(10s);
  ASSERT_THAT(world.crew(run), ElementsAre(0, 1));
  ASSERT_EQ(world.order(run).charter.target->machine_count(), 2);
  for (const partition::Target& target : world.compiled) EXPECT_THAT(target.machines, Not(IsEmpty()));
}

TEST_F(Moves, ADrainedRunWaitsOnlySoLongForTheCompiler) {
  World& world = start(6, {}, /*per_machine=*/2);
  Job job = heavy(4);
  job.options.workers = 4;
  const RunId run = world.submit(job);
  work(5s);
  world.hold_compiles = true;
  world.ask(call::Drain{"m2/5"});
  world.ask(call::Drain{"m0/0"});
  work(1s);
  EXPECT_THAT(world.crew(run), ElementsAre(0, 1, 2, 3));
  work(1s);
  EXPECT_THAT(world.crew(run), testing::UnorderedElementsAre(1, 2, 3, 4));
  EXPECT_THAT(world.record(run).failures, IsEmpty());
  world.hold_compiles = false;
  work(30s);
  EXPECT_EQ(world.order(run).charter.target->machine_count(), 3);
}

class Grey : public Moves {
 protected:
  /// Workers name each other by their incarnations.
  World& start_with_names(size_t workers, Policy policy = {}, size_t per_machine = 1) {
    World& world = start(workers, policy, per_machine);
    for (size_t i = 0; i < workers; ++i) {
      world.crash(i);
      world.workers[i].hello.incarnation = kFirstName + i;
      world.join(i);
    }
    work(3s);
    return world;
  }

  /// It and all others name each other in that list.
  static void single_out(World& world, size_t victim, std::vector<uint64_t> FakeWorker::*list) {
    for (size_t i = 0; i < world.workers.size(); ++i) {
      if (world.workers[i].hello.machine == world.workers[victim].hello.machine) continue;
      (world.workers[i].*list).push_back(kFirstName + victim);
      (world.workers[victim].*list).push_back(kFirstName + i);
    }
  }

  void cut_off(World& world, const std::vector<size_t>& victims, Duration lasting) {
    for (const size_t victim : victims) world.workers[victim].beating = false;
    work(1s);
    for (const size_t victim : victims) {
      if (!world.workers[victim].attempts.empty()) single_out(world, victim, &FakeWorker::quiet_peers);
    }
    work(lasting - 1s);
    for (FakeWorker& worker : world.workers) worker.quiet_peers.clear();
    for (const size_t victim : victims) {
      world.workers[victim].beating = true;
      if (world.workers[victim].channel == 0) world.join(victim);
    }
  }

  static std::vector<std::string> warnings(World& world) { return world.ask(call::Count{}).problems; }

  static constexpr uint64_t kFirstName = 100;
};

TEST_F(Grey, ARunLeavesAMachineThatLosesPacketsEvenFromTheStart) {
  for (const auto& [sound_for, team] : {std::pair(10s, 1U), {0s, 1U}, {10s, 2U}}) {
    World& world = start_with_names(size_t{4} * team, {.team = team}, team);
    wait_a_worker = 0;
    const RunId run = world.submit(heavy(4 * team));
    work(sound_for);
    single_out(world, team, &FakeWorker::lossy_peers);
    wait_a_worker = 0.01;
    work(10s);
    ASSERT_THAT(world.record(run).moves, SizeIs(1));
    EXPECT_THAT(world.record(run).moves[0].reason, HasSubstr("machine m1"));
    EXPECT_THAT(world.crew(run), ElementsAre(0, 2 * team, 3 * team));
  }
}

TEST_F(Grey, ARunOnTwoMachinesLeavesTheLossyOneAtItsSecondGuess) {
  for (const size_t rank : {0, 1}) {
    World& world = start_with_names(5);
    wait_a_worker = 0;
    auto job = heavy(2);
    job.options.workers = 2;
    for (const size_t early_name : {0, 1, 2}) world.crash(early_name);
    work(20s);
    const RunId run = world.submit(job);
    work(10s);
    for (const size_t early_name : {0, 1, 2}) world.join(early_name);
    work(10s);
    const size_t victim = world.crew(run).at(rank);
    single_out(world, victim, &FakeWorker::lossy_peers);
    wait_a_worker = 0.05;
    for (int second = 0; second < 45 && std::ranges::count(world.crew(run), victim) > 0; ++second) work(1s);
    EXPECT_EQ(std::ranges::count(world.crew(run), victim), 0);
    EXPECT_THAT(world.crew(run), SizeIs(2));
    EXPECT_LE(world.record(run).moves.size(), 2U);
  }
}

TEST_F(Grey, ARunLeavesAMachineWhoseCoresAreTakenUnlessAllAre) {
  for (const size_t victims : {1, 4}) {
    World& world = start(4);
    wait_a_worker = 0;
    const RunId run = world.submit(heavy(4));
    work(10s);
    for (size_t victim = 0; victim < victims; ++victim) world.workers[victim].starved = 0.67F;
    wait_a_worker = 0.01;
    work(10s);
    EXPECT_EQ(std::ranges::count(world.crew(run), 0), victims == 1 ? 0 : 1);
    EXPECT_THAT(warnings(world), SizeIs(victims == 1 ? 1 : 0));
  }
}

TEST_F(Grey, LossesBlameNobodyIfTheyAreEverywhereOrCostNothing) {
  for (const size_t victims : {1, 8}) {
    World& world = start_with_names(8);
    const RunId run = world.submit(heavy(8));
    work(10s);
    for (size_t victim = 0; victim < victims; ++victim) single_out(world, victim, &FakeWorker::lossy_peers);
    wait_a_worker = victims == 1 ? 0 : 0.01;
    work(30s);
    EXPECT_THAT(warnings(world), IsEmpty());
    EXPECT_EQ(world.record(run).attempts, 1);
  }
}

TEST_F(Grey, ARunTriesASlowMachineAgainEverMoreSeldomAndStaysOnceItIsWell) {
  World& world = start(4);
  const RunId run = world.submit(heavy(4));
  work(10s);
  slowdown[1] = 2;
  for (const auto& [span, attempts] : {std::pair(2min, 2), {4min, 4}, {8min, 6}}) {
    work(span);
    EXPECT_THAT(world.crew(run), ElementsAre(0, 2, 3));
    EXPECT_EQ(world.record(run).attempts, attempts);
  }
  slowdown[1] = 1;
  work(15min);
  EXPECT_THAT(world.crew(run), SizeIs(4));
}

TEST_F(Grey, ARunLeavesTwoSlowMachines) {
  for (const Duration apart : {0s, 20s}) {
    World& world = start(8);
    const RunId run = world.submit(heavy(8));
    work(10s);
    slowdown[1] = 3;
    work(apart);
    slowdown[5] = 4;
    work(25s);
    EXPECT_THAT(world.crew(run), ElementsAre(0, 2, 3, 4, 6, 7));
  }
}

TEST_F(Grey, ARunStaysAwayFromAMachineForAsLongAsItFlaps) {
  for (const Duration down : {2s, 5s}) {
    World& world = start_with_names(4);
    const RunId run = world.submit(heavy(4));
    work(10s);
    uint32_t attempts = 0;
    for (int flap = 1; flap <= 20; ++flap) {
      cut_off(world, {1}, down);
      work(10s - down);
      if (flap == 2) attempts = world.record(run).attempts;
    }
    EXPECT_THAT(world.crew(run), testing::UnorderedElementsAre(0, 2, 3));
    EXPECT_EQ(world.record(run).attempts, attempts);
    EXPECT_THAT(world.record(run).failures, SizeIs(down == 5s ? 1 : 0));
    EXPECT_THAT(warnings(world), ElementsAre("machine m1 is avoided for now, since it has been out of reach"));
    work(40s);
    EXPECT_THAT(world.crew(run), SizeIs(4));
  }
}

TEST_F(Grey, LapsesBlameNobodyIfAllHaveThem) {
  for (const bool together : {true, false}) {
    World& world = start_with_names(4);
    const RunId run = world.submit(heavy(4));
    for (size_t flap = 0; flap < 20; ++flap) {
      work(8s);
      cut_off(world, together ? std::vector<size_t>{0, 1, 2} : std::vector{flap % 4}, 2s);
      ASSERT_THAT(warnings(world), IsEmpty());
    }
    EXPECT_EQ(world.record(run).attempts, 1);
  }
}

TEST_F(Grey, AMachineOfHalfTheSpeedIsSound) {
  World& world = start(8);
  slowdown[3] = 2;
  const RunId run = world.submit(heavy(8));
  work(20s);
  for (double& each : slowdown) each *= 2;
  work(20s);
  EXPECT_THAT(warnings(world), IsEmpty());
  EXPECT_EQ(world.record(run).attempts, 1);
}

TEST_F(Grey, AmongNoisyMachinesALongerSpellProvesNothing) {
  World& world = start(8);
  const RunId run = world.submit(heavy(8));
  for (size_t spell = 0; spell < 40; ++spell) {
    work(5s);
    slowdown[spell % 8] = 3;
    work(spell < 2 ? 4s : 10s);
    slowdown[spell % 8] = 1;
  }
  EXPECT_EQ(world.record(run).attempts, 1);
}

/// As 64 virtual machines were: they differ by up to twice, and each is far slower for a while, about once in ten
/// minutes. The network's pace drifts, and some link is often lossy.
TEST_F(Grey, AWideRunOnNoisyHostsLeavesNone) {
  constexpr size_t kMachines = 64;
  for (const unsigned seed : {1, 2, 3}) {
    World& world = start_with_names(kMachines);
    std::mt19937 random(seed);
    const auto between = [&](double least, double most) { return least + (most - least) * (random() % 1000) / 1000; };
    std::vector<double> own(kMachines);
    std::vector<int> spell(kMachines);
    for (size_t i = 0; i < kMachines; ++i) link[i] = own[i] = between(1, 2);
    Job job = heavy(kMachines);
    job.options.workers = kMachines - 1;
    const RunId run = world.submit(job);
    for (int second = 0; second < 300; ++second) {
      if (second % 20 == 0) wait_a_worker = between(5e-5, 1.5e-4);
      if (second % 15 == 0) {
        for (FakeWorker& worker : world.workers) worker.lossy_peers.clear();
        if (random() % 2 == 0) single_out(world, random() % kMachines, &FakeWorker::lossy_peers);
      }
      for (size_t i = 0; i < kMachines; ++i) {
        spell[i] = random() % 600 == 0 ? static_cast<int>(between(5, 30)) : spell[i] - 1;
        slowdown[i] = between(1, 1.3) * (spell[i] > 0 ? 4 : 1) * own[i];
      }
      work(1s);
      ASSERT_THAT(warnings(world), IsEmpty()) << "seed " << seed << ", second " << second;
    }
    EXPECT_EQ(world.record(run).attempts, 1);
  }
}

TEST_F(Grey, AWideRunLeavesAMachineOnceThatHasCostWhatLeavingDoes) {
  for (const bool is_lossy : {false, true}) {
    World& world = start_with_names(64);
    wait_a_worker = 0;
    const RunId run = world.submit(heavy(64));
    work(20s);
    if (is_lossy) single_out(world, 3, &FakeWorker::lossy_peers);
    (is_lossy ? wait_a_worker : slowdown[3]) = is_lossy ? 1e-4 : 5;
    work(20s);
    EXPECT_THAT(warnings(world), IsEmpty());
    work(15s);
    ASSERT_THAT(world.record(run).moves, SizeIs(1));
    EXPECT_THAT(world.record(run).moves[0].reason, HasSubstr("machine m3 "));
  }
}

TEST_F(Grey, AmongManyMachinesTwoShortLapsesProveNothing) {
  World& world = start_with_names(64);
  world.submit(heavy(64));
  for (int flap = 1; flap <= 5; ++flap) {
    work(8s);
    cut_off(world, {1}, 2s);
    work(200ms);
    if (flap <= 3) ASSERT_THAT(warnings(world), IsEmpty());
  }
  EXPECT_THAT(warnings(world), SizeIs(1));
}

TEST_F(Grey, NoisyProcessorsHideNoLostPackets) {
  World& world = start_with_names(8);
  const RunId run = world.submit(heavy(8));
  for (size_t spell = 0; spell < 21; ++spell) {
    if (spell == 16) {
      single_out(world, 7, &FakeWorker::lossy_peers);
      wait_a_worker = 0.01;
    }
    slowdown[spell % 7] = 3;
    work(3s);
    slowdown[spell % 7] = 1;
  }
  ASSERT_THAT(world.record(run).moves, SizeIs(1));
  EXPECT_THAT(world.record(run).moves[0].reason, HasSubstr("machine m7"));
}

TEST_F(Moves, NoiseMovesNothing) {
  World& world = start(8);
  const RunId run = world.submit(heavy(8));
  std::mt19937 random(1);
  for (int second = 0; second < 600; ++second) {
    for (double& factor : slowdown) factor = random() % 16 == 0 ? 3 : 1 + static_cast<double>(random() % 40) / 100;
    work(1s);
  }
  EXPECT_EQ(world.record(run).attempts, 1);
}

}  // namespace
}  // namespace loomsplit::coordinator
