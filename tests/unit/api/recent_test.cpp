#include "api/recent.h"

#include <gtest/gtest.h>

#include "unit/net/helpers.h"

namespace loomsplit::api {
namespace {

TEST(Recent, ForgetsAnEntryHoweverOftenItIsUsed) {
  Recent<int, std::shared_ptr<int>> recent(std::chrono::milliseconds(200));
  const auto value = std::make_shared<int>();
  recent.add(1, value);
  EXPECT_TRUE(eventually([&] { return !recent.find(1); }));
  EXPECT_EQ(value.use_count(), 1);
}

TEST(Recent, MakesRoomByForgettingTheOldest) {
  Recent<size_t, size_t> recent(std::chrono::hours(1));
  for (size_t i = 0; i <= recent.kMaxEntries; ++i) recent.add(i, i);
  EXPECT_FALSE(recent.find(0));
  EXPECT_EQ(recent.find(1), 1);
}

}  // namespace
}  // namespace loomsplit::api
