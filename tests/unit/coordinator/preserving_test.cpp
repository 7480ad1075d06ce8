// A run that can be resumed keeps its copies until one is durable, and only proof of loss deletes a checkpoint.
#include "protocol/replay_buffer.h"
#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

using runtime::CheckpointName;
using ::testing::SizeIs;

CheckpointName outer(int64_t iteration) { return {kOuter, {}, iteration}; }

/// Four machines with a worker each, and a run whose only checkpoint is a quick one.
class Preserving : public testing::Test {
 protected:
  explicit Preserving(std::optional<double> time_limit = {}) {
    world_.copy_bytes = 50 << 20;
    world_.quick_cost = 100ms;
    world_.durable_cost = 2s;
    run_ = world_.submit({.devices = 4, .options = {.time_limit = time_limit}});
    world_.pass(1s);
    world_.checkpoint(run_, outer(1));
  }

  /// No last checkpoint comes in time.
  void cancel() {
    world_.ask(call::Cancel{run_});
    world_.pass(700ms);
  }

  void set_spreading(bool spreads) {
    for (FakeWorker& worker : world_.workers) worker.spreads = spreads;
  }

  /// The workers keep whatever attempt they have, and claim it when they join.
  void replace_scheduler() {
    parts_.clear();
    for (FakeWorker& worker : world_.workers) {
      worker.hello.claims.clear();
      for (const auto& [run, order] : worker.attempts)
        worker.hello.claims.push_back(protocol::ReplayBuffer(order).claim());
      parts_.push_back(worker.attempts);
    }
    world_.replace_scheduler();
  }

  void rejoin() {
    for (size_t worker = 0; worker < 4; ++worker) {
      world_.join(worker);
      world_.workers[worker].attempts = parts_.at(worker);
    }
    world_.pass(5 * kTick);
  }

  /// Up to `limit`.
  Duration stay_of_a_stopping_worker(Duration limit) {
    Duration stay{};
    for (; stay < limit; stay += kTick, world_.pass(kTick)) {
      world_.say(0, protocol::MayILeave{});
      if (!world_.workers[0].is_needed) break;
    }
    return stay;
  }

  Duration stay_of_a_stopping_coordinator(Duration limit) {
    Duration stay{};
    for (; stay < limit && world_.ask(call::Count{1}).is_storing; stay += kTick) world_.pass(kTick);
    return stay;
  }

  int64_t durable() {
    const std::vector<Checkpoint> latest = resume_list(world_.durable_detail(run_).checkpoints);
    return latest.empty() ? 0 : latest[0].name.iteration;
  }

  void expect_rest_at(int64_t iteration) {
    world_.pass(1s);
    EXPECT_EQ(durable(), iteration);
    EXPECT_TRUE(world_.view(run_).at_rest);
    for (const FakeWorker& worker : world_.workers) {
      EXPECT_TRUE(worker.channel == 0 || worker.copies.empty());
      EXPECT_THAT(worker.attempts, IsEmpty());
    }
  }

  World world_{4, {}, /*per_machine=*/1};
  RunId run_ = 0;
  std::vector<std::map<RunId, protocol::StartAttempt>> parts_;
};

TEST_F(Preserving, OutlastsAStoreThatIsDownOrFull) {
  world_.store_down = world_.store_full = true;
  cancel();
  world_.pass(1min);
  world_.store_down = false;
  world_.pass(1h);
  EXPECT_THAT(world_.view(run_).waiting.value().reason, HasSubstr("can't be stored yet"));
  world_.store_full = false;
  world_.pass(1min);
  expect_rest_at(1);
}

TEST_F(Preserving, HoldsUpNoReaderOfTheLogAndSaysThatItGoesOn) {
  set_spreading(false);
  const auto reader = world_.start_call({{"ann"}, call::Watch{run_, 20s, 0}});
  cancel();
  ASSERT_TRUE(reader->has_value());
  EXPECT_EQ(std::get<RunView>(**reader).unstored, Unstored::checkpoint);
  EXPECT_THAT(world_.view(run_).waiting.value().reason, HasSubstr("being saved"));
  EXPECT_TRUE(world_.ask(call::Count{}).is_storing);
}

TEST_F(Preserving, ANewSchedulerLetsNobodyLeaveBeforeItHasHeardOfTheCopies) {
  replace_scheduler();
  world_.pass(300ms);
  EXPECT_TRUE(world_.ask(call::Count{1}).is_storing);
  rejoin();
  for (int tick = 0; tick < 100 && world_.ask(call::Count{1}).is_storing; ++tick) world_.pass(kTick);
  EXPECT_EQ(durable(), 1);
  EXPECT_FALSE(world_.ask(call::Count{1}).is_storing);
}

TEST_F(Preserving, KeepsNobodyForHoldersThatStayAway) {
  replace_scheduler();
  world_.pass(3s);
  EXPECT_FALSE(world_.ask(call::Count{1}).is_storing);
}

