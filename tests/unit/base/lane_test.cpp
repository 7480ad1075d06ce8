#include "base/lane.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <thread>

namespace loomsplit {
namespace {

using namespace std::chrono_literals;

class LaneTest : public testing::Test {
 protected:
  ~LaneTest() override { mend(); }

  void mend() {
    is_hung_ = false;
    while (!lane_->is_idle()) std::this_thread::sleep_for(1ms);
  }
  int use(const std::function<void()>& check = [] {}) {
    const auto work = [this](Lane::Visit&) {
      ++calls_;
      while (is_hung_) std::this_thread::sleep_for(1ms);
      return 7;
    };
    return lane_->run(work, check);
  }

  std::unique_ptr<Lane> lane_ = std::make_unique<Lane>("the disk", LaneLimits{.silence = 500ms, .threads = 2});
  std::atomic<bool> is_hung_ = true;
  std::atomic<int> calls_ = 0;
};

TEST_F(LaneTest, LeavesOnlyAFewSilentCallsBehindAndHeals) {
  for (int each = 0; each < 20; ++each) EXPECT_THROW(use(), StorageOutage);
  EXPECT_EQ(calls_, 2);
  EXPECT_EQ(lane_->outage(), "the disk doesn't answer");
  mend();
  EXPECT_EQ(lane_->outage(), std::nullopt);
  EXPECT_EQ(use(), 7);
}

TEST_F(LaneTest, WaitsForACallThatMoves) {
  const auto crawl = [](Lane::Visit& visit) {
    for (int step = 0; step < 80; ++step, visit.moved()) std::this_thread::sleep_for(10ms);
    visit.moved(1min);
    std::this_thread::sleep_for(700ms);
    return std::make_unique<int>(7);
  };
  EXPECT_EQ(*lane_->run(crawl), 7);
}

TEST_F(LaneTest, GrowsPatientWithStorageThatIsOnlySlow) {
  lane_ = std::make_unique<Lane>("the disk", LaneLimits{.silence = 100ms, .most_silence = 1min});
  const auto gets_through = [this] {
    try {
      return lane_->run([](Lane::Visit&) { return std::this_thread::sleep_for(400ms), true; });
    } catch (const StorageOutage&) {
      mend();
      return false;
    }
  };
  int tries = 1;
  while (tries < 10 && !gets_through()) ++tries;
  EXPECT_LT(tries, 10);
}

TEST_F(LaneTest, StaysPatientWhileItsStorageStaysSlow) {
  lane_ = std::make_unique<Lane>("the disk", LaneLimits{.silence = 200ms, .most_silence = 3s});
  for (int call = 0; call < 12; ++call) {
    try {
      lane_->run([](Lane::Visit&) { std::this_thread::sleep_for(380ms); });
    } catch (const StorageOutage&) {
      mend();
    }
    EXPECT_TRUE(lane_->is_slow());
  }
}

TEST_F(LaneTest, OneFileThatHangsLeavesThreadsForTheOthers) {
  const auto hang = [this](Lane::Visit& visit) {
    while (is_hung_) std::this_thread::sleep_for(1ms);
    visit.borrow([this] { ++calls_; });
  };
  for (int each = 0; each < 5; ++each) EXPECT_THROW(lane_->run(hang, [] {}, {"a file"}), StorageOutage);
  EXPECT_TRUE(lane_->run([](Lane::Visit&) { return true; }, [] {}, {"another", 1min}));
  mend();
  EXPECT_EQ(calls_, 0) << "a call that was left behind borrows nothing";
}

TEST_F(LaneTest, ACallerWhoLeavesIsNoOutage) {
  lane_ = std::make_unique<Lane>("the disk");
  EXPECT_THROW(use([&] { require(calls_ == 0, "enough"); }), Error);
  EXPECT_FALSE(lane_->is_idle());
  EXPECT_EQ(lane_->outage(), std::nullopt);
}

TEST_F(LaneTest, FailsAtOnceWhileOneProbeTries) {
  lane_ = std::make_unique<Lane>("the disk", LaneLimits{.probing = 10ms});
  EXPECT_THROW(lane_->run([](Lane::Visit&) { throw StorageOutage("the disk", "it is off"); }), StorageOutage);
  std::future<int> probe = std::async(std::launch::async, [&] { return use(); });
  while (calls_ == 0) std::this_thread::sleep_for(1ms);
  EXPECT_THROW(use(), StorageOutage);
  EXPECT_EQ(calls_, 1);
  mend();
  EXPECT_EQ(probe.get(), 7);
  EXPECT_EQ(lane_->outage(), std::nullopt);
}

}  // namespace
}  // namespace loomsplit
