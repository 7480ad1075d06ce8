// A large state, which the store takes long to write.
#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

using ::testing::Not;

class SlowStore : public testing::Test {
 protected:
  void submit(const Job& job = {.devices = 16}) {
    world_.copy_bytes = 200 << 20;
    world_.quick_cost = 20s;
    world_.durable_cost = 1min;
    world_.store_slow = true;
    run_ = world_.submit(job);
  }

  FakeWorker& leader() { return world_.workers[world_.crew(run_).at(0)]; }
  bool is_writing() { return !leader().unanswered.empty(); }
  void checkpoint() { world_.checkpoint(run_, {kOuter, {}, ++iteration_}); }
  std::vector<std::string> problems() { return world_.ask(call::Count{}).problems; }

  /// The loop takes a checkpoint only when it is asked to. Returns the most seconds that weren't durable.
  double live(Duration time, Duration write) {
    double most = 0;
    for (; time > 0s; time -= kStep) {
      world_.pass(kStep);
      most = std::max(most, world_.view(run_).work_at_risk->durable);
      has_warned_ |= !problems().empty();
      writing_for_ = is_writing() ? writing_for_ + kStep : 0s;
      if (writing_for_ >= write) {
        world_.finish_writes();
        writing_for_ = 0s;
      }
      if (leader().stopping.erase(run_) > 0) checkpoint();
    }
    return most;
  }

  static constexpr Duration kStep = 1s;
  World world_{16, {.durable_within = 100s}, /*per_machine=*/1};
  RunId run_ = 0;
  int iteration_ = 0;
  Duration writing_for_{};
  bool has_warned_ = false;
};

TEST_F(SlowStore, TheDurableCheckpointIsRenewedInTimeWhateverItCosts) {
  submit();
  EXPECT_LE(live(500s, /*write=*/20s), 100);
  EXPECT_LE(iteration_, 8);
  EXPECT_GE(world_.durable_detail(run_).durable_at, 400) << "for the next scheduler";
  EXPECT_FALSE(has_warned_);
}

TEST_F(SlowStore, AlsoBesideALoopThatIsStoredOften) {
  run_ = world_.submit({.devices = 1, .loops_are_side_by_side = true});
  const protocol::AttemptId attempt = world_.order(run_).attempt;
  leader().pulses[attempt] = {attempt, true, {.loops = {{kOuter, 0, 1}, {kInner, 0, 1}}}};
  for (int64_t small = 1; small < 150; ++small) {
    world_.checkpoint(run_, {kInner, {}, small});
    ASSERT_LE(live(2s, /*write=*/1s), 100);
  }
}

/// One loop takes several quick checkpoints in the time of each write.
class TwoLoopsAndASlowStore : public SlowStore {
 protected:
  void SetUp() override {
    submit({.devices = 1, .loops_are_side_by_side = true});
    world_.quick_cost = 10ms;
    attempt_ = world_.order(run_).attempt;
  }

  /// Returns how many became durable.
  size_t take_checkpoints_for(Duration time) {
    std::set<runtime::CheckpointName> stored;
    for (; time > 0s; time -= 2s) {
      checkpoint();
      most_at_risk_ = std::max(most_at_risk_, live(2s, /*write=*/15s));
      for (const Checkpoint& durable : world_.durable_detail(run_).checkpoints) stored.insert(durable.name);
    }
    return stored.size();
  }

  protocol::AttemptId attempt_;
  double most_at_risk_ = 0;
};

TEST_F(TwoLoopsAndASlowStore, ACheckpointThatIsSupersededOnItsWayStillCounts) {
  leader().pulses[attempt_] = {attempt_, true, {.loops = {{kOuter, 0, 1}}}};
  EXPECT_LE(take_checkpoints_for(500s), 10);
  EXPECT_LE(most_at_risk_, 100);
  EXPECT_FALSE(has_warned_);
}

TEST_F(TwoLoopsAndASlowStore, ALoopWithNoCheckpointDoesNotHaveTheOthersStoredWithoutEnd) {
  leader().pulses[attempt_] = {attempt_, true, {.loops = {{kOuter, 0, 1}, {kInner, 0, 1}}}};
  const size_t stored = take_checkpoints_for(500s);
  EXPECT_GE(stored, 5);
  EXPECT_LE(stored, 10);
  EXPECT_FALSE(has_warned_);
}

TEST_F(SlowStore, AlsoIfCopiesCrawlToTheirPartners) {
  submit({.devices = 1});
  leader().spreads = false;
  checkpoint();
  world_.pass(90s);
  EXPECT_TRUE(leader().unanswered.front().partner);
  EXPECT_FALSE(leader().unanswered.back().partner);
}

