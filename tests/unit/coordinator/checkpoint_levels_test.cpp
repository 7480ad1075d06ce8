#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

using runtime::CheckpointName;
using ::testing::SizeIs;

CheckpointName outer(int64_t iteration) { return {kOuter, {}, iteration}; }

/// Four machines with a worker each, and a run whose checkpoints are too costly for all to be durable.
class Levels : public testing::Test {
 protected:
  RunId submit(const Job& job = {.devices = 4}) {
    world_.copy_bytes = 50 << 20;
    world_.quick_cost = 100ms;
    world_.durable_cost = 2s;
    return run_ = world_.submit(job);
  }

  const protocol::ResumePoint& resume() const { return world_.order(run_).resumes.at(0); }
  std::vector<Checkpoint> saved() { return world_.durable_detail(run_).checkpoints; }
  FakeWorker& leader() { return world_.workers[world_.crew(run_).at(0)]; }

  World world_{4, {}, /*per_machine=*/1};
  RunId run_ = 0;
};

TEST_F(Levels, ARestartIsCompiledWhileItWaitsToHearOfCopies) {
  submit();
  world_.checkpoint(run_, outer(1));
  world_.policy.expected_workers = 0;
  world_.replace_scheduler();
  world_.compiled.clear();
  std::vector<std::set<protocol::CopyId>> copies;
  for (size_t worker = 0; worker < 4; ++worker) {
    copies.push_back(std::exchange(world_.workers[worker].copies, {}));
    world_.join(worker);
  }
  world_.pass(1500ms);
  EXPECT_THAT(world_.compiled, SizeIs(1));
  EXPECT_FALSE(world_.executing(run_));
  for (size_t worker = 0; worker < 4; ++worker) {
    for (const protocol::CopyId& copy : copies[worker]) world_.say(worker, protocol::CopyHeld{copy, world_.copy_bytes});
  }
  world_.pass(kTick);
  EXPECT_EQ(resume().name, outer(1));
  EXPECT_THAT(world_.compiled, SizeIs(1));
}

TEST_F(Levels, AQuickCheckpointSurvivesAMachineAndTheScheduler) {
  submit();
  for (const int iteration : {1, 2}) world_.checkpoint(run_, outer(iteration));
  EXPECT_THAT(saved(), IsEmpty());
  EXPECT_FALSE(world_.view(run_).report->activity.checkpoints.back().durable);
  for (const FakeWorker& worker : world_.workers) EXPECT_THAT(worker.copies, SizeIs(2));
  EXPECT_EQ(world_.ask(call::Workers{}).at(0).planned_bytes, 2 * world_.copy_bytes);

  world_.crash(1);
  EXPECT_EQ(resume().name, outer(2));
  EXPECT_THAT(resume().held, SizeIs(1));
  world_.replace_scheduler();
  for (size_t worker = 0; worker < 4; ++worker) world_.join(worker);
  world_.pass(kForClaims);
  EXPECT_EQ(resume().name, outer(2));

  world_.finish(run_);
  world_.pass(kTick);
  for (const FakeWorker& worker : world_.workers) EXPECT_THAT(worker.copies, IsEmpty());
}

TEST_F(Levels, TheOneOnRecordStaysWhileTheStoreRecordsNoLaterOne) {
  submit();
  world_.checkpoint(run_, outer(1));
  world_.store_down = true;
  for (const int iteration : {2, 3, 4}) world_.checkpoint(run_, outer(iteration));
  for (const FakeWorker& worker : world_.workers) EXPECT_THAT(worker.copies, SizeIs(4));
  world_.store_down = false;
  world_.replace_scheduler();
  for (size_t worker = 0; worker < 4; ++worker) world_.join(worker);
  world_.pass(kForClaims);
  EXPECT_EQ(resume().name, outer(1));
  EXPECT_THAT(world_.view(run_).record.given_up, IsEmpty());
}

