// What goes into the groups around a row of loops. That they keep the bits is the concern of `simulate`.
#include "partition/simplify/groups.h"

#include <gtest/gtest.h>

#include "graph/builder.h"
#include "graph/prune.h"

namespace loomsplit::partition {
namespace {

TEST(Groups, OnlyWhatCannotFailGoesAheadOfThem) {
  GraphBuilder b;
  const NodeId table = b.input("table", {DType::float64, {3}}), at = b.input("at", {DType::int64, {1}});
  const NodeId limit = b.input("limit", {DType::float64, {}});
  NodeId x = b.scalar(0.0);
  for (int stage = 0; stage < 12; ++stage) {
    x = b.begin_loop({x})[0];
    b.begin_body(b.op(Op::less, {x, limit}));
    x = b.end_loop({b.op(Op::add, {x, b.scalar(1.0)})})[0];
    if (stage != 1) continue;
    b.output("found", b.op(Op::take, {table, at}, {0}));
    b.output("negated", b.op(Op::neg, {table}));
  }
  b.output("x", x);
  const Graph graph = group_loops(prune(b.finish()), {.loop_nanoseconds = 1}).value();
  const auto is_at_the_top = [&](Op op) {
    return std::ranges::any_of(graph.regions[kRootRegion].nodes, [&](NodeId id) { return graph[id].op == op; });
  };
  EXPECT_TRUE(is_at_the_top(Op::neg));
  EXPECT_FALSE(is_at_the_top(Op::take));
}

}  // namespace
}  // namespace loomsplit::partition
