#include <gtest/gtest.h>

#include "worker/slowdown_meter.h"
#include "worker/spare_copies.h"

namespace loomsplit::worker {
namespace {

using namespace std::chrono_literals;

class Slowdowns : public testing::Test {
 protected:
  void run(int reports, uint64_t tasks_a_report) {
    while (reports-- > 0) meter_.note(now_ += 100ms, tasks_ += tasks_a_report);
  }

  double transfer(int reports, uint64_t tasks_a_report) {
    const auto begun = meter_.begin();
    run(reports, tasks_a_report);
    return meter_.end(begun);
  }

  SlowdownMeter meter_;
  Instant now_;
  uint64_t tasks_ = 0;
};

TEST_F(Slowdowns, AreAgainstTheTimeWithoutTransfers) {
  run(200, 100);
  EXPECT_NEAR(transfer(10, 60), 0.4, 0.01);
  EXPECT_NEAR(transfer(50, 30), 0.7, 0.01);
}

TEST_F(Slowdowns, AreWholeIfTooLittleWasSeenAndNeverNothing) {
  EXPECT_EQ(transfer(10, 100), 1);
  run(20, 100);
  EXPECT_EQ(transfer(1, 100), 1);
  EXPECT_EQ(transfer(10, 150), 0.2);
}

TEST(SpareCopies, ServeTheNextOfTheirSizeAndGoBeforeMoreIsTaken) {
  constexpr uint64_t kBytes = 1 << 20;
  InputCache cache(100 * kBytes);
  SpareCopies spares(cache);
  const auto is_reused = [&] { return std::exchange(spares.allocate(kBytes)->span()[0], 1) == 1; };
  EXPECT_FALSE(is_reused() || is_reused());
  spares.clear(/*keeping=*/true);
  EXPECT_FALSE(is_reused());
  EXPECT_TRUE(is_reused());
  spares.allocate(kBytes + 1);
  EXPECT_FALSE(is_reused());
  spares.clear(/*keeping=*/true);
  EXPECT_FALSE(is_reused());
}

TEST(SpareCopies, PassOnlyToTheSameRunWithTheSamePlanAndTeam) {
  constexpr uint64_t kBytes = 1 << 20;
  InputCache cache(100 * kBytes);
  SpareCopies spares(cache);
  const auto inherits = [&](const std::optional<SpareCopies::Heir>& heir) {
    spares.pass_to(heir);
    return std::exchange(spares.allocate(kBytes)->span()[0], 1) == 1;
  };
  const SpareCopies::Heir first{1, {1}, 4}, strained{1, {1}, 2}, replanned{1, {2}, 2}, other_run{2, {2}, 2};
  EXPECT_FALSE(inherits(first));
  EXPECT_TRUE(inherits(first));
  EXPECT_FALSE(inherits(strained));
  EXPECT_FALSE(inherits(replanned));
  EXPECT_FALSE(inherits(other_run));
  EXPECT_FALSE(inherits(std::nullopt) || inherits(std::nullopt));
}

TEST(SpareCopies, OfATeamAreInTheWayOnlyOnceItsMachineIsFull) {
  constexpr uint64_t kBytes = 1 << 20;
  std::vector<std::atomic<uint64_t>> in_use(4);
  InputCache head(3 * kBytes, in_use, 0), neighbour(3 * kBytes, in_use, 3);
  SpareCopies spares(head);
  spares.pass_to(SpareCopies::Heir{.team = 3});
  const InputCache::Lease plan(head, 6 * kBytes, {}, 3);
  in_use[1] = in_use[2] = 3 * kBytes;  // The lenders tell of their parts of the plan and of the copy that is held.
  const std::shared_ptr<CheckpointCopy> held = spares.allocate(2 * kBytes);
  spares.allocate(2 * kBytes);
  EXPECT_FALSE(spares.are_in_the_way());
  const InputCache::Lease other_run(neighbour, 2 * kBytes, {});
  EXPECT_TRUE(spares.are_in_the_way());
}

}  // namespace
}  // namespace loomsplit::worker
