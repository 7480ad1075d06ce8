// What a plan claims, and what it gives up for that. That the claim holds is the simulator's concern.
#include <gtest/gtest.h>

#include "graph/builder.h"
#include "graph/prune.h"
#include "partition/partition.h"

namespace loomsplit::partition {
namespace {

constexpr int kWorkers = 4;
const Type kStrip{DType::float64, {1 << 20}};

/// Each worker's strip takes in the one before: its new value in a pipeline, or else its old value.
plan::Plan plan_of_strips(bool is_pipeline) {
  GraphBuilder b;
  GraphBuilder::Values state(kWorkers, b.input("x", kStrip));
  state.push_back(b.scalar(int64_t{0}));
  state = b.begin_loop(state);
  b.begin_body(b.op(Op::less, {state.back(), b.scalar(int64_t{100})}));
  GraphBuilder::Values next = state;
  for (int d = 0; d < kWorkers; ++d) {
    b.set_device(d);
    const NodeId before = is_pipeline ? next[std::max(d - 1, 0)] : state[(d + 1) % kWorkers];
    next[d] = b.op(Op::sin, {b.op(Op::add, {state[d], before})});
  }
  b.set_device(0);
  next.back() = b.op(Op::add, {state.back(), b.scalar(int64_t{1})});
  b.output("y", b.end_loop(next)[kWorkers - 1]);
  return partition(prune(b.finish()), {.machines = std::vector<uint32_t>(kWorkers)});
}

TEST(Memory, ACostlyWindowThatGainsNothingIsNotPaidFor) {
  const plan::Plan plan = plan_of_strips(false);
  EXPECT_EQ(plan.loops[0].window, 1);
  for (const plan::WorkerPlan& worker : plan.workers) EXPECT_LT(worker.memory.slots, 5 * kStrip.bytes());
}

TEST(Memory, APipelineKeepsTheWindowThatFillsIt) {
  const plan::Plan plan = plan_of_strips(true);
  EXPECT_EQ(plan.loops[0].window, 2 * kWorkers);
}

}  // namespace
}  // namespace loomsplit::partition