TEST_F(Preserving, ACheckpointIsStoredTogetherWithItsLineInTheStatus) {
  world_.say(0, protocol::MayILeave{});
  ASSERT_EQ(durable(), 1);
  const std::vector<CheckpointNote> notes = world_.durable_detail(run_).report.activity.checkpoints;
  ASSERT_THAT(notes, SizeIs(2));
  EXPECT_TRUE(notes.back().durable);
  EXPECT_THAT(world_.view(run_).report.value().activity.checkpoints, SizeIs(2));
}

TEST_F(Preserving, ACopyThatTheLastSchedulerSpreadDoesNotTurnPartnersOff) {
  replace_scheduler();
  rejoin();
  world_.partners_refuse = true;
  world_.checkpoint(run_, outer(2));
  ASSERT_EQ(durable(), 2);
  world_.partners_refuse = false;
  world_.pass(5s);
  world_.checkpoint(run_, outer(3));
  EXPECT_FALSE(world_.view(run_).report.value().activity.checkpoints.back().durable);
}

TEST_F(Preserving, WorkersThatStopInOrderUseUpNoAttempts) {
  for (uint32_t stop = 0; stop <= world_.policy.max_fruitless_attempts; ++stop) {
    const size_t worker = world_.crew(run_).at(0);
    world_.say(worker, protocol::MayILeave{});
    world_.crash(worker);
    world_.join(worker);
    world_.pass(8s);
  }
  const RunRecord record = world_.record(run_);
  EXPECT_EQ(record.state, RunState::running);
  EXPECT_EQ(record.strikes, 0);
  EXPECT_THAT(record.failures.back().cause, testing::StartsWith("was stopped"));
}

TEST_F(Preserving, AStoppingWorkerWaitsOutAShortOutageOfTheStore) {
  world_.store_down = true;
  EXPECT_GE(stay_of_a_stopping_worker(15s), 15s);
  world_.store_down = false;
  EXPECT_LT(stay_of_a_stopping_worker(5s), 5s);
  EXPECT_EQ(durable(), 1);
}

TEST_F(Preserving, AStoppingWorkerWaitsOutAShortOutageForACancelledRun) {
  world_.store_down = true;
  cancel();
  EXPECT_GE(stay_of_a_stopping_worker(15s), 15s);
  world_.store_down = false;
  EXPECT_LT(stay_of_a_stopping_worker(30s), 30s);
  EXPECT_GE(durable(), 1);
}

TEST_F(Preserving, AStoppingWorkerWaitsForAFullStoreToHaveRoom) {
  world_.store_full = true;
  EXPECT_GE(stay_of_a_stopping_worker(10s), 10s);
  world_.store_full = false;
  EXPECT_LT(stay_of_a_stopping_worker(5s), 5s);
  EXPECT_EQ(durable(), 1);
}

TEST_F(Preserving, TriesThatOneLeaverHasSpentDoNotLetTheNextGo) {
  world_.store_full = true;
  EXPECT_LE(stay_of_a_stopping_worker(1min), protocol::kLeaversPatience + kTick);
  world_.store_full = false;
  stay_of_a_stopping_coordinator(5s);
  EXPECT_EQ(durable(), 1);
  world_.checkpoint(run_, outer(2));  // The fresh one, for which it also waits.
  EXPECT_LT(stay_of_a_stopping_coordinator(5s), 5s);
  EXPECT_EQ(durable(), 2);
}

TEST_F(Preserving, AStoppingCoordinatorWaitsOnlySoLongForAStoreThatIsAway) {
  world_.store_down = true;
  EXPECT_GE(stay_of_a_stopping_coordinator(15s), 15s);
  EXPECT_LT(stay_of_a_stopping_coordinator(10s), 10s);
}

TEST_F(Preserving, AStoppingWorkerLeavesAStoreThatStaysAway) {
  world_.store_down = true;
  EXPECT_LE(stay_of_a_stopping_worker(1min), protocol::kLeaversPatience + kTick);
}

TEST_F(Preserving, TheStatusTellsOfACheckpointThatStoppedWorkersTookAlong) {
  world_.store_full = true;
  world_.say(1, protocol::MayILeave{});
  stay_of_a_stopping_worker(1min);
  world_.crash(0);
  EXPECT_THAT(world_.record(run_).given_up, IsEmpty());
  world_.crash(1);
  EXPECT_THAT(world_.record(run_).given_up.at(0).reason, HasSubstr("stopped"));
}

TEST_F(Preserving, AnOrderlyStopWritesOneCheckpointAtATime) {
  world_.store_slow = true;
  for (int64_t iteration = 2; iteration < 20; ++iteration) {
    ASSERT_EQ(stay_of_a_stopping_coordinator(1s) + stay_of_a_stopping_worker(1s), 2s);
    world_.checkpoint(run_, outer(iteration));
  }
  EXPECT_THAT(world_.workers[0].unanswered, SizeIs(1));
  world_.finish_writes();
  EXPECT_EQ(durable(), 1);
  EXPECT_EQ(stay_of_a_stopping_worker(1s), 0s);
}

