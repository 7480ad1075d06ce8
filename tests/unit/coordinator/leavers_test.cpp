// A coordinator, storage node or voter that stops waits until the work before its signal is stored.
#include "unit/coordinator/moves.h"

namespace loomsplit::coordinator {
namespace {

class Leavers : public Moves {
 protected:
  World& start_a_run(Policy policy = {}) {
    cluster_ = &start(2, policy);
    run_ = cluster_->submit(heavy(2));
    work(5s);
    return *cluster_;
  }

  World& start_a_long_first_iteration() {
    cluster_ = &start(2);
    run_ = cluster_->submit(heavy(2));
    slowdown.assign(2, 1e4);
    takes_checkpoints = false;
    work(5s);
    return *cluster_;
  }

  /// Up to `limit`.
  Duration stay(Duration limit) {
    Duration stayed{};
    for (; stayed < limit && cluster_->ask(call::Count{1}).is_storing; stayed += kTick) work(kTick);
    return stayed;
  }

  bool has_stored(const runtime::CheckpointName& name) {
    return covers(cluster_->durable_detail(run_).checkpoints, name);
  }

  World* cluster_ = nullptr;
  RunId run_ = 0;
};

TEST_F(Leavers, HaveAFreshCheckpointStoredWhileTheRunGoesOn) {
  World& world = start_a_run();
  EXPECT_LT(stay(1min), 3s);
  EXPECT_TRUE(has_stored({kOuter, {}, 1}));
  EXPECT_EQ(world.record(run_).attempts, 1);
  work(5s);
  EXPECT_EQ(stay(1min), 0s) << "it is let go for good";
}

TEST(ALeaver, WaitsForALoopInWhichOnlyTheLeaderHasToldOfAnIteration) {
  for (const uint64_t finished_instances : {0, 1}) {
    World world(2);
    const RunId run = world.submit();
    FakeWorker& leader = world.workers[world.crew(run).at(0)];
    const protocol::AttemptId attempt = world.order(run).attempt;
    leader.pulses[attempt] = {attempt, true, {.loops = {{kOuter, finished_instances, 1}}}};
    world.pass(1s);
    const bool is_in_the_loop = finished_instances == 0;
    EXPECT_EQ(world.ask(call::Count{1}).is_storing, is_in_the_loop);
    EXPECT_EQ(leader.stopping.contains(run), is_in_the_loop);
  }
}

TEST_F(Leavers, WaitForTheLoopAroundAnInnerCheckpoint) {
  World& world = start_a_run();
  takes_checkpoints = false;
  EXPECT_EQ(stay(1s), 1s);
  world.checkpoint(run_, {kInner, {{kOuter, 7}}, 3});
  EXPECT_EQ(stay(3s), 3s);
  world.checkpoint(run_, {kOuter, {}, 8});
  EXPECT_LT(stay(1min), 3s);
  EXPECT_TRUE(has_stored({kOuter, {}, 8}));
}

TEST_F(Leavers, GiveUpOnARunThatTakesNoCheckpoint) {
  start_a_run();
  takes_checkpoints = false;
  const Duration stayed = stay(1min);
  EXPECT_GE(stayed, 10s);
  EXPECT_LT(stayed, 15s);
}

TEST_F(Leavers, WaitForALongFirstIteration) {
  World& world = start_a_long_first_iteration();
  EXPECT_EQ(stay(110s), 110s);
  world.checkpoint(run_, {kOuter, {}, 1});
  EXPECT_LT(stay(1min), 3s);
  EXPECT_TRUE(has_stored({kOuter, {}, 1}));
}

TEST_F(Leavers, ThatAreWorkersWaitForALongFirstIterationToo) {
  World& world = start_a_long_first_iteration();
  for (Duration stayed{}; stayed < 110s; stayed += 1s) {
    world.say(0, protocol::MayILeave{});
    ASSERT_TRUE(world.workers[0].is_needed) << to_seconds(stayed);
    work(1s);
  }
  world.checkpoint(run_, {kOuter, {}, 1});
  work(3s);
  EXPECT_EQ(world.record(run_).moves.size(), 1);
  EXPECT_TRUE(world.record(run_).failures.empty());
}

TEST_F(Leavers, WaitForARunThatLeavesAWorkerWhichIsToldToStopLater) {
  World& world = start_a_run();
  takes_checkpoints = false;
  EXPECT_EQ(stay(8s), 8s);
  world.say(0, protocol::MayILeave{});
  EXPECT_EQ(stay(8s), 8s);
  world.checkpoint(run_, {kOuter, {}, 9});
  EXPECT_LT(stay(1min), 3s);
  EXPECT_TRUE(has_stored({kOuter, {}, 9}));
}

TEST_F(Leavers, WaitForNoRunThatBeganAfterTheirSignal) {
  World& world = start_a_run({.runs_per_worker = 2});
  takes_checkpoints = false;
  EXPECT_EQ(stay(1s), 1s);
  ASSERT_TRUE(world.executing(world.submit(heavy(2, "bob"))));
  EXPECT_EQ(stay(4s), 4s);
  world.checkpoint(run_, {kOuter, {}, 1});
  EXPECT_LT(stay(1min), 3s);
}

TEST_F(Leavers, OfALocalClusterDontWaitAgainAfterItsWorkers) {
  start_a_run({.leavers_await_fresh_checkpoints = false});
  takes_checkpoints = false;
  EXPECT_EQ(stay(1min), 0s);
}

}  // namespace
}  // namespace loomsplit::coordinator