TEST_F(Levels, TheOneOnRecordStaysWhereThereIsNoRoomForAnother) {
  submit({.devices = 4, .bytes = 4 * (kWorkerMemory - (160 << 20))});
  world_.checkpoint(run_, outer(1));
  ASSERT_THAT(saved(), IsEmpty());
  world_.store_down = true;
  for (const int iteration : {2, 3, 4}) {
    world_.checkpoint(run_, outer(iteration));
    world_.pass(20s);
    for (const FakeWorker& worker : world_.workers) EXPECT_THAT(worker.copies, SizeIs(2));
  }
  world_.store_down = false;
  world_.replace_scheduler();
  for (size_t worker = 0; worker < 4; ++worker) world_.join(worker);
  world_.pass(3s);
  ASSERT_THAT(world_.order(run_).resumes, SizeIs(1));
  EXPECT_EQ(resume().name, outer(1));
}

TEST_F(Levels, OneIsListedOnlyOnceItIsOnRecord) {
  const auto listed = [&] { return world_.view(run_).report->activity.checkpoints.back().point.iteration; };
  submit();
  world_.checkpoint(run_, outer(1));
  world_.store_down = true;
  for (const int iteration : {2, 3}) world_.checkpoint(run_, outer(iteration));
  EXPECT_EQ(listed(), 1);
  world_.store_down = false;
  world_.pass(1s);
  EXPECT_EQ(listed(), 3);
  EXPECT_EQ(world_.durable_detail(run_).report.activity.checkpoints.back().point.iteration, 3);
}

TEST(FullMachines, ARestartReadsTheStoreIfTheCopiesInReachMadeRoomForIt) {
  World world(2, {}, /*per_machine=*/1);
  world.copy_bytes = 50 << 20;
  world.quick_cost = 100ms;
  world.durable_cost = 2s;
  const RunId run = world.submit({.bytes = kWorkerMemory - (10 << 20)});
  world.checkpoint(run, outer(1));
  ASSERT_THAT(world.durable_detail(run).checkpoints, IsEmpty());
  world.parted = {"m1"};
  world.complain(run, 0, 1);
  world.pass(2s);
  ASSERT_THAT(world.crew(run), SizeIs(1));
  ASSERT_THAT(world.order(run).resumes, SizeIs(1));
  EXPECT_THAT(world.order(run).resumes[0].held, IsEmpty());
}

TEST_F(Levels, ARunThatIsDeletedWhileTheStoreHangsComesToRest) {
  submit();
  world_.hold_saves = true;
  world_.checkpoint(run_, outer(1));
  world_.checkpoint(run_, {kInner, {{kOuter, 1}}, 1});
  world_.ask(call::Cancel{run_});
  world_.start_call({{"ann"}, call::Erase{run_}});
  world_.hold_saves = false;
  world_.store_down = true;
  world_.pass(1s);
  world_.store_down = false;
  world_.start_call({{"ann"}, call::Erase{run_}});
  world_.pass(1s);
  EXPECT_FALSE(world_.records.contains(run_));
}

TEST(TwoMachines, CheckpointsGoToTheStoreWhileOneIsAway) {
  World world(4, {}, /*per_machine=*/2);
  world.copy_bytes = 50 << 20;
  world.quick_cost = 100ms;
  world.durable_cost = 2s;
  world.pass(1s);
  for (const size_t worker : {2, 3}) world.crash(worker);
  world.pass(11min);
  const RunId run = world.submit();
  for (const int iteration : {1, 2, 3}) {
    world.checkpoint(run, outer(iteration));
    EXPECT_TRUE(covers(world.durable_detail(run).checkpoints, outer(iteration)));
  }
}

TEST_F(Levels, AVoterStaysUntilTheCheckpointsAreStored) {
  submit();
  world_.checkpoint(run_, outer(1));
  world_.store_slow = true;
  world_.workers.push_back({.channel = 1000, .beating = false, .is_needed = false});
  world_.say(4, protocol::MayVoterLeave{7});
  EXPECT_TRUE(world_.workers[4].is_needed);
  world_.finish_writes();
  world_.say(4, protocol::MayVoterLeave{7});
  EXPECT_FALSE(world_.workers[4].is_needed);
  EXPECT_THAT(saved(), SizeIs(1));
}