TEST_F(Preserving, WorkersThatAllStopStartNoWriteBesideTheOneThatTheyWaitFor) {
  world_.store_slow = true;
  for (size_t worker = 0; worker < 4; ++worker) world_.say(worker, protocol::MayILeave{});
  world_.checkpoint(run_, outer(2));
  EXPECT_THAT(world_.workers[0].unanswered, SizeIs(1));
}

TEST_F(Preserving, AnOrderlyStopStoresOneRunAfterAnother) {
  const RunId other = world_.submit({.devices = 4, .user = "bob"});
  world_.checkpoint(other, outer(1));
  world_.store_slow = true;
  for (const RunId run : {run_, other}) {
    ASSERT_EQ(stay_of_a_stopping_worker(40s), 40s);
    EXPECT_THAT(world_.workers[0].unanswered, SizeIs(1));
    world_.finish_writes();
    EXPECT_THAT(world_.durable_detail(run).checkpoints, SizeIs(1));
  }
  EXPECT_EQ(stay_of_a_stopping_worker(1s), 0s);
}

TEST_F(Preserving, AStoppingWorkerGetsNoNewRun) {
  world_.say(0, protocol::MayILeave{});
  EXPECT_THAT(world_.crew(world_.submit({.devices = 4})), ElementsAre(1, 2, 3));
}

TEST_F(Preserving, FallsBackOnTheOneBeforeIfTheOnlyHolderOfTheLastIsCutFromTheStore) {
  world_.cut_from_store = {world_.workers[2].channel};
  world_.ask(call::Cancel{run_});
  world_.checkpoint(run_, outer(2));
  EXPECT_EQ(durable(), 1);
  world_.cut_from_store = {};
  expect_rest_at(2);
}

TEST_F(Preserving, ADrainWaitsOnlySoLongForTheStore) {
  world_.store_full = true;
  cancel();
  for (const char* machine : {"m2", "m3"}) world_.ask(call::Drain{machine, true});
  world_.pass(kLongestWaitForStore + 1s);
  EXPECT_EQ(world_.ask(call::Workers{}).at(3).state, "drained");
  EXPECT_THAT(world_.record(run_).given_up.at(0).reason, HasSubstr("drained"));
}

TEST_F(Preserving, EndsWhenTheRunIsDeleted) {
  world_.store_full = true;
  cancel();
  world_.start_call({{"ann"}, call::Erase{run_}});
  world_.ask(call::Erase{run_});
  world_.pass(kTick);
  for (const FakeWorker& worker : world_.workers) EXPECT_THAT(worker.copies, IsEmpty());
}

TEST_F(Preserving, ADeleteThatIsRefusedAndNotRepeatedDropsNothing) {
  world_.store_slow = world_.hold_saves = true;
  cancel();
  EXPECT_EQ(kind_thrown([&] { world_.ask(call::Erase{run_}); }), ErrorKind::unavailable);
  world_.store_slow = world_.hold_saves = false;
  world_.pass(40s);
  EXPECT_EQ(durable(), 1);
}

TEST(RefusedDelete, LeavesAResumedRunAbleToStoreItsLog) {
  World world(1);
  const RunId run = world.submit({.devices = 1, .options = {.checkpoint_every = 0}});
  world.hold_saves = true;
  world.ask(call::Cancel{run});
  world.pass(700ms);
  ASSERT_EQ(kind_thrown([&] { world.ask(call::Erase{run}); }), ErrorKind::unavailable);
  world.hold_saves = false;
  world.ask(call::Resume{run});
  world.pass(2s);
  const protocol::LoggedValue value{kLoss, {{kOuter, 0}, {kInner, 0}}, "x"};
  world.say(0, protocol::Logged{world.order(run).attempt, {value}, moment_of(kTake, 1, 0)});
  world.pass(10s);
  EXPECT_EQ(world.durable_detail(run).entries(), 1);
}

class AfterAFailure : public Preserving {
 protected:
  void fail_for_good() {
    const protocol::AttemptId attempt = world_.order(run_).attempt;
    world_.say(0,
               protocol::OperationFailed{attempt, {kTake, {{kOuter, 2}, {kInner, 0}}, "bad", moment_of(kTake, 2, 0)}});
    for (const size_t worker : world_.crew(run_))
      world_.say(worker, protocol::Logged{.attempt = attempt, .frontier = plan::end_of_run()});
    ASSERT_FALSE(world_.record(run_).may_execute());
  }
};

TEST_F(AfterAFailure, TheNextSchedulerStoresTheCheckpoint) {
  set_spreading(false);
  fail_for_good();
  world_.pass(70s);
  replace_scheduler();
  rejoin();
  EXPECT_EQ(durable(), 1);
}

