#include "protocol/replay_buffer.h"
#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

using ::testing::Each;

/// Two machines, each with one team of four.
class Lending : public testing::Test {
 protected:
  std::vector<uint64_t> planned_bytes() {
    std::vector<uint64_t> bytes;
    for (const WorkerView& worker : world_.ask(call::Workers{})) bytes.push_back(worker.planned_bytes);
    return bytes;
  }

  void change_scheduler(std::optional<size_t> forgetful = {}) {
    for (size_t index = 0; FakeWorker & worker : world_.workers) {
      if (index++ == forgetful) continue;
      for (const auto& [run, loan] : worker.loans) worker.hello.claims = {{loan.attempt, loan.plan_key, loan.charter}};
      for (const auto& [run, order] : worker.attempts) worker.hello.claims = {protocol::ReplayBuffer(order).claim()};
    }
    world_.replace_scheduler();
    for (size_t index = 0; index < world_.workers.size(); ++index) world_.join(index);
    world_.pass(1s);
  }

  static constexpr uint64_t kShare = kWorkerMemory * 3 / 4;
  const Job large_{.devices = 8, .bytes = 8 * kShare};
  World world_{8, {.team = 4}, /*per_machine=*/4};
};

TEST_F(Lending, AHeadRunsTheRankOnItsNeighboursCoresAndMemory) {
  const RunId run = world_.submit(large_);
  EXPECT_THAT(world_.crew(run), ElementsAre(0, 4));
  EXPECT_EQ(world_.order(run).local_count, 4);
  EXPECT_EQ(world_.workers[7].loans.at(run).charter.rank, 1);
  EXPECT_THAT(planned_bytes(), Each(kShare));
  EXPECT_EQ(world_.record(run).workers, 8);

  world_.finish(run);
  EXPECT_THAT(world_.durable_detail(run).report.team(1), ElementsAre("m1/4", "m1/5", "m1/6", "m1/7"));
  EXPECT_THAT(world_.workers[7].loans, IsEmpty());
  EXPECT_THAT(planned_bytes(), Each(0));
}

TEST_F(Lending, LendersKeepTheirSlots) {
  world_.submit(large_);
  std::set<size_t> used;
  for (int count = 0; count < 8; ++count) used.insert(world_.crew(world_.submit({.devices = 1, .user = "bob"})).at(0));
  EXPECT_EQ(used.size(), 8);
}

TEST_F(Lending, LendersCountTowardsTheUsersLimit) {
  world_.ask(call::Limits{"ann", UserLimits{.max_workers = 8}});
  world_.submit(large_);
  EXPECT_FALSE(world_.executing(world_.submit({.devices = 1})));
}

TEST_F(Lending, TheMemoryComesBackOnlyOnceTheHeadHasFreedIt) {
  const RunId run = world_.submit(large_);
  const protocol::AttemptId attempt = world_.order(run).attempt;
  world_.workers[0].lets_go = false;
  world_.ask(call::Cancel{run});
  world_.pass(1s);
  EXPECT_THAT(planned_bytes(), ElementsAre(kShare, kShare, kShare, kShare, 0, 0, 0, 0));
  world_.say(0, protocol::AttemptGone{attempt});
  EXPECT_THAT(planned_bytes(), Each(0));
}

TEST_F(Lending, ASilentHeadMayStillHaveTheMemory) {
  const RunId run = world_.submit(large_);
  world_.workers[0].beating = false;
  world_.pass(5s);
  world_.ask(call::Cancel{run});
  EXPECT_THAT(planned_bytes(), ElementsAre(0, kShare, kShare, kShare, 0, 0, 0, 0));
  world_.join(0);
  EXPECT_THAT(planned_bytes(), Each(0));
}

TEST_F(Lending, ASilentHeadIsKilledIfItsRunNeedsTheLendersMemory) {
  const RunId run = world_.submit({.devices = 8, .bytes = 5 * kWorkerMemory});
  world_.workers[4].beating = false;
  world_.pass(4s);
  EXPECT_THAT(world_.workers[5].killed, ElementsAre(4));
  EXPECT_TRUE(world_.workers[5].spares_running_heads);
  world_.pass(10s);
  EXPECT_FALSE(world_.workers[5].spares_running_heads);
  EXPECT_EQ(world_.record(run).attempts, 1);
  world_.say(5, protocol::HeadGone{4});
  EXPECT_EQ(world_.record(run).attempts, 2);
}

