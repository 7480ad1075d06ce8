#include "worker/reading_budget.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/error.h"
#include "base/parallel.h"

namespace loomsplit::worker {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMemory = 100 << 20;
constexpr uint64_t kAll = ReadingBudget::kBytesAMachine + 2 * (ReadingBudget::kBytesAWorker + kMemory);

class TwoWorkersRead : public ::testing::Test {
 protected:
  struct Waited {};

  std::unique_ptr<files::MemoryGrant> at_once(uint64_t bytes) const {
    try {
      return second_.take(bytes, [] { throw Waited(); });
    } catch (const Waited&) {
      return nullptr;
    }
  }

  const Descriptor memory_ = cores::Scoreboard::make_memory();
  const cores::Scoreboard one_{memory_, 0}, other_{memory_, 1};
  const ReadingBudget first_{one_, 2, kMemory, {1h, 1h}}, second_{other_, 2, kMemory, {1h, 1h}};
};

TEST_F(TwoWorkersRead, LargeReadsTakeTurnsAndSmallOnesHaveAReserve) {
  auto large = first_.take(kAll, [] {});
  EXPECT_FALSE(at_once(ReadingBudget::kReserveAWorker + 1));
  const std::array small{at_once(ReadingBudget::kReserveAWorker), at_once(ReadingBudget::kReserveAWorker), at_once(1)};
  EXPECT_TRUE(small[0] && small[1] && !small[2]);
  large.reset();
  EXPECT_TRUE(at_once(kAll / 2));
}

TEST_F(TwoWorkersRead, ALaterReadDoesNotOvertake) {
  auto held = at_once(kAll / 4);
  first_.take(kAll, [&] {
    EXPECT_FALSE(at_once(kAll / 4));
    held.reset();
  });
  EXPECT_FALSE(held);
}

TEST_F(TwoWorkersRead, AGrantLapsesAndCountsAgainOnceItIsRenewed) {
  const auto hung = ReadingBudget(one_, 2, kMemory, {1s, 1h}).take(kAll, [] {});
  second_.take(kAll, [] {});
  hung->renew();
  EXPECT_FALSE(at_once(kAll));
}

TEST_F(TwoWorkersRead, ItWaitsForMemoryThatIsInUseAndThenRefuses) {
  EXPECT_THROW(at_once(kAll + 1), Error);
  other_.bytes_in_use()[1] = 1;
  EXPECT_THROW(ReadingBudget(one_, 2, kMemory, {1h, 20ms}).take(kAll, [] {}), Error);
  first_.take(kAll, [&] {
    if (second_.is_short()) other_.bytes_in_use()[1] = 0;
  });
  EXPECT_EQ(one_.bytes_in_use()[1], 0U);
}

TEST_F(TwoWorkersRead, ManyThreadsNeverHoldMoreThanAll) {
  std::atomic<int> holders = 0;
  parallel_for(200, 16, [&](size_t index) {
    const auto grant = (index % 2 == 0 ? first_ : second_).take(kAll / 3, [] {});
    EXPECT_LE(++holders, 3);
    std::this_thread::sleep_for(1ms);
    --holders;
  });
}

}  // namespace
}  // namespace loomsplit::worker