TEST_F(AfterAFailure, StoppingMachinesStayForAnotherTry) {
  world_.store_full = true;
  fail_for_good();
  EXPECT_EQ(stay_of_a_stopping_worker(2s), 2s);
  EXPECT_EQ(stay_of_a_stopping_coordinator(2s), 2s);
  world_.store_full = false;
  EXPECT_LT(stay_of_a_stopping_worker(2s), 2s);
  EXPECT_EQ(durable(), 1);
}

TEST_F(AfterAFailure, AStoppingWorkerLeavesAStoreThatStaysFull) {
  world_.store_full = true;
  fail_for_good();
  EXPECT_LE(stay_of_a_stopping_worker(1min), protocol::kLeaversPatience + kTick);
}

TEST_F(AfterAFailure, ANewSchedulerStaysUntilItHasHeardOfTheCopies) {
  set_spreading(false);
  fail_for_good();
  replace_scheduler();
  EXPECT_EQ(stay_of_a_stopping_coordinator(1s), 1s);
  rejoin();
  EXPECT_LT(stay_of_a_stopping_coordinator(2s), 2s);
  EXPECT_EQ(durable(), 1);
}

TEST_F(AfterAFailure, TheStatusTellsOfACheckpointThatTheStoreNeverTook) {
  world_.store_full = true;
  fail_for_good();
  world_.pass(15s);
  EXPECT_THAT(world_.record(run_).given_up, SizeIs(1));
  EXPECT_THAT(world_.durable_detail(run_).report.activity.checkpoints, IsEmpty());
  EXPECT_TRUE(world_.view(run_).at_rest);
}

TEST_F(Preserving, ASlowWriteDoesNotHoldUpADelete) {
  world_.store_slow = true;
  world_.ask(call::Cancel{run_});
  world_.checkpoint(run_, outer(2));
  world_.pass(7s);
  world_.pause_scheduler(kTick);
  world_.start_call({{"ann"}, call::Erase{run_}});
  world_.pass(1s);
  world_.ask(call::Erase{run_});
  EXPECT_THAT(world_.records, IsEmpty());
}

TEST_F(Preserving, TheNextSchedulerTellsOfACheckpointThatWentWithTheWholeCluster) {
  world_.replace_scheduler();
  for (size_t worker = 0; worker < 4; ++worker) {
    world_.workers[worker].copies.clear();
    world_.join(worker);
  }
  world_.pass(3s);
  EXPECT_THAT(world_.record(run_).given_up, SizeIs(1));
  EXPECT_THAT(world_.view(run_).report.value().activity.checkpoints, IsEmpty());
}

TEST_F(Preserving, AsksThePartnerOfAWorkerThatPauses) {
  world_.workers[3].spreads = world_.workers[3].beating = false;
  cancel();
  world_.pass(3s);
  expect_rest_at(1);
}

TEST_F(Preserving, AsksThePartnerOfAWorkerThatCannotReachTheStore) {
  world_.cut_from_store = {world_.workers[2].channel};
  cancel();
  expect_rest_at(1);
}

TEST_F(Preserving, WaitsForTheOnlyHolderOfALastCheckpoint) {
  world_.workers[3].spreads = false;
  world_.ask(call::Cancel{run_});
  world_.checkpoint(run_, outer(2));
  world_.workers[3].beating = false;
  world_.pass(1min);
  EXPECT_EQ(durable(), 1);
  world_.join(3);
  expect_rest_at(2);
}

TEST_F(Preserving, KeepsItsRoomFromOtherRunsBetweenTries) {
  world_.store_full = true;
  cancel();
  const RunId other = world_.submit({.devices = 4, .bytes = 4 * kWorkerMemory});
  world_.pass(10s);
  world_.store_full = false;
  world_.pass(20s);
  EXPECT_EQ(durable(), 1);
  EXPECT_TRUE(world_.executing(other));
}

TEST_F(Preserving, KeepsItsRoomWhileItIsResumedAndWaitsInTheQueue) {
  world_.store_full = true;
  cancel();
  const RunId other = world_.submit({.devices = 4, .bytes = 4 * kWorkerMemory, .options = {.priority = 1}});
  world_.ask(call::Resume{run_});
  world_.pass(10s);
  world_.store_full = false;
  world_.pass(20s);
  if (!world_.executing(run_)) world_.finish(other);
  EXPECT_THAT(world_.order(run_).resumes, SizeIs(1));
}

TEST_F(Preserving, IsTakenUpByTheNextScheduler) {
  set_spreading(false);
  cancel();
  replace_scheduler();
  world_.pass(1min);
  rejoin();
  expect_rest_at(1);
}

TEST_F(Preserving, IsTakenUpByTheNextSchedulerForARunThatWaitsInTheQueue) {
  set_spreading(false);
  cancel();
  replace_scheduler();
  world_.hold_compiles = true;
  world_.submit({.devices = 3});
  world_.ask(call::Resume{run_});
  world_.records.at(run_).priority = -1;
  replace_scheduler();
  rejoin();
  EXPECT_EQ(durable(), 1);
}

