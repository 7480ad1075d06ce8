#include "api/budget.h"

#include <gtest/gtest.h>

#include <future>
#include <list>
#include <thread>

namespace loomsplit::api {
namespace {

class BudgetTest : public testing::Test {
 protected:
  Budget::Part& part_of(const std::string& user) {
    return parts.emplace_back(budget, user, [this] { return have_left.load(); });
  }

  /// Takes tens until it is refused, and gives how much it got.
  size_t fill(const std::string& user) {
    for (size_t taken = 0;; taken += 10) {
      try {
        part_of(user).take(10, {});
      } catch (const Busy&) {
        return taken;
      }
    }
  }

  std::future<void> wait_for(Budget::Part& part, size_t more) {
    const size_t before = budget.waiting();
    auto taken = std::async(std::launch::async, [&part, more] { part.take(more); });
    while (budget.waiting() == before && taken.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready) {
    }
    return taken;
  }

  Budget budget{"memory", 160, 2};
  std::atomic<bool> have_left = false;
  std::list<Budget::Part> parts;
};

TEST_F(BudgetTest, EachUserLeavesSomeForTheNextAndSmallRequestsNeedNone) {
  EXPECT_EQ(fill("ada"), 120);
  EXPECT_EQ(fill("bob"), 30);
  EXPECT_EQ(fill("eve"), 10);
  EXPECT_EQ(fill("joe"), 0);
  Budget::Part& small = part_of("ada");
  small.take(2, {});
  EXPECT_THROW(small.take(1, {}), Busy);
  parts.clear();
  EXPECT_EQ(fill("joe"), 120);
}

TEST_F(BudgetTest, ARequestThatIsLargerThanAShareIsServedAlone) {
  part_of("ada").take(1000, {});
  EXPECT_EQ(fill("ada"), 0);
  EXPECT_EQ(fill("bob"), 30);
}

TEST_F(BudgetTest, AStreamOfRequestsDoesNotStarveAnotherUsersLargeOne) {
  fill("ada");
  auto large = wait_for(part_of("bob"), 100);
  for (int freed = 0; freed < 5; ++freed) parts.pop_front();
  EXPECT_EQ(fill("ada"), 0);
  parts.pop_front();
  large.get();
}

TEST_F(BudgetTest, AUserWhoWaitsHoldsUpNobodyWhoHasLess) {
  fill("ada");
  auto more = wait_for(part_of("ada"), 10);
  EXPECT_EQ(fill("bob"), 30);
  have_left = true;
  EXPECT_THROW(more.get(), Busy);
}

TEST_F(BudgetTest, OfTwoThatNeedWhatTheOtherHoldsTheOlderGoesOn) {
  Budget::Part &older = part_of("ada"), &younger = part_of("ada");
  older.take(60);
  younger.take(60);
  auto grown = wait_for(older, 30);
  EXPECT_THROW(younger.take(30), Busy);
  younger.shrink_to(0);
  grown.get();
}

}  // namespace
}  // namespace loomsplit::api
