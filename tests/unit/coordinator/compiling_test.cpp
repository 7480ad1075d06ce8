// Whose graph is compiled when, and what becomes of one that does harm.
#include "coordinator/compiler/turns.h"
#include "coordinator/service/black_box.h"
#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

using compiler::Pool;
using compiler::Turns;

std::vector<Turns::Id> start_all(Turns& turns) {
  std::vector<Turns::Id> started;
  while (const auto id = turns.start_one()) started.push_back(*id);
  return started;
}

void add(Turns& turns, Turns::Id id, const std::string& user, Pool pool = Pool::compiling, uint64_t bytes = 1000) {
  turns.add(id, user, pool, store::digest_of(user), bytes);
}

/// Then the user's graph gets no trials.
void prove_slow(Turns& turns, const std::string& user) {
  add(turns, 0, user);
  turns.measure(turns.start_one().value(), 1s, 0);
  turns.remove(0);
}

TEST(CompilerTurns, LeaveSlotsForOtherUsersAndGoRound) {
  Turns turns(4, 1000);
  for (const char* user : {"ann", "5", "6", "7"}) prove_slow(turns, user);
  for (const Turns::Id id : {1, 2, 3, 4}) add(turns, id, "ann");
  EXPECT_THAT(start_all(turns), ElementsAre(1, 2));
  for (const Turns::Id id : {5, 6, 7}) add(turns, id, std::to_string(id));
  EXPECT_THAT(start_all(turns), ElementsAre(5, 6));
  turns.remove(1);
  EXPECT_THAT(start_all(turns), ElementsAre(7));
}

TEST(CompilerTurns, LetReadsRestartsAndQuickGraphsOfAnySizePassAnyQueue) {
  Turns turns(4, 1000);
  for (Turns::Id id = 1; id <= 200; ++id) add(turns, id, std::to_string(id));
  EXPECT_THAT(start_all(turns), ElementsAre(1, 2, 3, 4, 200, 199, 5));
  add(turns, 201, "ann", Pool::reading);
  add(turns, 202, "ann", Pool::restarting);
  add(turns, 203, "bob", Pool::compiling, 1 << 20);
  EXPECT_THAT(start_all(turns), ElementsAre(201, 202));
  EXPECT_EQ(turns.stop_one(), std::nullopt);
  turns.measure(199, compiler::kTrialTime + 1ms, 0);
  EXPECT_EQ(turns.stop_one(), 199);
  EXPECT_THAT(start_all(turns), ElementsAre(203));
  turns.remove(203);
  EXPECT_THAT(start_all(turns), ElementsAre(198));
  add(turns, 204, "bob", Pool::compiling, 1 << 20);
  add(turns, 205, "199");
  EXPECT_THAT(start_all(turns), ElementsAre(204));
}

TEST(CompilerTurns, RunJobsThatDontFitTogetherOneAfterAnother) {
  Turns turns(4, 1000);
  for (const Turns::Id id : {1, 2, 3}) add(turns, id, std::to_string(id));
  start_all(turns);
  turns.measure(1, 1s, 100);
  turns.measure(2, 1s, 500);
  turns.measure(3, 9s, 550);
  EXPECT_EQ(turns.stop_one(), 3);
  EXPECT_EQ(turns.stop_one(), std::nullopt);
  turns.remove(1);
  EXPECT_THAT(start_all(turns), IsEmpty());
  turns.remove(2);
  EXPECT_THAT(start_all(turns), ElementsAre(3));

  // However often it has given way, it does so for a user who has had less.
  const auto who_gives_way = [&](Turns::Id newcomer, const std::string& user, Duration spent) {
    add(turns, newcomer, user);
    start_all(turns);
    turns.measure(3, 1s, 550);
    turns.measure(newcomer, spent, 500);
    const std::optional<Turns::Id> stopped = turns.stop_one();
    turns.remove(newcomer);
    return stopped;
  };
  for (Turns::Id newcomer = 4; newcomer < 10; ++newcomer)
    EXPECT_EQ(who_gives_way(newcomer, std::to_string(newcomer), 1s), 3);
  // But one user's stream doesn't keep it from ending.
  EXPECT_EQ(who_gives_way(10, "ann", 10s), 3);
  EXPECT_EQ(who_gives_way(11, "ann", 10s), 11);
}

TEST(CompilerTurns, LetASlowGraphThroughWhenHungOnesFillTheSlots) {
  Turns turns(4, 1000);
  for (const char* user : {"1", "2", "3", "4", "5", "ann"}) prove_slow(turns, user);
  for (const Turns::Id id : {1, 2, 3, 4, 5}) add(turns, id, std::to_string(id));
  ASSERT_THAT(start_all(turns), ElementsAre(1, 2, 3, 4));
  for (const Turns::Id id : {1, 2, 3}) turns.measure(id, 60s, 0);
  turns.measure(4, 1s, 0);
  EXPECT_EQ(turns.stop_one(), std::nullopt);
  turns.measure(4, 3s, 0);
  EXPECT_EQ(turns.stop_one(), 4);
  EXPECT_THAT(start_all(turns), ElementsAre(5));
  turns.measure(5, 5s, 0);
  EXPECT_EQ(turns.stop_one(), std::nullopt);

  add(turns, 6, "ann");
  EXPECT_EQ(turns.stop_one(), 5);
  EXPECT_THAT(start_all(turns), ElementsAre(6));
  turns.measure(6, 5s, 0);
  EXPECT_EQ(turns.stop_one(), std::nullopt);
}