TEST_F(Preserving, ACancelBeforeTheWorkersHaveJoinedGetsALastCheckpoint) {
  replace_scheduler();
  EXPECT_EQ(world_.ask(call::Cancel{run_}).record.state, RunState::cancelled);
  rejoin();
  ASSERT_THAT(world_.workers[0].stopping, ElementsAre(run_));
  world_.checkpoint(run_, outer(2));
  expect_rest_at(2);
}

TEST_F(Preserving, ACancelJustBeforeTheSchedulerDiesGetsALastCheckpoint) {
  world_.ask(call::Cancel{run_});
  world_.hold_commits = true;
  world_.checkpoint(run_, outer(2));
  ASSERT_TRUE(world_.executing(run_)) << "the checkpoint is not on record yet";
  replace_scheduler();
  world_.hold_commits = false;
  rejoin();
  ASSERT_THAT(world_.workers[0].stopping, ElementsAre(run_));
  world_.checkpoint(run_, outer(2));
  expect_rest_at(2);
}

TEST_F(Preserving, AnAttemptThatWasLetGoIsNotAdopted) {
  const protocol::AttemptClaim claim = protocol::ReplayBuffer(world_.order(run_)).claim();
  cancel();
  replace_scheduler();
  EXPECT_FALSE(world_.ask(call::FindRoots{}).partial);
  world_.workers[0].hello.claims = {claim};
  rejoin();
  EXPECT_EQ(world_.ask(call::Workers{}).at(0).state, "idle");
}

TEST_F(Preserving, ResumingAtOnceStillGetsALastCheckpoint) {
  world_.ask(call::Cancel{run_});
  EXPECT_EQ(world_.ask(call::Resume{run_}).record.state, RunState::queued);
  ASSERT_EQ(world_.order(run_).attempt.number, 1);
  world_.checkpoint(run_, outer(2));
  EXPECT_EQ(world_.order(run_).attempt.number, 2);
  EXPECT_EQ(world_.order(run_).resumes.at(0).name, outer(2));
}

TEST_F(Preserving, HoldersThatAReaderCannotReachStoreTheCheckpoint) {
  world_.crash(1);
  world_.cut_from_store = {world_.workers[3].channel};
  world_.say(0, protocol::AttemptFailed{.attempt = world_.order(run_).attempt,
                                        .kind = protocol::FailureKind::checkpoint_unreadable,
                                        .checkpoint = outer(1)});
  ASSERT_THAT(world_.order(run_).resumes, SizeIs(1));
  EXPECT_EQ(world_.order(run_).resumes[0].name, outer(1));
  EXPECT_THAT(world_.order(run_).resumes[0].held, IsEmpty());
}

TEST_F(Preserving, HoldersThatSitOutForACutStoreTheCheckpoint) {
  world_.complain(run_, 0, 1);
  world_.complain(run_, 3, 2);
  world_.pass(600ms);
  ASSERT_THAT(world_.crew(run_), ElementsAre(0, 3));
  ASSERT_THAT(world_.order(run_).resumes, SizeIs(1));
  EXPECT_THAT(world_.order(run_).resumes[0].held, IsEmpty());
}

TEST_F(Preserving, ARestartWaitsForNoHolderThatIsCutFromTheStore) {
  set_spreading(false);
  world_.parted = {"m1", "m2"};
  world_.cut_from_store = {world_.workers[1].channel, world_.workers[2].channel};
  world_.complain(run_, 0, 1);
  world_.pass(600ms);
  EXPECT_THAT(world_.crew(run_), ElementsAre(0, 3));
}

TEST_F(Preserving, AQuickCheckpointThatHasLostAHolderIsAtRiskUntilItIsStored) {
  world_.pass(20s);
  world_.checkpoint(run_, outer(2));
  world_.crash(0);
  world_.pass(1s);
  EXPECT_GT(world_.view(run_).work_at_risk->any, 20);
  world_.pass(3s);
  EXPECT_LT(world_.view(run_).work_at_risk->any, 5);
  world_.crash(1);
  EXPECT_EQ(world_.order(run_).resumes.at(0).name, outer(2));
}

TEST_F(Preserving, AWorkerIsDrainedOnlyOnceNoRunDependsOnItsCopies) {
  const auto state = [&] { return world_.ask(call::Workers{}).at(3).state; };
  world_.store_full = true;
  world_.ask(call::Drain{"m3", true});
  world_.pass(1min);
  EXPECT_EQ(state(), "draining");
  world_.store_full = false;
  world_.pass(11s);
  EXPECT_EQ(state(), "drained");
  EXPECT_EQ(durable(), 1);
}

