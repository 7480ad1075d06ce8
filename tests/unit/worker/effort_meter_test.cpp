#include "worker/effort_meter.h"

#include <gtest/gtest.h>

namespace loomsplit::worker {
namespace {

TEST(EffortMeter, CountsSlicesAndTheOneThatIsUnderWay) {
  const auto at = [](int seconds) { return Instant(std::chrono::seconds(1000 + seconds)); };
  EffortMeter meter;
  EXPECT_EQ(meter.read(at(0)).elapsed, 0);
  meter.start(at(0));
  meter.resume(at(1));
  meter.pause(at(3));
  EXPECT_EQ(meter.read(at(4)).computing, 2);
  meter.resume(at(5));
  EXPECT_EQ(meter.read(at(9)).computing, 6);
  EXPECT_EQ(meter.read(at(9)).elapsed, 9);
}

}  // namespace
}  // namespace loomsplit::worker
