// Whose graph is compiled when, and what becomes of one that does harm.
#include "coordinator/compiler/turns.h"
#include "coordinator/service/black_box.h"
#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

using compiler::Lane;
using compiler::Turns;

constexpr uint64_t kLarge = 1 << 20;

std::vector<Turns::Id> start_all(Turns& turns) {
  std::vector<Turns::Id> started;
  while (const auto id = turns.start_one()) started.push_back(*id);
  return started;
}

TEST(CompilerTurns, LeaveSlotsForOtherUsersAndGoRound) {
  Turns turns(4, 1000);
  for (const Turns::Id id : {1, 2, 3, 4}) turns.add(id, "ann", Lane::compiling, kLarge);
  EXPECT_THAT(start_all(turns), ElementsAre(1, 2));
  for (const Turns::Id id : {5, 6, 7}) turns.add(id, std::to_string(id), Lane::compiling, kLarge);
  EXPECT_THAT(start_all(turns), ElementsAre(5, 6));
  turns.remove(1);
  EXPECT_THAT(start_all(turns), ElementsAre(7));
}

TEST(CompilerTurns, LetReadsRestartsAndSmallGraphsPassAnyQueue) {
  Turns turns(4, 1000);
  for (Turns::Id id = 1; id <= 200; ++id) turns.add(id, std::to_string(id), Lane::compiling, 1000 + id);
  EXPECT_THAT(start_all(turns), ElementsAre(1, 2, 3, 4, 5, 6));
  turns.add(201, "ann", Lane::reading, kLarge);
  turns.add(202, "ann", Lane::restarting, kLarge);
  turns.add(203, "bob", Lane::compiling, 100);
  EXPECT_THAT(start_all(turns), ElementsAre(201, 202));
  EXPECT_EQ(turns.stop_one(), std::nullopt);
  turns.measure(6, compiler::kExpressTime + 1ms, 0);
  EXPECT_EQ(turns.stop_one(), 6);
  EXPECT_THAT(start_all(turns), ElementsAre(203));
  turns.remove(203);
  EXPECT_THAT(start_all(turns), ElementsAre(7));
}

TEST(CompilerTurns, RunJobsThatDontFitTogetherOneAfterAnother) {
  Turns turns(4, 1000);
  for (const Turns::Id id : {1, 2, 3}) turns.add(id, std::to_string(id), Lane::compiling, kLarge);
  start_all(turns);
  turns.measure(1, 1s, 100);
  turns.measure(2, 1s, 500);
  turns.measure(3, 1s, 450);
  EXPECT_EQ(turns.stop_one(), 3);
  EXPECT_EQ(turns.stop_one(), std::nullopt);
  turns.remove(1);
  EXPECT_THAT(start_all(turns), IsEmpty());
  turns.remove(2);
  EXPECT_THAT(start_all(turns), ElementsAre(3));
}

TEST(Compiling, StopsOnceEveryRunThatWantsThePlanIsCancelled) {
  World world(2);
  world.hold_compiles = true;
  const RunId first = world.submit(), second = world.submit({.user = "bob"});
  ASSERT_EQ(world.errands.size(), 1);
  world.ask(call::Cancel{first});
  world.pass(200ms);
  EXPECT_FALSE(world.errands[0].stop.stop_requested());
  world.ask(call::Cancel{second});
  world.pass(200ms);
  EXPECT_TRUE(world.errands[0].stop.stop_requested());

  world.hold_compiles = false;
  world.ask(call::Resume{second});
  EXPECT_TRUE(world.executing(second));
}

TEST(Compiling, ForARestartHasItsOwnLane) {
  World world(2);
  world.submit();
  EXPECT_FALSE(world.errands.back().is_restart);
  world.crash(1);
  EXPECT_TRUE(world.errands.back().is_restart);
}

TEST(FatalRuns, AreThoseInHandAtTwoDeaths) {
  const Descriptor memory = BlackBox::make_memory();
  const auto die_holding = [&](RunId run) {
    BlackBox(memory).hold(run);
    return BlackBox(memory).take_fatal_runs();
  };
  for (const RunId run : {0, 0, 5, 6, 0}) EXPECT_THAT(die_holding(run), IsEmpty());
  EXPECT_THAT(die_holding(5), ElementsAre(5));
  EXPECT_THAT(die_holding(5), IsEmpty());
}

TEST(FatalRuns, AreSetApartAndOthersGoOn) {
  World world(2);
  world.hold_compiles = true;
  const RunId fatal = world.submit(), next = world.submit();
  world.hold_compiles = false;
  world.fatal_runs = {fatal};
  world.replace_scheduler();
  world.join(0);
  world.join(1);
  EXPECT_THAT(world.record(fatal).error, HasSubstr("two schedulers died"));
  EXPECT_TRUE(world.record(fatal).resumable);
  EXPECT_EQ(world.record(fatal).attempts, 0);
  EXPECT_TRUE(world.executing(next));
}

}  // namespace
}  // namespace loomsplit::coordinator