TEST_F(Preserving, AQuickCheckpointIsStoredBeforeItMakesRoom) {
  world_.hold_commits = true;
  const auto receipt = world_.start_call(world_.submission({.devices = 4, .bytes = 4 * kWorkerMemory}));
  world_.pass(1s);
  for (const FakeWorker& worker : world_.workers) EXPECT_THAT(worker.copies, SizeIs(2)) << "it is not on record yet";
  world_.hold_commits = false;
  world_.settle();
  EXPECT_TRUE(world_.executing(std::get<std::vector<Receipt>>(receipt->value()).at(0).run));
  EXPECT_EQ(durable(), 1);
}

TEST_F(Preserving, WorkIsAtRiskOnceItsCopiesHaveMadeRoom) {
  world_.store_full = true;
  world_.pass(9s);
  world_.checkpoint(run_, outer(2));
  EXPECT_LT(world_.view(run_).work_at_risk->any, 1);
  // Only a worker that is over its bound gives up copies that the store has refused.
  for (size_t worker = 0; worker < 4; ++worker) {
    for (const protocol::CopyId& id : std::set(world_.workers[worker].copies))
      world_.say(worker, protocol::CopyHeld{id, kWorkerMemory + 1});
  }
  world_.pass(5 * kTick);
  for (const FakeWorker& worker : world_.workers) EXPECT_THAT(worker.copies, IsEmpty());
  EXPECT_GT(world_.view(run_).work_at_risk->any, 9);
}

/// The store takes no checkpoints, and another run needs all the memory. The first may have been cancelled.
class AwaitingTheStore : public Preserving, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    world_.store_full = true;
    if (GetParam()) cancel();
    large_ = world_.submit({.devices = 4, .bytes = 4 * kWorkerMemory});
    world_.pass(10s);
    expect_waiting();
  }

  void expect_waiting() {
    ASSERT_FALSE(world_.executing(large_));
    EXPECT_THAT(world_.view(large_).waiting.value().reason, HasSubstr("until the store takes them"));
    for (const FakeWorker& worker : world_.workers) EXPECT_THAT(worker.copies, SizeIs(2));
  }

  void expect_start_with_room(int64_t iteration) {
    world_.store_down = world_.store_full = false;
    world_.pass(1s);
    EXPECT_EQ(durable(), iteration);
    EXPECT_THAT(world_.record(run_).given_up, IsEmpty());
    EXPECT_TRUE(world_.executing(large_));
  }

  RunId large_ = 0;
};

TEST_P(AwaitingTheStore, EndsOnceItHasRoom) { expect_start_with_room(1); }

TEST_P(AwaitingTheStore, EndsAfterThirtySecondsAndTheStatusSaysSo) {
  world_.pass(19s);
  expect_waiting();
  world_.pass(1500ms);
  EXPECT_TRUE(world_.executing(large_));
  for (const FakeWorker& worker : world_.workers) EXPECT_THAT(worker.copies, IsEmpty());
  replace_scheduler();
  const std::vector<GivenUp> given_up = world_.record(run_).given_up;
  ASSERT_THAT(given_up, SizeIs(1));
  EXPECT_EQ(given_up[0].point.iteration, 1);
}

TEST_P(AwaitingTheStore, OutlastsAnOutage) {
  world_.store_down = true;
  world_.pass(19s);
  expect_waiting();
  expect_start_with_room(1);
}

TEST_P(AwaitingTheStore, OutlastsTheScheduler) {
  replace_scheduler();
  rejoin();
  world_.pass(19s);
  expect_waiting();
  expect_start_with_room(1);
}

TEST_P(AwaitingTheStore, EndsWhenTheRunIsDeleted) {
  cancel();
  world_.start_call({{"ann"}, call::Erase{run_}});
  world_.ask(call::Erase{run_});
  world_.pass(1s);
  EXPECT_TRUE(world_.executing(large_));
}

TEST_P(AwaitingTheStore, EndsWhenTheCheckpointIsLost) {
  world_.crash(1);
  world_.crash(2);
  world_.crash(3);
  for (size_t worker = 1; worker < 4; ++worker) world_.join(worker);
  world_.pass(35s);
  EXPECT_TRUE(world_.executing(large_));
}

TEST_P(AwaitingTheStore, HoldsUpNeitherARunThatFitsNorACancel) {
  const RunId small = world_.submit({.devices = 4, .user = "bob"});
  EXPECT_TRUE(world_.executing(small));
  EXPECT_EQ(world_.ask(call::Cancel{large_}).record.state, RunState::cancelled);
  world_.pass(kTick);
  EXPECT_TRUE(world_.view(large_).at_rest);
}

TEST_P(AwaitingTheStore, LetsTheRunGoOn) {
  world_.ask(call::Resume{run_});
  const protocol::AttemptId id = world_.order(run_).attempt;
  for (FakeWorker& worker : world_.workers) worker.pulses[id] = {id, true, {.tasks = 1}};
  world_.pass(5s);
  expect_waiting();
  expect_start_with_room(1);
  EXPECT_TRUE(world_.executing(run_));
}