TEST_F(Levels, OneThatIsRecordedLateOutlastsTheNextOutage) {
  submit();
  world_.store_down = true;
  world_.checkpoint(run_, outer(1));
  world_.store_down = false;
  world_.pass(1s);
  world_.store_down = true;
  world_.checkpoint(run_, outer(2));
  world_.store_down = false;
  world_.replace_scheduler();
  for (size_t worker = 0; worker < 4; ++worker) world_.join(worker);
  world_.pass(kForClaims);
  EXPECT_EQ(resume().name, outer(1));
}

TEST_F(Levels, TheDurableOneServesWhenAMachineAndItsPartnerDie) {
  submit();
  world_.pass(300s);
  for (const int iteration : {1, 2}) world_.checkpoint(run_, outer(iteration));
  world_.crash(1);
  world_.crash(2);
  EXPECT_EQ(resume().name, outer(1));
  EXPECT_THAT(resume().parts, SizeIs(1));
}

TEST_F(Levels, ARestartDoesWithoutHoldersThatAreCutFromTheStoreToo) {
  submit();
  world_.pass(300s);
  for (const int iteration : {1, 2}) world_.checkpoint(run_, outer(iteration));
  world_.cut_from_store = {world_.workers[1].channel, world_.workers[2].channel};
  world_.complain(run_, 0, 1);
  world_.complain(run_, 3, 2);
  world_.pass(600ms);
  EXPECT_THAT(world_.crew(run_), ElementsAre(0, 3));
  EXPECT_EQ(resume().name, outer(1));
  EXPECT_THAT(resume().held, IsEmpty());
}

TEST_F(Levels, AQuickCheckpointSurvivesACutOfOneMachine) {
  submit();
  world_.checkpoint(run_, outer(1));
  world_.complain(run_, 0, 1);
  world_.pass(600ms);
  EXPECT_THAT(world_.crew(run_), ElementsAre(0, 2, 3));
  EXPECT_EQ(resume().name, outer(1));
}

TEST_F(Levels, ACopyCountsOnlyWhereItWasTakenOrSent) {
  submit();
  world_.checkpoint(run_, outer(1));
  const protocol::AttemptId attempt = world_.order(run_).attempt;
  world_.replace_scheduler();
  for (FakeWorker& worker : world_.workers) {
    for (plan::Rank rank = 0; rank < 4; ++rank) worker.copies.insert({attempt, outer(1), rank});
  }
  for (const size_t worker : {1, 2}) world_.workers[worker].hello.shelf_secret[0] ^= 1;
  for (size_t worker = 0; worker < 4; ++worker) world_.join(worker);
  world_.pass(kForClaims);
  EXPECT_THAT(world_.order(run_).resumes, IsEmpty());
}

TEST_F(Levels, TogetherTakeThreePercent) {
  submit();
  Duration elapsed{}, spent{}, longest{};
  size_t durable = 0;
  for (int iteration = 1; elapsed < 1000s; ++iteration) {
    const Duration interval = iteration == 1 ? world_.order(run_).intervals.at(kOuter) : leader().interval;
    world_.pass(interval);
    world_.checkpoint(run_, outer(iteration));
    const bool promoted = !saved().empty() && saved().back().name == outer(iteration);
    durable += promoted ? 1 : 0;
    elapsed += interval;
    spent += world_.quick_cost + (promoted ? world_.durable_cost : 0s);
    longest = std::max(longest, interval);
    EXPECT_LE(world_.claims.size(), 2);
  }
  EXPECT_NEAR(to_seconds(spent) / to_seconds(elapsed), 0.029, 0.002);
  EXPECT_GE(durable, 4);
  EXPECT_LT(longest, 8s);
  world_.pass(3s);
  EXPECT_NEAR(world_.view(run_).work_at_risk->any, 3, 0.2);
  world_.finish(run_);
  EXPECT_THAT(world_.claims, IsEmpty());
}

TEST_F(Levels, TakeOnlyTheirShareWhileFaultsAreRare) {
  submit();
  int iteration = 0;
  const auto steady_interval = [&](Duration cost) {
    world_.quick_cost = cost;
    world_.durable_cost = 10 * cost;
    for (int round = 0; round < 12; ++round) {
      world_.pass(leader().interval);
      world_.checkpoint(run_, outer(++iteration));
    }
    return to_seconds(leader().interval);
  };
  EXPECT_NEAR(steady_interval(600ms), 30, 0.5);
  EXPECT_NEAR(steady_interval(2s), 100, 1);
}

