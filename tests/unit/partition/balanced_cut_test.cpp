#include "partition/place/balanced_cut.h"

#include <gtest/gtest.h>

#include <atomic>
#include <cfenv>
#include <csignal>
#include <cstdlib>
#include <future>
#include <thread>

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

TEST(BalancedCut, NeitherUsesNorDisturbsTheProcessesRandomNumbers) {
  std::srand(5);
  const int next = std::rand();
  std::srand(5);
  const std::vector<int32_t> alone = balanced_cut(torus(150), 8);
  EXPECT_EQ(std::rand(), next);

  const std::jthread meddler([](const std::stop_token& stop) {
    while (!stop.stop_requested()) std::ignore = std::rand();
  });
  auto beside = std::async(std::launch::async, [] {
    std::fesetround(FE_UPWARD);
    return balanced_cut(torus(150), 8);
  });
  EXPECT_TRUE(balanced_cut(torus(150), 8) == alone);
  EXPECT_TRUE(beside.get() == alone);
}

TEST(BalancedCut, LeavesSignalsToTheirHandlers) {
  static std::atomic<int> handled = 0;
  const auto on_term = std::signal(SIGTERM, [](int) { ++handled; });
  const auto on_child = std::signal(SIGCHLD, SIG_IGN);
  auto parts = std::async(std::launch::async, [] { return balanced_cut(torus(300), 8); });
  int raised = 0;
  for (; parts.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready; ++raised) std::raise(SIGTERM);
  EXPECT_EQ(parts.get().size(), 300 * 300);
  EXPECT_EQ(handled, raised);
  std::signal(SIGTERM, on_term);
  std::signal(SIGCHLD, on_child);
}

}  // namespace
}  // namespace loomsplit::partition
