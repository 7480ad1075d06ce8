#include "runtime/leader.h"

#include <gtest/gtest.h>

#include <set>

namespace loomsplit::runtime {
namespace {

using namespace std::chrono_literals;

TEST(Leader, ReportsThatArriveTogetherDoNotOpenTheWindow) {
  Marking marking{.every = 1s};
  Leader leader({.window = 32}, marking);
  Instant now;
  leader.enter({}, /*resumed=*/false, now);
  uint64_t released = 0, progress = 0;
  const auto release = [&] {
    while (leader.may_release(progress)) released = leader.decide(true, progress, now).gos;
  };
  release();
  // Iterations of 200 ms are reported in pairs. Two fill the quarter of a second that may be released.
  for (int round = 0; round < 100; ++round) {
    const uint64_t finished = std::min(released, progress + 2);
    for (now += 200ms * (finished - progress); progress < finished; now += 1us) {
      ++progress;
      release();
    }
  }
  EXPECT_GT(progress, 100);
  EXPECT_EQ(leader.max_in_flight(), 2);
}

TEST(Leader, MarksIterationsThatGetSlowAfterManyQuickOnes) {
  for (const uint32_t ahead : {1, 4}) {
    constexpr int64_t kQuick = 2000;
    Marking marking{.every = 2s};
    Leader leader({.window = 32}, marking, ahead);
    Instant now;
    leader.enter({}, /*resumed=*/false, now);
    std::set<int64_t> marks{0};
    for (int64_t done = 0; done < kQuick + 40; now += done++ < kQuick ? 100us : 1s) {
      if (*marks.rbegin() <= done) marking.settle();
      while (leader.may_release(done)) marks.insert(leader.decide(true, done, now).mark);
      const int64_t saved = std::max(*std::prev(marks.upper_bound(done)), kQuick);
      EXPECT_LE(done - saved, 2 + ahead) << "slow iterations are at risk at " << done;
    }
  }
}

TEST(Leader, MarksTheExitOfAShortInstanceUnlessAnOuterCheckpointWillSkipItSoon) {
  Marking marking{.every = 2s, .extra = {.exit_after = 50ms}};
  Leader leader({.window = 32}, marking);
  Instant now;
  uint64_t instance = 0;
  const auto marks_exit = [&](Duration after, Duration lasting) {
    leader.enter({instance, 0}, /*resumed=*/false, now += after);
    leader.decide(true, instance, now);
    leader.decide(false, ++instance, now += lasting);
    return std::exchange(marking.open, false);
  };
  EXPECT_FALSE(marks_exit(0s, 10ms));
  EXPECT_TRUE(marks_exit(3s, 100ms));
  EXPECT_FALSE(marks_exit(500ms, 100ms));
  EXPECT_TRUE(marks_exit(3s, 100ms));
}

TEST(Leader, AnExitThatIsToBeSavedWaitsForTheLastCheckpointButNotForLong) {
  for (const bool is_settled : {true, false}) {
    Marking marking{.every = 2s, .extra = {.exit_after = 50ms}};
    Leader leader({.window = 32}, marking);
    const Instant start;
    leader.enter({}, /*resumed=*/false, start);
    leader.decide(true, 0, start);
    EXPECT_EQ(leader.decide(true, 1, start + 2s).mark, 1);
    EXPECT_TRUE(leader.holds_exit(start + 2100ms));
    EXPECT_TRUE(leader.holds_exit(start + 3s));
    if (is_settled) marking.settle();
    const Instant later = start + (is_settled ? 3s : 3100ms);
    EXPECT_FALSE(leader.holds_exit(later));
    EXPECT_EQ(leader.decide(false, 2, later).mark, is_settled ? 2 : 1);
  }
}

TEST(Leader, AGroupWaitsForItsWorkOnlyWhereItsExitMayBeSaved) {
  for (const uint32_t depth : {1, 4}) {
    Marking marking{.every = 2s, .extra = {.exit_after = 50ms}};
    Leader leader({.window = 32, .depth = depth, .is_group = true}, marking);
    Instant now;
    uint64_t instance = 0;
    const auto waits = [&](Duration after) {
      leader.enter({instance, 0}, /*resumed=*/false, now += after);
      leader.decide(true, instance, now);
      const bool is_held = leader.exit_awaits_progress() && !leader.may_release(instance);
      leader.decide(false, ++instance, now += 100ms);
      EXPECT_EQ(std::exchange(marking.open, false), is_held);
      return is_held;
    };
    EXPECT_EQ(waits(0s), depth == 1);
    EXPECT_FALSE(waits(500ms));
    EXPECT_EQ(waits(3s), depth == 1);
  }
}

TEST(Leader, MarksEveryExitOnceARowHasSpentItsAllowance) {
  Row row;
  Instant now;
  const auto marks_exit = [&](uint64_t instance) {
    Marking marking{.every = 5s, .extra = {.exit_after = 5s, .row_allowance = 5s}, .row = &row};
    Leader leader({.window = 32}, marking);
    leader.enter({instance, 0}, /*resumed=*/false, now);
    leader.decide(true, 0, now);
    leader.decide(false, 1, now += 1s);
    return marking.open;
  };
  for (const uint64_t instance : {0, 1}) {
    for (int loop = 0; loop < 20; ++loop) EXPECT_EQ(marks_exit(instance), loop >= 4) << loop;
  }
}

TEST(Leader, MarksSpareCheckpointsOnlyBetweenIterationsThatACancelCannotAwait) {
  for (const Duration iteration : {200ms, 1000ms}) {
    Marking marking{.every = 10s, .extra = {.spare_after = 1ms}};
    Leader leader({.window = 1}, marking);
    Instant now;
    leader.enter({}, /*resumed=*/false, now);
    int spare = 0, real = 0;
    for (uint64_t done = 0; now <= Instant() + 20s; now += iteration, marking.settle()) {
      leader.decide(true, done++, now);
      if (marking.open) ++(marking.is_spare ? spare : real);
    }
    EXPECT_EQ(real, 2);
    EXPECT_EQ(spare, iteration == 1s ? 18 : 0);
  }
}

TEST(Leader, OnlyAFewLoopsOfAWorkerHaveUnsettledCheckpoints) {
  std::vector<Marking> loops(plan::kMostOpenCheckpoints + 1, {.every = 1s});
  const auto marks = [](Marking& marking) {
    Leader leader({.window = 32}, marking);
    leader.enter({}, /*resumed=*/false, Instant());
    leader.decide(true, 0, Instant());
    return leader.decide(false, 1, Instant() + 2s).mark != wire::Decision::kNoMark;
  };
  for (Marking& loop : loops) EXPECT_EQ(marks(loop), &loop != &loops.back());
  loops.front().settle();
  EXPECT_TRUE(marks(loops.back()));
}

}  // namespace
}  // namespace loomsplit::runtime