TEST_F(Levels, ComeSoonerWhileMachinesKeepFailing) {
  submit();
  world_.quick_cost = 400ms;
  world_.durable_cost = 10s;
  int iteration = 0;
  const auto interval_after = [&](Duration time) {
    world_.pass(time);
    for (int round = 0; round < 6; ++round) world_.checkpoint(run_, outer(++iteration));
    return to_seconds(leader().interval);
  };
  for (int fault = 0; fault < 4; ++fault) {
    world_.pass(20s);
    world_.crash(3);
    world_.join(3);
  }
  EXPECT_LT(interval_after(0s), 5);
  EXPECT_GE(interval_after(30min), 13);
}

TEST_F(Levels, AreNotSpacedByWhatAnEarlierAttemptMeasured) {
  submit();
  world_.quick_cost = world_.durable_cost = 10s;
  world_.checkpoint(run_, outer(1));
  ASSERT_GT(leader().interval, 1min);
  const size_t victim = world_.crew(run_).back();
  world_.crash(victim);
  world_.join(victim);
  for (const auto& [loop, interval] : world_.order(run_).intervals) EXPECT_LT(interval, 1min);
}

/// 64 machines and a spare, with checkpoints that cost 8 s.
class WideRun : public testing::Test {
 protected:
  WideRun() {
    world_.copy_bytes = 50 << 20;
    world_.quick_cost = 8s;
    world_.durable_cost = 10min;
    run_ = world_.submit({.devices = 64});
  }

  double interval_after(int checkpoints) {
    for (int round = 0; round < checkpoints; ++round) world_.checkpoint(run_, outer(++iteration_));
    return to_seconds(world_.workers[world_.crew(run_).front()].interval);
  }

  World world_{65, {.durable_within = 1h}, /*per_machine=*/1};
  RunId run_ = 0;
  int iteration_ = 0;
};

TEST_F(WideRun, ExpectsFaultsBeforeTheFirstAndEverLessWhileNoneComes) {
  EXPECT_NEAR(interval_after(1), std::sqrt(2 * 8 * 600), 2) << "its share alone would earn one in 400 s";
  world_.pass(100s);
  EXPECT_NEAR(interval_after(1), std::sqrt(2 * 8 * 700), 2);
}

TEST_F(WideRun, KeepsItsPriceThroughALoss) {
  interval_after(2);
  world_.quick_cost = 100s;  // As when a machine is about to fail.
  interval_after(1);
  world_.crash(world_.crew(run_).back());
  world_.pass(1s);
  const double first = to_seconds(world_.order(run_).intervals.at(kOuter));
  EXPECT_NEAR(first * 2, std::sqrt(2 * 8 * 30), 1) << "half of the usual, after a failure";
}

TEST(Budget, TakesFreshMemoryOutOfAPriceButNeverMoreThanThatCouldCost) {
  CheckpointBudget budget(2s, /*fixed=*/false, {});
  budget.estimate(kOuter, {.bytes = 1'000'000'000, .most_on_a_machine = 1'000'000'000}, /*byte_ns=*/0);
  EXPECT_EQ(budget.warm_pause(kOuter, 100ms), 100ms);
  EXPECT_NEAR(to_seconds(budget.warm_pause(kOuter, 2s)), 0.2, 1e-6);
  EXPECT_NEAR(to_seconds(budget.warm_sending(kOuter, 2s)), 0.8, 1e-6);
  EXPECT_NEAR(to_seconds(budget.warm_sending(kOuter, 9s)), 7, 1e-6);
}

