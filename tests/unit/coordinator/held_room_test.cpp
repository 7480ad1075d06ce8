// Who gets room while a run waits for the memory of checkpoints that await the store.
#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

/// Ann's run has a quick checkpoint, whose copies take a tenth of each worker's memory.
class HeldRoom : public testing::Test {
 protected:
  HeldRoom() {
    world_.copy_bytes = kWorkerMemory / 20;
    world_.quick_cost = 100ms;
    world_.durable_cost = 2s;
    holder_ = submit("ann", 0);
    world_.pass(1s);
    world_.checkpoint(holder_, {kOuter, {}, 1});
    world_.store_full = true;
  }

  RunId submit(const std::string& user, uint64_t percent) {
    return world_.submit({.devices = 4, .bytes = 4 * kWorkerMemory * percent / 100, .user = user});
  }

  void cancel_holder() {
    world_.ask(call::Cancel{holder_});
    world_.pass(700ms);
  }

  bool is_asked_to_stop(RunId run) const { return world_.workers[world_.crew(run).at(0)].stopping.contains(run); }

  World world_{4, {}, 1};
  RunId holder_ = 0;
};

TEST_F(HeldRoom, IsNotReservedForARunThatCannotFitBesideIt) {
  cancel_holder();
  const RunId large = submit("bob", 95), middling = submit("cy", 40), behind = submit("bob", 40);
  world_.pass(11s);
  EXPECT_TRUE(world_.executing(middling));
  ASSERT_TRUE(world_.executing(behind));
  EXPECT_THAT(world_.view(large).waiting.value().reason, HasSubstr("until the store takes them"));

  world_.store_full = false;
  world_.pass(35s);
  world_.finish(behind);
  const RunId late = submit("bob", 40);
  EXPECT_FALSE(world_.executing(late));
  world_.finish(middling);
  EXPECT_TRUE(world_.executing(large));
}

TEST_F(HeldRoom, IsNotReservedThoughItsRunKeepsReplacingTheCopies) {
  submit("bob", 95);
  world_.pass(1s);
  const RunId middling = submit("cy", 40);
  for (int64_t iteration = 2; iteration < 17; ++iteration) {
    world_.checkpoint(holder_, {kOuter, {}, iteration});
    world_.pass(1s);
  }
  EXPECT_TRUE(world_.executing(middling));
}

TEST_F(HeldRoom, HasNobodySetAsideUntilTheStoreHasRoom) {
  const RunId middling = submit("cy", 40);
  const protocol::AttemptId attempt = world_.order(middling).attempt;
  for (FakeWorker& worker : world_.workers) worker.pulses[attempt] = {attempt, true, {.loops = {{kInner, 0, 10}}}};
  world_.pass(20s);
  cancel_holder();
  const RunId large = submit("bob", 95);
  world_.pass(1min);
  ASSERT_TRUE(world_.executing(middling));
  ASSERT_FALSE(is_asked_to_stop(middling));

  world_.store_full = false;
  world_.pass(35s);
  ASSERT_TRUE(is_asked_to_stop(middling));
  world_.checkpoint(middling, {kOuter, {}, 1});
  world_.pass(1s);
  EXPECT_TRUE(world_.executing(large));
}

TEST_F(HeldRoom, CostsNoReservationIfTheStoreTakesOnlyAMoment) {
  cancel_holder();
  const RunId large = submit("bob", 95), middling = submit("cy", 40);
  world_.pass(2s);
  world_.store_full = false;
  world_.pass(5s);
  EXPECT_TRUE(world_.executing(large));
  EXPECT_EQ(world_.record(middling).attempts, 0);
}

TEST_F(HeldRoom, CostsNoReservationIfTheStoreIsOnlySlow) {
  world_.store_full = false;
  for (FakeWorker& worker : world_.workers) worker.spreads = false;
  cancel_holder();
  submit("bob", 95);
  const RunId middling = submit("cy", 40);
  world_.pass(25s);
  EXPECT_EQ(world_.record(middling).attempts, 0);
}

TEST_F(HeldRoom, CountsAgainstWhatMayStartBesideAReservation) {
  cancel_holder();
  const RunId first = submit("bob", 50);
  world_.pass(11s);
  const RunId large = submit("bob", 80);
  world_.pass(1s);
  const RunId late = submit("bob", 15);
  world_.pass(1s);
  EXPECT_FALSE(world_.executing(late));
  world_.finish(first);
  EXPECT_TRUE(world_.executing(large));
}

}  // namespace
}  // namespace loomsplit::coordinator