TEST_F(Lending, AHeadIsSparedIfItsLendersAreBackFirstAfterALongCut) {
  world_.submit({.devices = 8, .bytes = 5 * kWorkerMemory});
  for (size_t worker = 4; worker < 8; ++worker) world_.workers[worker].beating = false;
  world_.pass(30s);
  for (size_t worker = 5; worker < 8; ++worker) {
    world_.workers[worker].beating = true;
    world_.join(worker);
    world_.pass(1s);
    EXPECT_THAT(world_.workers[worker].killed, IsEmpty());
  }
}

TEST_F(Lending, ASilentHeadIsSparedUntilSomeRunNeedsThatMemory) {
  const RunId run = world_.submit({.devices = 8, .bytes = kWorkerMemory});
  world_.workers[4].beating = false;
  world_.pass(1min);
  world_.finish(run);
  EXPECT_THAT(world_.workers[5].killed, IsEmpty());
  world_.submit({.devices = 8, .bytes = kWorkerMemory * 11 / 2});
  world_.pass(1s);
  EXPECT_THAT(world_.workers[5].killed, ElementsAre(4));
}

TEST_F(Lending, ACrashedHeadHasFreedTheMemory) {
  const RunId run = world_.submit({.devices = 8, .bytes = 5 * kWorkerMemory});
  world_.crash(0);
  world_.pass(1s);
  EXPECT_EQ(world_.record(run).attempts, 2);
  EXPECT_EQ(world_.record(run).workers, 7);
}

TEST_F(Lending, ALostLenderEndsTheAttempt) {
  const RunId run = world_.submit({.devices = 8});
  world_.crash(6);
  EXPECT_EQ(world_.record(run).failures.at(0).worker, "m1/6");
  EXPECT_EQ(world_.order(run).attempt.number, 2);
}

TEST_F(Lending, ANewSchedulerAdoptsTheLoansToo) {
  const RunId run = world_.submit(large_);
  change_scheduler();
  EXPECT_EQ(world_.ask(call::Count{}).counters.attempts_adopted, 1);
  EXPECT_EQ(world_.record(run).attempts, 1);
  EXPECT_THAT(planned_bytes(), Each(kShare));
}

TEST_F(Lending, ATeamThatLacksALenderIsNotAdopted) {
  const RunId run = world_.submit(large_);
  change_scheduler(/*forgetful=*/2);
  EXPECT_EQ(world_.record(run).attempts, 2);
}

TEST_F(Lending, ATeamsCopiesTakeTheRoomOfTheirMachine) {
  world_.copy_bytes = kWorkerMemory * 9 / 10;
  world_.durable_cost = 1min;
  const RunId run = world_.submit({.devices = 8});
  world_.checkpoint(run, {kOuter, {}, 1});
  world_.pass(1s);
  EXPECT_EQ(world_.workers[0].copies.size(), 2);
  EXPECT_THAT(world_.durable_detail(run).checkpoints, IsEmpty());
  EXPECT_EQ(world_.workers[1].room_left, world_.copy_bytes / 2);

  // Each worker has the memory for this, but their machines don't.
  world_.store_slow = true;
  const RunId other = world_.submit({.devices = 8, .bytes = 8 * kShare, .user = "bob"});
  world_.pass(1s);
  EXPECT_FALSE(world_.executing(other));
  world_.finish_writes();
  world_.pass(1s);
  EXPECT_TRUE(world_.executing(other));
  EXPECT_EQ(world_.durable_detail(run).checkpoints.size(), 1);
  EXPECT_LT(world_.workers[0].copies.size(), 2);
}

TEST(Teams, APlanAtHandIsNotUsedIfItsTeamsWouldSpanMachines) {
  World world(9, {.team = 3}, /*per_machine=*/3);
  const RunId run = world.submit({.devices = 6, .bytes = 5 * kWorkerMemory});  // No team can shrink.
  world.hold_compiles = true;
  world.crash(8);
  world.crash(1);
  world.pass(2s);
  EXPECT_FALSE(world.executing(run));
  world.join(8);
  world.pass(1s);
  EXPECT_THAT(world.crew(run), testing::UnorderedElementsAre(3, 6));
}

}  // namespace
}  // namespace loomsplit::coordinator