TEST_F(Levels, OneThatIsNotOnRecordLeavesItsWorkAtRisk) {
  submit();
  world_.checkpoint(run_, outer(1));
  world_.pass(5s);
  world_.hold_saves = true;
  world_.checkpoint(run_, outer(2));
  EXPECT_NEAR(world_.view(run_).work_at_risk->any, 5, 0.2);
  world_.store_down = true;
  world_.hold_saves = false;
  world_.pass(1s);
  EXPECT_NEAR(world_.view(run_).work_at_risk->any, 6, 0.2);
  world_.store_down = false;
  world_.pass(1s);
  EXPECT_NEAR(world_.view(run_).work_at_risk->any, 2, 0.2);
}

TEST_F(Levels, NorDoesADurableOne) {
  run_ = world_.submit();
  world_.checkpoint(run_, outer(1));
  world_.pass(5s);
  world_.hold_saves = true;
  world_.checkpoint(run_, outer(2));
  EXPECT_NEAR(world_.view(run_).work_at_risk->durable, 5, 0.2);
  world_.hold_saves = false;
  world_.settle();
  EXPECT_NEAR(world_.view(run_).work_at_risk->durable, 0, 0.2);
}

TEST(FrequentFaults, ShortenIntervalsAlsoUnderTheNextScheduler) {
  World world(2, {}, 1);
  const RunId run = world.submit();
  for (int fault = 0; fault < 4; ++fault) {
    world.pass(20s);
    const size_t victim = world.crew(run).front();
    world.crash(victim);
    world.join(victim);
  }
  world.replace_scheduler();
  for (const size_t i : {0, 1}) world.join(i);
  world.pass(3s);
  EXPECT_LT(world.order(world.submit()).intervals.at(kOuter), 1s);
  EXPECT_THAT(world.order(world.submit({.options = {.checkpoint_every = 2}})).intervals, IsEmpty());
}

TEST_F(Levels, WorkThatIsDoneTwiceIsCounted) {
  submit();
  for (FakeWorker& worker : world_.workers) {
    worker.pulses[world_.order(run_).attempt] = {
        world_.order(run_).attempt, true, {}, {.computing = 10, .elapsed = 10}};
  }
  world_.pass(8s);
  world_.checkpoint(run_, outer(1));
  world_.pass(2s);
  world_.crash(1);
  EXPECT_NEAR(world_.ask(call::Count{}).counters.redone_seconds, 4 * 2, 2.5);
  EXPECT_EQ(world_.ask(call::Count{}).counters.computed_seconds, 4 * 10);
  EXPECT_NEAR(world_.record(run_).limit_from, 2, 0.2);
}

TEST_F(Levels, NestedLoopsTogetherKeepFifteenSecondsAtRisk) {
  CheckpointBudget budget(2s, /*fixed=*/false, Instant());
  budget.measure(kInner, Level::quick, 250ms);
  Instant now;
  for (int solve = 0; solve < 10; ++solve) {
    budget.pay(Level::quick, 250ms, now += 13s);
    budget.pay(Level::quick, 250ms, now += 7s);
    EXPECT_EQ(budget.interval(kInner, Level::quick, now), 13s);
  }
}

TEST_F(Levels, WhatOneCostBeyondItsPriceIsOwedAtFivePercent) {
  CheckpointBudget budget(2s, /*fixed=*/false, Instant());
  budget.measure(kOuter, Level::quick, 250ms);
  budget.pay(Level::quick, 800ms, Instant() + 13s);
  EXPECT_EQ(budget.interval(kOuter, Level::quick, Instant() + 13s), 13s);
}

TEST_F(Levels, ALinkThatSeemedSlowDoesNotPutOffTheFirst) {
  CheckpointBudget budget(2s, /*fixed=*/false, Instant());
  budget.estimate(kOuter, {256 << 20, 128 << 20}, /*byte_ns=*/20);
  EXPECT_LT(budget.interval(kOuter, Level::quick, Instant()), 14s);
}

TEST_F(Levels, AnExitThatAnOuterCheckpointSkipsAtOnceIsNotSent) {
  submit();
  for (FakeWorker& worker : world_.workers) worker.spreads = false;
  world_.checkpoint(run_, {kInner, {{kOuter, 0}}, 9});
  EXPECT_THAT(leader().settled, IsEmpty());
  for (FakeWorker& worker : world_.workers) worker.spreads = true;
  world_.checkpoint(run_, outer(1));
  EXPECT_THAT(leader().settled, ElementsAre(kInner, kOuter));
  EXPECT_THAT(leader().copies, SizeIs(2));
}

