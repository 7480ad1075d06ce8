#include "cores/affinity.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace loomsplit::cores {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr Instant kStart{1h};
constexpr Duration kTimeSlice = 4ms;

TEST(Affinity, BindsNeighboursTogetherOnlyIfTheyFillTheMachine) {
  Affinity affinity({4, 5, 6, 7});
  EXPECT_FALSE(affinity.set_rank({2, 3}));
  EXPECT_THAT(affinity.allowed(), ElementsAre(4, 5, 6, 7));
  EXPECT_TRUE(affinity.set_rank({2, 8}));
  EXPECT_THAT(affinity.allowed(), ElementsAre(5));
  EXPECT_FALSE(affinity.set_rank({3, 8}));
  EXPECT_TRUE(affinity.set_rank({}));
  EXPECT_FALSE(affinity.is_bound());
}

TEST(Affinity, LeavesItsCoreForABusyProgramButNotForOneLongGap) {
  Affinity affinity({0, 1, 2, 3});
  affinity.set_rank({1, 4});
  EXPECT_FALSE(affinity.note_gap(1, 50ms, 1, kStart));
  Instant now = kStart + 1s;
  EXPECT_FALSE(affinity.note_gap(1, kTimeSlice, 1, now += kTimeSlice));
  EXPECT_FALSE(affinity.note_gap(1, kTimeSlice, 1, now += kTimeSlice));
  EXPECT_TRUE(affinity.note_gap(1, kTimeSlice, 1, now += kTimeSlice));
  EXPECT_FALSE(affinity.is_bound());
  EXPECT_THAT(affinity.allowed(), ElementsAre(0, 2, 3));
  EXPECT_TRUE(affinity.may_poll(now));
  EXPECT_FALSE(affinity.update(now + 10ms, affinity.unbinds_until()));
  EXPECT_TRUE(affinity.update(now + 10s, affinity.unbinds_until()));
  EXPECT_THAT(affinity.allowed(), ElementsAre(1));
}

TEST(Affinity, IsUnboundWhileAnotherWorkerKeepsOffItsCoreButDoesNotProlongThat) {
  Affinity hit({0, 1, 2, 3}), other({0, 1, 2, 3});
  hit.set_rank({0, 4});
  other.set_rank({1, 4});
  Instant now = kStart;
  while (!hit.note_gap(0, kTimeSlice, 1, now)) now += kTimeSlice;
  EXPECT_TRUE(other.update(now, hit.unbinds_until()));
  EXPECT_THAT(other.allowed(), ElementsAre(0, 1, 2, 3));
  EXPECT_TRUE(other.note_gap(2, kTimeSlice, 1, now + 1ms));
  EXPECT_LT(other.unbinds_until(), now);
  EXPECT_TRUE(other.update(now + 1s, hit.unbinds_until()));
  EXPECT_THAT(other.allowed(), ElementsAre(1));
}

TEST(Affinity, ComesBackSoonAtFirstAndLaterEachTimeThatTheCoreIsStillBusy) {
  Affinity affinity({0, 1, 2, 3});
  Instant now = kStart;
  const auto absence_after_loss = [&] {
    const Instant lost = now;
    affinity.note_gap(3, kTimeSlice, 1, now);
    while (!affinity.update(now, affinity.unbinds_until())) now += 1ms;
    return now - lost;
  };
  for (const Duration absence : {25ms, 100ms, 400ms, 1000ms, 1000ms}) {
    EXPECT_EQ(absence_after_loss(), absence);
    EXPECT_THAT(affinity.allowed(), ElementsAre(0, 1, 2, 3));
    now += 10ms;
  }
  now += 1s;
  EXPECT_EQ(absence_after_loss(), 25ms);
}

TEST(Affinity, SleepsForEverLongerWhileMostCoresAreBusyAndThenRecovers) {
  Affinity affinity({0, 1});
  affinity.note_gap(0, kTimeSlice, 1, kStart);
  Instant now = kStart;
  const auto sleep_after_loss = [&] {
    const Instant lost = now;
    affinity.note_gap(1, kTimeSlice, 1, now);
    while (!affinity.may_poll(now)) now += 1ms;
    return now - lost;
  };
  for (const Duration sleep : {100ms, 400ms, 1000ms, 1000ms}) {
    EXPECT_EQ(sleep_after_loss(), sleep);
    EXPECT_THAT(affinity.allowed(), ElementsAre(0, 1));
  }
  now += 1s;
  EXPECT_EQ(sleep_after_loss(), 0ms);
}

TEST(Affinity, GoesOnPollingIfItWouldLoseTheCoreWithoutYieldingToo) {
  Affinity affinity({0});
  affinity.note_gap(0, kTimeSlice, 1000, kStart);
  EXPECT_TRUE(affinity.may_poll(kStart));
  affinity.note_gap(0, kTimeSlice, 1, kStart + kTimeSlice);
  EXPECT_FALSE(affinity.may_poll(kStart + kTimeSlice));
}

}  // namespace
}  // namespace loomsplit::cores
