#include "coordinator/service/hearing_clock.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

namespace loomsplit::coordinator {
namespace {

using namespace std::chrono_literals;

TEST(HearingClock, StandsStillWhileTheNetworkThreadIsBusy) {
  HearingClock clock;
  std::promise<void> busy, released;
  net::loop::post([&] {
    busy.set_value();
    released.get_future().wait();
  });
  busy.get_future().wait();
  clock.now();
  std::this_thread::sleep_for(600ms);
  const Instant stopped = clock.now();
  std::this_thread::sleep_for(10ms);
  EXPECT_EQ(clock.now(), stopped);

  released.set_value();
  for (int tries = 0; tries < 3000 && clock.now() == stopped; ++tries) std::this_thread::sleep_for(10ms);
  EXPECT_GT(clock.now(), stopped);
}

}  // namespace
}  // namespace loomsplit::coordinator
