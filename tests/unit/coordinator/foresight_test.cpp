// A restart after a silence doesn't wait for the compiler too.
#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

class Foreseeing : public testing::Test {
 protected:
  void SetUp() override {
    for (size_t worker = 0; worker < world_.workers.size(); ++worker) {
      world_.workers[worker].hello.incarnation = 10 * worker;
      world_.crash(worker);
      world_.join(worker);
    }
    run_ = world_.submit({.devices = 6});
    ASSERT_EQ(world_.crew(run_).size(), 6);
  }

  /// Worker 0 says this in place of its heartbeats. Afterwards nothing more can be compiled.
  void warn(const protocol::WorkerHeartbeat& heartbeat) {
    world_.workers[0].beating = false;
    for (Duration passed{}; passed < 1s; passed += kTick) {
      world_.say(0, heartbeat);
      world_.pass(kTick);
    }
    world_.workers[0].beating = true;
    EXPECT_EQ(world_.record(run_).attempts, 1);
    world_.hold_compiles = true;
  }

  void expect_restarted_on(size_t workers) {
    EXPECT_EQ(world_.record(run_).attempts, 2);
    EXPECT_EQ(world_.crew(run_).size(), workers);
  }

  World world_{6, {}, /*per_machine=*/2};
  RunId run_ = 0;
};

TEST_F(Foreseeing, TheLossOfASilentMachine) {
  world_.workers[0].beating = world_.workers[1].beating = false;
  world_.pass(2500ms);
  EXPECT_EQ(world_.record(run_).attempts, 1);
  world_.hold_compiles = true;
  world_.pass(700ms);
  expect_restarted_on(4);
}

TEST_F(Foreseeing, ACutBetweenTwoMachines) {
  warn({.quiet_peers = {world_.workers[2].hello.incarnation}});
  world_.complain(run_, 0, 2);
  world_.pass(700ms);
  expect_restarted_on(4);
}

TEST_F(Foreseeing, AStuckWorker) {
  warn({.falters = true});
  world_.workers[0].stuck = true;
  world_.pass(2 * kTick);
  expect_restarted_on(5);
}

TEST_F(Foreseeing, GoesOnCompilingForTheRestartThatFollows) {
  world_.hold_compiles = true;
  world_.workers[0].beating = world_.workers[1].beating = false;
  world_.pass(2500ms);
  const size_t begun = world_.compiled.size();
  world_.pass(3s);
  EXPECT_EQ(world_.compiled.size(), begun);
  EXPECT_FALSE(world_.requesters.back().stop.stop_requested());
  EXPECT_EQ(world_.record(run_).attempts, 2);
  EXPECT_EQ(world_.record(run_).workers, 4);
}

TEST_F(Foreseeing, EndsWithTheSilence) {
  const size_t before = world_.compiled.size();
  world_.hold_compiles = true;
  world_.workers[0].beating = false;
  world_.pass(2s);
  ASSERT_GT(world_.compiled.size(), before);
  world_.workers[0].beating = true;
  world_.pass(2s);
  EXPECT_TRUE(world_.requesters[before].stop.stop_requested());
  EXPECT_EQ(world_.record(run_).attempts, 1);
}

}  // namespace
}  // namespace loomsplit::coordinator