INSTANTIATE_TEST_SUITE_P(Preserving, AwaitingTheStore, testing::Bool());

TEST_F(Preserving, ARunThatIsSetApartHasItsCheckpointStored) {
  world_.fatal_runs = {run_};
  replace_scheduler();
  for (size_t worker = 0; worker < 4; ++worker) world_.join(worker);
  EXPECT_THAT(world_.record(run_).error, HasSubstr("set apart"));
  expect_rest_at(1);
}

TEST_F(Preserving, ARunThatIsSetApartIsLeftAloneUntilThatIsOnRecord) {
  world_.fatal_runs = {run_};
  world_.hold_commits = true;
  replace_scheduler();
  for (size_t worker = 0; worker < 4; ++worker) world_.join(worker);
  world_.pass(1s);
  EXPECT_THAT(world_.claims, IsEmpty());
  world_.hold_commits = false;
  expect_rest_at(1);
}

TEST_F(Preserving, AnEndedRunThatKillsSchedulersKeepsItsCopiesUntouched) {
  set_spreading(false);
  cancel();
  world_.fatal_runs = {run_};
  replace_scheduler();
  rejoin();
  world_.pass(1min);
  EXPECT_THAT(world_.claims, IsEmpty());
  world_.ask(call::Resume{run_});
  world_.pass(1s);
  EXPECT_EQ(world_.order(run_).resumes.at(0).name, outer(1));
}

TEST_F(Preserving, CopiesThatARestartIsReadingMakeRoomOnlyOnceItHasThem) {
  world_.crash(1);
  ASSERT_THAT(world_.order(run_).resumes.at(0).held, SizeIs(1));
  const RunId other = world_.submit({.devices = 3, .bytes = 3 * kWorkerMemory});
  world_.pass(2s);
  EXPECT_THAT(world_.workers[0].copies, SizeIs(2));
  const protocol::AttemptId id = world_.order(run_).attempt;
  for (FakeWorker& worker : world_.workers) worker.pulses[id] = {id, true, {.tasks = 1}};
  world_.pass(3 * kTick);
  EXPECT_TRUE(world_.executing(other));
}

TEST_F(Preserving, AQuickCheckpointOutlastsAnOutageOfTheStoreBeforeItMakesRoom) {
  const Job large{.devices = 4, .bytes = 4 * kWorkerMemory};
  world_.hold_compiles = true;
  const RunId other = world_.submit(large);
  world_.store_down = true;
  world_.hold_compiles = false;
  world_.pass(20s);
  world_.store_down = false;
  world_.pass(1s);
  EXPECT_EQ(durable(), 1);
  EXPECT_TRUE(world_.executing(other));
}

TEST_F(Preserving, ATakeoverWaitsAnHourForTheStoreAndTheRunCanThenBeResumed) {
  world_.store_down = true;
  replace_scheduler();
  rejoin();
  world_.pass(59min);
  EXPECT_EQ(world_.record(run_).state, RunState::running);
  world_.pass(2min);
  ASSERT_THAT(world_.record(run_).error, HasSubstr("the store is down"));
  world_.store_down = false;
  world_.ask(call::Resume{run_});
  world_.pass(3s);
  EXPECT_EQ(world_.order(run_).resumes.at(0).name, outer(1));
}

class WithATimeLimit : public Preserving {
 protected:
  WithATimeLimit() : Preserving(/*time_limit=*/20) {}
};

TEST_F(WithATimeLimit, ARunThatCannotBeTakenOverEnds) {
  world_.store_down = true;
  replace_scheduler();
  rejoin();
  world_.pass(40s);
  EXPECT_THAT(world_.record(run_).error, HasSubstr("time limit"));
  EXPECT_FALSE(world_.executing(run_));
}

TEST(Retention, EndsForARunThatCannotStoreItsLastValues) {
  World world(2, {.retention = 30s});
  const RunId run = world.submit();
  world.store_down = true;
  world.ask(call::Cancel{run});
  world.pass(32s);
  EXPECT_THAT(world.records, IsEmpty());
}

TEST(Retention, LeavesOutAPauseOfTheScheduler) {
  World world(2, {.retention = 30s});
  const RunId run = world.submit();
  world.finish(run);
  world.pause_scheduler(1h);
  world.pass(20s);
  EXPECT_TRUE(world.records.contains(run));
  world.pass(11s);
  EXPECT_FALSE(world.records.contains(run));
}

enum class Plight : uint8_t { cancelled, cancelled_at_a_checkpoint, timed_out, resumed, set_aside, between_attempts };

/// The scheduler dies before it has stored the checkpoint, and machines are told to stop before the next is elected.
class StoppingInAnElection : public Preserving, public testing::WithParamInterface<Plight> {
 protected:
  static constexpr double kTimeLimit = 20;

  StoppingInAnElection() : Preserving(kTimeLimit) {}

