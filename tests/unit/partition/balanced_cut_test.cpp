#include "partition/place/balanced_cut.h"

#include <gtest/gtest.h>

#include <cfenv>
#include <cstdio>
#include <future>

namespace loomsplit::partition {
namespace {

WeightedGraph torus(int32_t side) {
  WeightedGraph graph;
  const int32_t count = side * side;
  for (int32_t vertex = 0; vertex < count; ++vertex) {
    for (const int32_t step : {1, side, count - 1, count - side}) graph.neighbours.push_back((vertex + step) % count);
    graph.starts.push_back(4 * (vertex + 1));
    graph.work.push_back(1 + vertex % 3);
  }
  return graph;
}

TEST(BalancedCut, IsTheSameBesideOtherCutsAndInAnyRoundingMode) {
  const std::vector<int32_t> alone = balanced_cut(torus(150), 8);
  auto beside = std::async(std::launch::async, [] {
    std::fesetround(FE_UPWARD);
    return balanced_cut(torus(150), 8);
  });
  EXPECT_TRUE(balanced_cut(torus(150), 8) == alone);
  EXPECT_TRUE(beside.get() == alone);
}

TEST(BalancedCut, PrintsNothingAndLosesNoOutput) {
  testing::internal::CaptureStdout();
  std::printf("before ");
  for (int32_t side = 3; side < 12; ++side) balanced_cut(torus(side), side * side);
  std::printf("after");
  EXPECT_EQ(testing::internal::GetCapturedStdout(), "before after");
}

}  // namespace
}  // namespace loomsplit::partition
