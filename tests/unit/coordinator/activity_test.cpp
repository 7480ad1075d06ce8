#include <gmock/gmock.h>

#include "coordinator/scheduler/plans/effort.h"
#include "coordinator/scheduler/records/layout.h"

namespace loomsplit::coordinator {
namespace {

TEST(Effort, TheRecentShareForgetsThePast) {
  EffortHistory history;
  EXPECT_EQ(history.recent_share(), 0);
  for (double at = 0.5; at <= 100; at += 0.5) history.update({at, at});
  EXPECT_FLOAT_EQ(history.recent_share(), 1);
  for (double at = 100.5; at <= 110; at += 0.5) history.update({100, at});
  EXPECT_LT(history.recent_share(), 0.01);
  EXPECT_NEAR(EffortHistory::share_of(history.total()), 100.0 / 110, 1e-6);
}

TEST(Effort, OnlyAWorkerThatIsBusyAndAheadOfTheRestIsABottleneck) {
  const auto among = [](const std::vector<float>& shares) { return find_bottleneck(shares); };
  EXPECT_EQ(among({0.2, 0.9, 0.3, 0.2}), 1U);
  EXPECT_EQ(among({0.9, 0.1}), 0U);
  EXPECT_EQ(among({0.9, 0.95, 0.88}), std::nullopt);
  EXPECT_EQ(among({0.01, 0.2, 0.01}), std::nullopt);
  EXPECT_EQ(among({1}), std::nullopt);
}

TEST(RunLayout, KeepsTheHeaviestLinksAndCountsTheRest) {
  constexpr plan::Rank kWorkers = 256;
  plan::Plan plan;
  for (plan::Rank from = 0; from < kWorkers; ++from) {
    plan::Slot slot{.bytes = from + 1U};
    for (plan::Rank to = 0; to < kWorkers; ++to) {
      if (to != from) slot.sends.push_back({to});
    }
    plan.workers.push_back({.rank = from, .frames = {{.slots = {slot, slot}}}});
  }
  const RunLayout layout = layout_of(plan);
  EXPECT_EQ(layout.links.size(), kMaxLinks);
  EXPECT_EQ(layout.links_left_out, size_t{kWorkers} * (kWorkers - 1) - kMaxLinks);
  EXPECT_EQ(layout.links.front(), (LinkTraffic{plan::kRootFrame, 255, 0, 512}));
}

}  // namespace
}  // namespace loomsplit::coordinator