  void SetUp() override {
    set_spreading(false);
    world_.hold_compiles = true;
    switch (GetParam()) {
      case Plight::cancelled:
        cancel();
        break;
      case Plight::cancelled_at_a_checkpoint:
        world_.ask(call::Cancel{run_});
        world_.checkpoint(run_, outer(latest_ = 2));
        break;
      case Plight::timed_out:
        world_.pass(from_seconds(kTimeLimit) + 1s);
        ASSERT_EQ(world_.record(run_).state, RunState::failed);
        break;
      case Plight::resumed:
        cancel();
        world_.ask(call::Resume{run_});
        break;
      case Plight::set_aside:
        world_.records.at(run_).moves.push_back({1, /*set_aside=*/true});
        break;
      case Plight::between_attempts:
        world_.crash(1);
    }
    ASSERT_EQ(durable(), 0);
    replace_scheduler();
  }

  /// One comes every third tick.
  void let_workers_join(int tick) {
    if (tick % 3 == 0 && tick / 3 < 4) world_.join(tick / 3);
  }

  int64_t latest_ = 1;
};

TEST_P(StoppingInAnElection, WorkersStayUntilTheCheckpointIsStored) {
  for (int tick = 0; tick < 60; ++tick, world_.pass(kTick)) {
    let_workers_join(tick);
    for (size_t index = 0; index < 4; ++index) {
      if (world_.workers[index].channel == 0) continue;
      world_.say(index, protocol::MayILeave{});
      if (!world_.workers[index].is_needed) world_.crash(index);
    }
  }
  EXPECT_EQ(durable(), latest_);
  EXPECT_EQ(world_.ask(call::Count{}).connected, 0);
}

TEST_P(StoppingInAnElection, ACoordinatorStaysUntilTheCheckpointIsStored) {
  int tick = 0;
  for (; tick < 60 && world_.ask(call::Count{1}).is_storing; ++tick, world_.pass(kTick)) let_workers_join(tick);
  EXPECT_EQ(durable(), latest_);
  EXPECT_LT(tick, 60);
}

INSTANTIATE_TEST_SUITE_P(Preserving, StoppingInAnElection,
                         testing::Values(Plight::cancelled, Plight::cancelled_at_a_checkpoint, Plight::timed_out,
                                         Plight::resumed, Plight::set_aside, Plight::between_attempts));

TEST(CrowdedWorkers, KeepAQuickCheckpointFromItsOwnRestartWhileTheStoreIsFull) {
  World world(2, {}, /*per_machine=*/1);
  world.copy_bytes = 50 << 20;
  const RunId run = world.submit({.bytes = 950 << 20});
  world.checkpoint(run, outer(1));
  ASSERT_THAT(world.durable_detail(run).checkpoints, IsEmpty());
  world.store_full = true;
  world.crash(1);
  world.pass(29s);
  EXPECT_FALSE(world.executing(run));
  world.store_full = false;
  world.pass(35s);
  ASSERT_THAT(world.order(run).resumes, SizeIs(1));
  EXPECT_EQ(world.order(run).resumes[0].name, outer(1));
}

TEST(CrowdedWorkers, GiveUpAtOnceACheckpointWhoseOtherHoldersAreCutOff) {
  World world(5, {}, /*per_machine=*/1);
  world.copy_bytes = 50 << 20;
  const RunId run = world.submit({.devices = 5, .bytes = 1900 << 20});
  world.checkpoint(run, outer(1));
  world.parted = {"m2", "m3", "m4"};
  for (const size_t worker : {2, 3, 4}) world.cut_from_store.insert(world.workers[worker].channel);
  world.complain(run, 1, 2);
  world.pass(1s);
  EXPECT_THAT(world.crew(run), ElementsAre(0, 1));
  EXPECT_THAT(world.record(run).given_up, SizeIs(1));
}

TEST(CrowdedWorkers, KeepAQuickCheckpointThroughACrashInTheNext) {
  World world(2, {}, /*per_machine=*/1);
  world.copy_bytes = 50 << 20;
  const RunId run = world.submit({.bytes = 800 << 20});
  world.checkpoint(run, outer(1));
  ASSERT_THAT(world.durable_detail(run).checkpoints, IsEmpty());
  const size_t survivor = world.crew(world.submit({.devices = 1, .bytes = 480 << 20})).at(0);
  const protocol::AttemptId first = world.order(run).attempt;
  for (FakeWorker& worker : world.workers) worker.spreads = worker.lets_go = false;
  world.checkpoint(run, outer(2));
  world.store_full = world.workers[survivor].spreads = true;
  world.crash(1 - survivor);
  world.pass(1s);
  world.say(survivor, protocol::AttemptGone{first});
  world.join(1 - survivor);
  world.pass(1s);
  ASSERT_THAT(world.order(run).resumes, SizeIs(1));
  EXPECT_EQ(world.order(run).resumes[0].name, outer(1));
}

}  // namespace
}  // namespace loomsplit::coordinator