TEST(Partners, AreOnTheMachinesWhoseSharesWouldGrowIntoThePiece) {
  World world(8, {}, /*per_machine=*/2);
  world.copy_bytes = 50 << 20;
  world.quick_cost = 100ms;
  world.durable_cost = 2s;
  const RunId run = world.submit({.devices = 8});
  for (const int iteration : {1, 2}) world.checkpoint(run, outer(iteration));
  const std::vector<size_t> crew = world.crew(run);
  std::set<plan::Rank> held;
  for (const size_t rank : {2, 3}) {
    for (const protocol::CopyId& copy : world.workers[crew[rank]].copies) held.insert(copy.rank);
  }
  EXPECT_THAT(held, ElementsAre(1, 2, 3, 4));
}

TEST_F(Levels, TheStoreIsChosenOnceItIsSeenToCostNoMore) {
  submit();
  world_.quick_cost = 200ms;  // The first, of which half is fresh memory.
  world_.durable_cost = 120ms;
  world_.pass(300s);
  for (const int iteration : {1, 2, 3}) world_.checkpoint(run_, outer(iteration));
  EXPECT_EQ(saved().back().name, outer(3));
}

TEST_F(Levels, AGivenIntervalIsKept) {
  submit({.devices = 4, .options = {.checkpoint_every = 0.5}});
  world_.checkpoint(run_, outer(1));
  EXPECT_THAT(world_.order(run_).intervals, IsEmpty());
  EXPECT_EQ(leader().interval, 500ms);
}

TEST_F(Levels, ARunWithNoMemoryToSpareUsesTheStoreAlone) {
  submit({.devices = 4, .bytes = 4 * (kWorkerMemory - (100 << 20))});
  world_.checkpoint(run_, outer(1));
  EXPECT_THAT(saved(), SizeIs(1));
  EXPECT_THAT(leader().copies, IsEmpty());
  EXPECT_GT(leader().interval, 60s);
}

TEST_F(Levels, RoomForThreeCopiesBesideThePlanIsEnoughForQuickOnes) {
  submit({.devices = 4, .bytes = 4 * (kWorkerMemory - (150 << 20))});
  for (const int iteration : {1, 2, 3}) world_.checkpoint(run_, outer(iteration));
  world_.pass(5s);
  EXPECT_THAT(saved(), IsEmpty());
  EXPECT_THAT(leader().copies, SizeIs(2));
}

TEST_F(Levels, QuickOnesBeginOnceANeighbourHasLeftTheRoomForThem) {
  const RunId neighbour = submit({.devices = 4, .bytes = 4 * (kWorkerMemory - (100 << 20)), .user = "bob"});
  submit();
  leader().interval = world_.order(run_).intervals.at(kOuter);
  ASSERT_GT(leader().interval, 10s);
  world_.finish(neighbour);
  world_.pass(3s);
  EXPECT_LT(leader().interval, 5s);
}

TEST_F(Levels, OneThatANeighbourSentToTheStorePutsOffNoOther) {
  submit();
  const RunId neighbour = world_.submit({.devices = 4, .bytes = 4 * (kWorkerMemory - (100 << 20)), .user = "bob"});
  world_.pass(3s);
  world_.checkpoint(run_, outer(1));
  ASSERT_THAT(saved(), SizeIs(1));
  world_.finish(neighbour);
  world_.pass(3s);
  EXPECT_LT(leader().interval, 5s);
}

TEST_F(Levels, OneThatIsSlowToReachTheStoreGoesToPartnersOnceTheyHaveRoom) {
  const RunId neighbour = submit({.devices = 4, .bytes = 4 * (kWorkerMemory - (100 << 20)), .user = "bob"});
  submit();
  world_.store_slow = true;
  world_.checkpoint(run_, outer(1));
  world_.finish(neighbour);
  world_.pass(5s);
  ASSERT_THAT(leader().settled, ElementsAre(kOuter));
  world_.checkpoint(run_, outer(2));
  world_.finish_writes();
  EXPECT_EQ(saved().at(0).name, outer(1));
  EXPECT_THAT(leader().settled, SizeIs(2));
  world_.crash(1);
  EXPECT_EQ(resume().name, outer(2));
}

