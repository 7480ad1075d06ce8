#include "partition/explain.h"

#include <gmock/gmock.h>

#include "small_plan.h"

namespace loomsplit::partition {
namespace {

using ::testing::HasSubstr;

TEST(Explain, CountsWhatAnIterationCosts) {
  const LoopFigures loop = explain(testing::small_plan()).loops.at(0);
  EXPECT_EQ(loop.blocks, 3);
  EXPECT_EQ(loop.messages_per_iteration, 3);
  EXPECT_EQ(loop.bytes_per_iteration, 17);
  EXPECT_EQ(loop.decision_hops, 1);
  EXPECT_EQ(loop.control_edges, 2);
  EXPECT_EQ(loop.control_edges_on_data, 1);
}

TEST(Explain, ShowsTheControlSubgraph) {
  const std::string text = explain_text(testing::small_plan());
  EXPECT_THAT(text, HasSubstr("leader 0, window 4, participants 0-1"));
  EXPECT_THAT(text, HasSubstr("decide, gate, relay, collect"));
  EXPECT_THAT(text, HasSubstr("receive, gate, report"));
  EXPECT_THAT(text, HasSubstr("0 -> 1"));
  EXPECT_THAT(text, HasSubstr("0 <- 1"));
}

TEST(Explain, StaysShortForManyWorkers) {
  plan::Plan plan = testing::small_plan();
  for (plan::Rank rank = 2; rank < 256; ++rank) plan.workers.push_back({.rank = rank, .frames = {{}}});
  EXPECT_THAT(explain_text(plan), HasSubstr("2-255"));
  for (plan::WorkerPlan& worker : plan.workers) worker.memory.slots = worker.rank;
  EXPECT_LT(std::ranges::count(explain_text(plan), '\n'), 40);
}

TEST(Explain, KeepsNamesAsText) {
  plan::Plan plan = testing::small_plan();
  plan.graph.loops[0].name = "a\"];\n\\N&lt;\x1b";
  EXPECT_THAT(explain_graphviz(plan), HasSubstr(R"(label="loop a\"];\n\\N&amp;lt;\033, window 4")"));
  EXPECT_THAT(explain_text(plan), HasSubstr(R"(Loop "a\"];\n\\N&lt;\033")"));
}

}  // namespace
}  // namespace loomsplit::partition
