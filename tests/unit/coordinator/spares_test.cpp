#include <random>

#include "unit/coordinator/moves.h"

namespace loomsplit::coordinator {
namespace {

using ::testing::SizeIs;

class Spares : public Moves {
 protected:
  static constexpr double kSlow = 3.5;

  bool is_held_up(const World& world, RunId run) const {
    const std::vector<size_t> crew = world.crew(run);
    return crew.empty() || std::ranges::any_of(crew, [&](size_t worker) { return slowdown[worker] > 1; });
  }
};

TEST_F(Spares, ALongRunLeavesOneWhereThereAreManyMachines) {
  for (const auto& [machines, used] :
       {std::pair(8, 8), {15, 15}, {16, 15}, {17, 16}, {64, 63}, {130, 128}, {200, 197}}) {
    World& world = start(machines);
    EXPECT_THAT(world.crew(world.submit(heavy(1024))), SizeIs(used));
  }
  World& world = start(64);
  EXPECT_THAT(world.crew(world.submit({.devices = 64, .work_us = 1e5, .options = {.workers = 64}})), SizeIs(64));
}

TEST_F(Spares, OneThatShortRunsHaveBorrowedTakesOverWithTheSamePlan) {
  World& world = start(20);
  const RunId run = world.submit(heavy(64));
  work(5s);
  const store::Digest plan = world.order(run).plan_key;
  std::vector<size_t> crew = world.crew(run);
  const size_t spare = world.crew(world.submit({.devices = 1, .work_us = 0.01, .user = "bob"})).at(0);
  ASSERT_EQ(std::ranges::count(crew, spare), 0);
  world.hold_compiles = true;
  world.crash(std::exchange(crew.at(7), spare));
  world.pass(2 * kTick);
  ASSERT_EQ(world.crew(run), crew);
  EXPECT_EQ(world.order(run).plan_key, plan);
}

/// The slow ones compute for two thirds of the time, as all also wait for sums.
TEST_F(Spares, WhereThereAreTooFewARunLeavesAllSlowMachinesTogetherAndTheNextAvoidsThem) {
  World& world = start(64);
  wait_a_worker = 4e-5;
  for (const size_t worker : {3, 11, 20, 33, 41, 57}) slowdown[worker] = kSlow;
  const RunId run = world.submit(heavy(64));
  work(50s);
  EXPECT_FALSE(is_held_up(world, run));
  EXPECT_THAT(world.record(run).moves, SizeIs(1));
  EXPECT_GE(world.crew(run).size(), 57);
  work(1min);
  world.finish(run);
  EXPECT_FALSE(is_held_up(world, world.submit(heavy(64))));
}

TEST_F(Spares, ARunKeepsUpWithSlowMachinesThatChangeWithinMinutes) {
  constexpr int kSeconds = 600;
  World& world = start(64);
  wait_a_worker = 4e-5;
  std::mt19937 random(1);
  std::vector<size_t> slow(6);
  for (size_t& worker : slow) slowdown[worker = random() % 64] = kSlow;
  const RunId run = world.submit(heavy(64));
  int held_up = 0;
  for (int second = 1; second <= kSeconds; ++second) {
    if (size_t& worker = slow[second / 30 % slow.size()]; second % 30 == 0) {
      slowdown[worker] = 1;
      slowdown[worker = random() % 64] = kSlow;
    }
    work(1s);
    held_up += is_held_up(world, run) ? 1 : 0;
  }
  RecordProperty("held_up", held_up);
  RecordProperty("attempts", static_cast<int>(world.record(run).attempts));
  RecordProperty("width", static_cast<int>(world.crew(run).size()));
  EXPECT_LT(held_up, kSeconds / 2);
  EXPECT_GE(world.crew(run).size(), 48);
}

TEST_F(Spares, TwoMovesDoNotReserveTheSameOne) {
  World& world = start(9);
  const RunId first = world.submit(heavy(4)), second = world.submit(heavy(4, "bob"));
  work(10s);
  takes_checkpoints = false;
  for (const RunId run : {first, second}) slowdown[world.crew(run).at(1)] = 5;
  work(18s);
  for (const RunId run : {first, second}) world.checkpoint(run, {kOuter, {}, 1000});
  takes_checkpoints = true;
  work(1s);
  for (const RunId run : {first, second}) EXPECT_FALSE(is_held_up(world, run));
  EXPECT_THAT(world.workers[8].attempts, SizeIs(1));
}

}  // namespace
}  // namespace loomsplit::coordinator