TEST_F(Levels, ARestartWaitsForItsLastAttemptsMemoryRatherThanDropItsCheckpoint) {
  submit({.devices = 4, .bytes = uint64_t{1600} << 20});
  world_.checkpoint(run_, outer(1));
  const protocol::AttemptId first = world_.order(run_).attempt;
  for (FakeWorker& worker : world_.workers) worker.lets_go = false;
  world_.crash(1);
  world_.pass(300ms);
  for (const size_t worker : {0, 2, 3}) world_.say(worker, protocol::AttemptGone{first});
  world_.pass(2 * kTick);
  ASSERT_THAT(world_.order(run_).resumes, SizeIs(1));
  EXPECT_EQ(resume().name, outer(1));
}

TEST(Restart, TakesNoWidthThatWouldPushItsCheckpointOut) {
  World world(6, {}, /*per_machine=*/1);
  world.copy_bytes = 50 << 20;
  const RunId run = world.submit({.devices = 6, .bytes = 960 << 20, .work_us = 1e4});
  ASSERT_THAT(world.crew(run), SizeIs(6));
  world.checkpoint(run, outer(1));
  ASSERT_THAT(world.durable_detail(run).checkpoints, IsEmpty());
  world.round_trip_us = 1e5;  // One worker would now be quickest.
  world.pass(1s);
  const std::vector<size_t> crew = world.crew(run);
  for (const size_t rank : {0, 3}) world.crash(crew[rank]);
  world.pass(1s);
  EXPECT_THAT(world.order(run).resumes, SizeIs(1));
}

TEST_F(Levels, CopiesMakeRoomForAnotherRun) {
  submit();
  world_.checkpoint(run_, outer(1));
  EXPECT_TRUE(world_.executing(world_.submit({.devices = 4, .bytes = 4 * kWorkerMemory})));
  EXPECT_THAT(leader().copies, IsEmpty());
}

TEST_F(Levels, AnUnreadableQuickOneLeavesTheDurableOneOfItsName) {
  submit();
  world_.pass(300s);
  world_.checkpoint(run_, outer(1));
  world_.crash(1);
  world_.say(0, protocol::AttemptFailed{.attempt = world_.order(run_).attempt,
                                        .kind = protocol::FailureKind::checkpoint_unreadable,
                                        .checkpoint = outer(1)});
  EXPECT_EQ(resume().name, outer(1));
  EXPECT_THAT(resume().held, IsEmpty());
}

TEST_F(Levels, PartnersStandInForAFullStore) {
  run_ = world_.submit({.devices = 4});
  for (const int iteration : {1, 2}) world_.checkpoint(run_, outer(iteration));
  world_.store_full = true;
  world_.checkpoint(run_, outer(3));
  EXPECT_THAT(world_.claims, SizeIs(1)) << "the fallback goes, to make room for the next";
  EXPECT_EQ(world_.record(run_).attempts, 1);
  world_.crash(1);
  EXPECT_EQ(resume().name, outer(3));
}

TEST_F(Levels, CancellingSavesOneTakenThen) {
  submit();
  world_.pass(1s);
  EXPECT_EQ(world_.ask(call::Cancel{run_}).record.state, RunState::cancelled);
  world_.checkpoint(run_, outer(7));
  EXPECT_FALSE(world_.executing(run_));
  EXPECT_TRUE(world_.view(run_).at_rest);
  EXPECT_EQ(saved().at(0).name, outer(7));
  EXPECT_TRUE(world_.durable_detail(run_).report.activity.checkpoints.at(0).durable);
}

TEST_F(Levels, ATimeOutInALongIterationSavesTheLastQuickOne) {
  submit({.devices = 4, .options = {.time_limit = 5}});
  world_.checkpoint(run_, outer(1));
  world_.pass(6s);
  EXPECT_FALSE(world_.executing(run_));
  EXPECT_EQ(saved().at(0).name, outer(1));
}

}  // namespace
}  // namespace loomsplit::coordinator
