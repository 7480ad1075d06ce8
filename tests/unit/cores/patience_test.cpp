#include "cores/patience.h"

#include <gtest/gtest.h>

namespace loomsplit::cores {
namespace {

using namespace std::chrono_literals;

TEST(Patience, FollowsTheWaitsThatOutlastABriefPoll) {
  Patience patience;
  patience.note_wait(1h);
  EXPECT_FALSE(patience.expects_long_waits());
  for (int sum = 0; sum < 10; ++sum) {
    patience.note_wait(5ms);
    for (int piece = 0; piece < 50; ++piece) patience.note_wait(20us);
  }
  EXPECT_TRUE(patience.expects_long_waits());
  for (int sum = 0; sum < 10; ++sum) patience.note_wait(500us);
  EXPECT_FALSE(patience.expects_long_waits());
}

}  // namespace
}  // namespace loomsplit::cores