TEST(CompilerTurns, LetAJobThatGaveWayPassOneThatThenHangs) {
  Turns turns(4, 1000);
  add(turns, 1, "ann");
  add(turns, 2, "ann");
  EXPECT_THAT(start_all(turns), ElementsAre(1, 2));
  turns.measure(1, 400ms, 600);
  turns.measure(2, 300ms, 600);
  EXPECT_EQ(turns.stop_one(), 1);
  turns.measure(2, 700ms, 600);
  EXPECT_EQ(turns.stop_one(), std::nullopt);
  turns.measure(2, 900ms, 600);
  EXPECT_EQ(turns.stop_one(), 2);
  EXPECT_THAT(start_all(turns), ElementsAre(1));

  // If both are merely slow, the turns grow quickly.
  Turns::Id running = 1;
  int swaps = 0;
  for (Duration spent = 2s; spent < 100s; spent *= 3) {
    turns.measure(running, spent, 600);
    if (!turns.stop_one()) continue;
    running = 3 - running;
    ASSERT_THAT(start_all(turns), ElementsAre(running));
    ++swaps;
  }
  EXPECT_EQ(swaps, 4);
  turns.measure(running, 100s, 600);
  EXPECT_EQ(turns.stop_one(), std::nullopt);
}

TEST(Compiling, StopsOnceEveryRunThatWantsThePlanIsCancelled) {
  World world(2);
  world.hold_compiles = true;
  const RunId first = world.submit(), second = world.submit({.user = "bob"});
  ASSERT_EQ(world.requesters.size(), 1);
  world.ask(call::Cancel{first});
  world.pass(200ms);
  EXPECT_FALSE(world.requesters[0].stop.stop_requested());
  world.ask(call::Cancel{second});
  world.pass(200ms);
  EXPECT_TRUE(world.requesters[0].stop.stop_requested());

  world.hold_compiles = false;
  world.ask(call::Resume{second});
  EXPECT_TRUE(world.executing(second));
}

call::Foresee foresee(World& world, const Job& job) {
  const Request request = world.submission(job);
  const auto detail = from_stored<RunDetail>(std::get<call::Submit>(request.call).runs[0].detail.text);
  return {detail.submission->graph, {}, detail.submission->options.workers};
}

TEST(Compiling, StartsDuringTheUploadAndEndsIfNoRunFollows) {
  World world(2);
  world.hold_compiles = true;
  world.ask(foresee(world, {}));
  ASSERT_EQ(world.requesters.size(), 1);
  world.pass(2min);
  EXPECT_TRUE(world.requesters[0].stop.stop_requested());

  world.ask(foresee(world, {}));
  const RunId run = world.submit();
  world.pass(2min);
  world.hold_compiles = false;
  world.settle();
  EXPECT_TRUE(world.executing(run));
  EXPECT_EQ(world.requesters.size(), 2);
}

TEST(Compiling, IsRepeatedOnlyForAGreatChangeInTheLinks) {
  World world(2, {}, 1);
  const auto compiles_with = [&](double round_trip_us) {
    world.round_trip_us = round_trip_us;
    world.pass(2s);
    world.finish(world.submit());
    return world.compiled.size();
  };
  EXPECT_EQ(compiles_with(2000), 1);
  EXPECT_EQ(compiles_with(4000), 1);
  EXPECT_EQ(compiles_with(30'000), 2);
}

TEST(Compiling, ForARestartHasItsOwnPool) {
  World world(2);
  world.submit();
  EXPECT_FALSE(world.requesters.back().is_restart);
  world.crash(1);
  EXPECT_TRUE(world.requesters.back().is_restart);
}

TEST(Compiling, APlanForOtherInputsIsNeitherStartedNorKept) {
  World world(2);
  world.compiler_confused = true;
  const RunId misled = world.submit();
  EXPECT_THAT(world.record(misled).error, HasSubstr("other inputs"));
  EXPECT_TRUE(world.record(misled).resumable);
  EXPECT_EQ(world.record(misled).attempts, 0);
  world.compiler_confused = false;
  EXPECT_TRUE(world.executing(world.submit()));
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

TEST(FatalRuns, AreNotThoseInHandAtAKillUnlessTheSchedulerWasStuckOrMemoryRanOut) {
  const Descriptor memory = BlackBox::make_memory();
  BlackBox box(memory);
  const auto kill_holding = [&](RunId run, bool is_stuck, uint64_t kills_for_memory) {
    box.hold(run);
    if (is_stuck) box.note_stuck();
    box.note_killed();
    return box.take_fatal_runs(kills_for_memory);
  };
  for (int kill = 0; kill < 20; ++kill) EXPECT_THAT(kill_holding(5, false, 0), IsEmpty());
  EXPECT_THAT(kill_holding(5, true, 0), IsEmpty());
  EXPECT_THAT(kill_holding(5, true, 0), ElementsAre(5));
  for (const uint64_t kills : {1, 2, 3}) EXPECT_THAT(kill_holding(6, false, kills), IsEmpty());
  EXPECT_THAT(kill_holding(6, false, 4), ElementsAre(6));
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
  EXPECT_THAT(world.record(fatal).error, HasSubstr("schedulers died"));
  EXPECT_TRUE(world.record(fatal).resumable);
  EXPECT_EQ(world.record(fatal).attempts, 0);
  EXPECT_TRUE(world.executing(next));
}

}  // namespace
}  // namespace loomsplit::coordinator
