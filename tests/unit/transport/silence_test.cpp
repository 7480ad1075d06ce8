#include "transport/silence.h"

#include <gtest/gtest.h>

#include "transport/overhearing.h"
#include "transport/weather.h"
#include "unit/net/helpers.h"

namespace loomsplit::transport {
namespace {

using enum Silence::Verdict;

constexpr Silence::Signs kCrowdedPath{.is_reached = true, .is_held_up = true};

/// Returns the ticks that passed, which are fewer if there was a verdict.
int pass(Silence& silence, Silence::Signs signs, int most = 1000) {
  int ticks = 0;
  for (; ticks < most && silence.verdict() == none; ++ticks) silence.count(signs);
  return ticks;
}

TEST(Silence, IsACutOneTimeoutAfterTheLastSignHoweverCrowdedOtherLinksAre) {
  for (const int crowded : {0, 1, 30, 100}) {
    Silence silence;
    EXPECT_EQ(pass(silence, kCrowdedPath, crowded), crowded);
    EXPECT_FALSE(silence.is_ominous() || silence.wants_probe() || silence.knocks_due() > 0);
    EXPECT_EQ(pass(silence, {.is_held_up = true}), kTicksPerTimeout - 1);
    EXPECT_EQ(silence.verdict(), cut);
  }
}

TEST(Silence, OfOneConnectionMayLastAsLongAgainAsItWasHeldUp) {
  for (const int crowded : {0, 20}) {
    Silence silence;
    pass(silence, kCrowdedPath, crowded);
    EXPECT_EQ(pass(silence, {.is_reached = true}), crowded + 3 * kTicksPerTimeout / 2 - 1);
    EXPECT_EQ(silence.verdict(), dead_connection);
  }
}

TEST(Silence, HasALimitInAnyCrowd) {
  Silence silence;
  EXPECT_EQ(pass(silence, kCrowdedPath), kMostTimeouts * kTicksPerTimeout);
}

TEST(Silence, ShowsACutThatFollowsAnAnswer) {
  Silence silence;
  pass(silence, kCrowdedPath, 20);
  silence.note_answer();
  EXPECT_EQ(pass(silence, {.is_held_up = true}), kTicksPerTimeout - 1);
  EXPECT_EQ(silence.verdict(), cut);
}

TEST(Weather, IsCrowdedAndLossyOnlyWhileSomethingGetsThrough) {
  WeatherGauge gauge;
  EXPECT_FALSE(gauge.read({.delivered = 100}).is_crowded);
  EXPECT_FALSE(gauge.read({.losses = 5, .delivered = 100}).is_crowded);
  EXPECT_FALSE(gauge.is_lossy());
  EXPECT_TRUE(gauge.read({.losses = 5, .delivered = 101}).is_crowded);
  EXPECT_TRUE(gauge.is_lossy());
  EXPECT_FALSE(gauge.read({.losses = 5, .delivered = 10'000}).is_crowded);
  EXPECT_FALSE(gauge.is_lossy());
}

TEST(Overhearing, KnowsTheMachinesOfAllConnections) {
  // No other process has this address.
  const pid_t id = getpid();
  const net::Listener listener =
      net::listen_on({fmt::format("127.{}.{}.{}", 128 + (id >> 16), id >> 8 & 255, id & 255), 0});
  const net::Endpoint machine = net::resolve(listener.address, kPatience);
  EXPECT_FALSE(Overhearing(kPatience).has_heard(machine));
  const Descriptor connection = net::start_connecting(machine);
  EXPECT_TRUE(eventually([&] { return Overhearing(kPatience).has_heard(machine); }));
  EXPECT_TRUE(eventually([&] { return !Overhearing(10ms).has_heard(machine); }));
}

TEST(Silence, AsksForAFreshConnectionOnlyWhereACrowdPutsItsVerdictOff) {
  Silence calm, crowded;
  for (int tick = 0; tick < kTicksPerTimeout - 2; ++tick) {
    calm.count({});
    crowded.count({.is_reached = true, .is_held_up = true});
  }
  EXPECT_FALSE(calm.wants_move());
  EXPECT_TRUE(crowded.wants_move());
  crowded.note_move();
  EXPECT_FALSE(crowded.wants_move());
}

}  // namespace
}  // namespace loomsplit::transport
