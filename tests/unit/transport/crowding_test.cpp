#include <gtest/gtest.h>

#include "transport/waiter.h"

namespace loomsplit::transport {
namespace {

using namespace std::chrono_literals;

constexpr Instant kStart{1h};

TEST(Crowding, KeepsOffABusyCoreForAWhileAndGoesOnPolling) {
  Crowding crowding(8);
  EXPECT_TRUE(crowding.lost_core(3, 1, kStart));
  EXPECT_EQ(crowding.avoided().at(0).core, 3);
  EXPECT_TRUE(crowding.may_poll(kStart));
  EXPECT_FALSE(crowding.expire(kStart + 10ms));
  EXPECT_TRUE(crowding.expire(kStart + 10s));
  EXPECT_TRUE(crowding.avoided().empty());
}

TEST(Crowding, ComesBackSoonAtFirstAndLaterEachTimeThatTheCoreIsStillBusy) {
  Crowding crowding(8);
  Instant now = kStart;
  const auto absence_after_loss = [&] {
    const Instant lost = now;
    crowding.lost_core(3, 1, now);
    while (!crowding.expire(now)) now += 1ms;
    return now - lost;
  };
  for (const Duration absence : {25ms, 100ms, 400ms, 1000ms, 1000ms}) {
    EXPECT_EQ(absence_after_loss(), absence);
    EXPECT_TRUE(crowding.is_calm());
    now += 10ms;
  }
  now += 1s;
  EXPECT_EQ(absence_after_loss(), 25ms);
}

TEST(Crowding, SleepsForEverLongerWhileMostCoresAreBusyAndThenRecovers) {
  Crowding crowding(2);
  crowding.lost_core(0, 1, kStart);
  Instant now = kStart;
  const auto pause_after_loss = [&] {
    const Instant lost = now;
    crowding.lost_core(1, 1, now);
    while (!crowding.may_poll(now)) now += 1ms;
    return now - lost;
  };
  for (const Duration pause : {50ms, 100ms, 200ms, 400ms, 800ms, 1600ms, 2000ms, 2000ms}) {
    EXPECT_EQ(pause_after_loss(), pause);
    EXPECT_TRUE(crowding.avoided().empty());
  }
  now += 1s;
  EXPECT_EQ(pause_after_loss(), 0ms);
}

TEST(Crowding, GoesOnPollingIfItWouldLoseTheCoreWithoutYieldingToo) {
  Crowding crowding(1);
  crowding.lost_core(0, 1000, kStart);
  EXPECT_TRUE(crowding.may_poll(kStart));
  crowding.lost_core(0, 1, kStart + 4ms);
  EXPECT_FALSE(crowding.may_poll(kStart + 4ms));
}

}  // namespace
}  // namespace loomsplit::transport