TEST_F(SlowStore, AlsoWithNoRoomForQuickOnes) {
  submit({.devices = 16, .bytes = 16 * (kWorkerMemory - (100 << 20))});
  EXPECT_LE(live(500s, /*write=*/45s), 100);
  EXPECT_FALSE(has_warned_);
}

TEST_F(SlowStore, HealthSaysIfItCannotKeepUpAndTheRunIsLeftToCompute) {
  submit();
  live(500s, /*write=*/120s);
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("over 100 s of work that no durable checkpoint holds")));
  EXPECT_EQ(iteration_, 1);
  live(800s, /*write=*/10s);
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(SlowStore, HealthSaysIfItIsFull) {
  submit();
  world_.store_full = true;
  live(110s, /*write=*/1s);
  EXPECT_THAT(problems(), Not(IsEmpty()));
  world_.store_full = false;
  live(40s, /*write=*/1s);
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(SlowStore, AGivenIntervalIsKeptButItsCheckpointsAreStored) {
  submit({.devices = 16, .options = {.checkpoint_every = 1000}});
  live(10s, /*write=*/5s);
  checkpoint();
  live(200s, /*write=*/5s);
  EXPECT_EQ(iteration_, 1);
  EXPECT_THAT(world_.durable_detail(run_).checkpoints, Not(IsEmpty()));
  EXPECT_FALSE(has_warned_);
}

/// One of 15 machines has been lost, and the spare has taken its place.
class Mending : public SlowStore {
 protected:
  Mending() {
    submit({.devices = 15});
    world_.copy_bytes = 100 << 20;
    world_.pass(20s);
    checkpoint();
    world_.crash(world_.crew(run_).at(5));
    for (FakeWorker& worker : world_.workers) worker.spreads = false;
  }

  void iterate() {
    const protocol::AttemptId attempt = world_.order(run_).attempt;
    for (FakeWorker& worker : world_.workers) worker.pulses[attempt] = {attempt, true, {.loops = {{kOuter, 0, 1}}}};
    world_.pass(1s);
  }
  std::vector<protocol::SpreadCopy> orders() {
    std::vector<protocol::SpreadCopy> all;
    for (const FakeWorker& worker : world_.workers) std::ranges::copy(worker.unanswered, std::back_inserter(all));
    return all;
  }
};

TEST_F(Mending, CopiesOnlyThePiecesWithOneHolderOnceTheRunHasLoaded) {
  world_.pass(3s);
  EXPECT_THAT(orders(), IsEmpty());
  iterate();
  const auto is_to_a_partner = testing::Field(&protocol::SpreadCopy::partner, testing::Ne(std::nullopt));
  EXPECT_THAT(orders(), ElementsAre(is_to_a_partner, is_to_a_partner));
  EXPECT_GT(world_.view(run_).work_at_risk->any, 20);
  world_.finish_writes();
  world_.pass(10s);
  EXPECT_THAT(orders(), IsEmpty());
  EXPECT_THAT(leader().stopping, IsEmpty());
  EXPECT_LT(world_.view(run_).work_at_risk->any, 15);
}

TEST_F(Mending, ServesTheNextSchedulerThoughTheFirstHoldersAreLost) {
  world_.pass(3s);
  iterate();
  std::vector<size_t> senders;
  for (size_t worker = 0; worker < world_.workers.size(); ++worker) {
    if (!world_.workers[worker].unanswered.empty()) senders.push_back(worker);
  }
  world_.finish_writes();
  world_.replace_scheduler();
  world_.workers[senders.at(0)].copies.clear();
  for (size_t worker = 0; worker < world_.workers.size(); ++worker) world_.join(worker);
  world_.pass(3s);
  EXPECT_THAT(world_.order(run_).resumes, testing::SizeIs(1));
}

TEST_F(Mending, GivesWayToAFreshCheckpointIfItFails) {
  world_.pass(3s);
  iterate();
  world_.partners_refuse = true;
  world_.finish_writes();
  EXPECT_THAT(leader().stopping, ElementsAre(run_));
}

TEST_F(SlowStore, WritesMayQueueForAShareOfTheMeasuredIteration) {
  submit({.devices = 4, .work_us = 1000, .options = {.workers = 4}});
  const protocol::AttemptId attempt = world_.order(run_).attempt;
  leader().spreads = false;
  for (uint64_t iterations = 1; iterations < 10; ++iterations) {
    leader().pulses[attempt] = {attempt, true, {.loops = {{kOuter, 0, iterations}}}};
    world_.pass(kTick);
  }
  checkpoint();
  EXPECT_EQ(leader().unanswered.at(0).burst, kTick / 8);
}

TEST_F(SlowStore, ANarrowRestartReplacesAWeakenedCheckpointRatherThanStoreIt) {
  submit({.devices = 4});
  checkpoint();
  world_.crash(world_.crew(run_).at(2));
  const auto& intervals = world_.order(run_).intervals;
  EXPECT_TRUE(!intervals.contains(kOuter) || intervals.at(kOuter) <= 2s);
  world_.pass(5s);
  checkpoint();
  world_.pass(20s);
  EXPECT_FALSE(is_writing());
}

TEST_F(SlowStore, AFreshOneThatIsOnItsWayIsNotHeldUpByAWrite) {
  submit();
  checkpoint();
  world_.crash(5);
  world_.pass(5s);
  for (FakeWorker& worker : world_.workers) worker.spreads = false;
  checkpoint();
  world_.pass(5s);
  EXPECT_EQ(leader().unanswered.size(), 1);
  world_.pass(5s);
  EXPECT_EQ(leader().unanswered.size(), 2);
}

TEST_F(SlowStore, AStoppingWorkerLeavesOnceOthersHoldAFreshCheckpoint) {
  submit({.devices = 1});
  world_.copy_bytes = 1;
  live(70s, /*write=*/10s);
  checkpoint();
  const size_t partner = world_.crew(run_).at(0) + 1;
  world_.say(partner, protocol::MayILeave{});
  EXPECT_TRUE(world_.workers[partner].is_needed);
  for (int second = 0; second < 5; ++second) {
    live(1s, /*write=*/10s);
    world_.say(partner, protocol::MayILeave{});
  }
  EXPECT_FALSE(world_.workers[partner].is_needed);
  EXPECT_FALSE(is_writing());
}

TEST_F(SlowStore, AStoppingWorkerLeavesWithItsRunSinceItsSuccessorHasACopyToo) {
  submit({.devices = 15});
  live(5s, /*write=*/10s);
  const size_t leaver = world_.crew(run_).at(5);
  world_.say(leaver, protocol::MayILeave{});
  live(1s, /*write=*/10s);
  ASSERT_EQ(world_.record(run_).attempts, 2);
  const protocol::HeldPieces& held = world_.order(run_).resumes.at(0).held.at(0);
  EXPECT_TRUE(world_.workers[world_.crew(run_).at(5)].copies.contains({held.copy.attempt, held.copy.name, 5}));
  EXPECT_GT(world_.order(run_).intervals.at(kOuter), 2s);
  world_.say(leaver, protocol::MayILeave{});
  EXPECT_FALSE(world_.workers[leaver].is_needed);
  world_.hang_up(leaver);
  world_.pass(20s);
  EXPECT_FALSE(is_writing());
}

TEST_F(SlowStore, TheNextAttemptSoonReplacesACheckpointThatDependsOnAStoppingWorker) {
  submit({.devices = 14});
  live(5s, /*write=*/10s);
  const std::vector<size_t> crew = world_.crew(run_);
  for (FakeWorker& worker : world_.workers) worker.spreads = false;
  world_.say(crew.at(5), protocol::MayILeave{});
  live(1s, /*write=*/10s);
  world_.say(crew.at(9), protocol::MayILeave{});
  world_.finish_writes();
  world_.pass(1s);
  ASSERT_EQ(world_.record(run_).attempts, 2);
  EXPECT_FALSE(world_.order(run_).intervals.contains(kOuter));
}

TEST(Writers, TakeTurnsAndALostOneIsReplacedByItsPartner) {
  World world(8, {.store_writers = 3}, /*per_machine=*/1);
  world.copy_bytes = 50 << 20;
  world.store_slow = true;
  const RunId run = world.submit({.devices = 8});
  world.pass(100s);
  world.checkpoint(run, {kOuter, {}, 1});
  world.crash(5);
  for (const int writers : {3, 3, 2}) {
    EXPECT_THAT(world.durable_detail(run).checkpoints, IsEmpty());
    size_t orders = 0;
    for (const FakeWorker& worker : world.workers) orders += worker.unanswered.size();
    EXPECT_EQ(orders, writers);
    world.finish_writes();
  }
  EXPECT_EQ(world.durable_detail(run).checkpoints.at(0).parts->size(), 8);
}

TEST_F(SlowStore, WorkersThatAllStopStoreAtOnce) {
  submit();
  checkpoint();
  for (size_t worker = 0; worker < world_.workers.size(); ++worker) world_.say(worker, protocol::MayILeave{});
  EXPECT_TRUE(is_writing());
  for (const FakeWorker& worker : world_.workers) EXPECT_TRUE(worker.is_needed);
}

TEST_F(SlowStore, AWeakenedOneIsStoredIfNoneComesInTheTimeOfAWrite) {
  submit();
  checkpoint();
  world_.crash(5);
  world_.pass(8s);
  EXPECT_TRUE(is_writing());
}

}  // namespace
}  // namespace loomsplit::coordinator
