// What a plan claims, and what it gives up for that. That the claim holds is the simulator's concern.
#include <gtest/gtest.h>

#include <functional>

#include "graph/builder.h"
#include "graph/prune.h"
#include "partition/partition.h"

namespace loomsplit::partition {
namespace {

constexpr int kWorkers = 4;
const Type kStrip{DType::float64, {1 << 20}};

/// Each worker's strip takes in the one before: its new value in a pipeline, or else its old value.
plan::Plan plan_of_strips(bool is_pipeline, uint64_t memory_bytes = UINT64_MAX) {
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
  return partition(prune(b.finish()), {.machines = std::vector<uint32_t>(kWorkers), .memory_bytes = memory_bytes});
}

TEST(Memory, ACostlyWindowThatGainsNothingIsNotPaidFor) {
  const plan::Plan plan = plan_of_strips(false);
  EXPECT_EQ(plan.loops[0].window, 1);
  for (const plan::WorkerPlan& worker : plan.workers) EXPECT_LT(worker.memory.slots, 5 * kStrip.bytes());
}

TEST(Memory, APipelineKeepsTheWindowThatFillsIt) {
  const plan::Plan plan = plan_of_strips(true);
  EXPECT_GT(plan.loops[0].window, kWorkers);
  EXPECT_LE(plan.loops[0].window, 2 * kWorkers);
}

TEST(Memory, LargeQuickCheckpointsAreLeftToTheScheduler) {
  for (const plan::WorkerPlan& worker : plan_of_strips(false).workers) EXPECT_LT(worker.memory.overhead, 8 << 20);
}

TEST(Memory, AWindowLeavesRoomForPartnersCopies) {
  const auto fullest = [](const plan::Plan& plan) {
    uint64_t most = 0;
    for (const plan::WorkerPlan& worker : plan.workers) most = std::max(most, worker.memory.total());
    return most;
  };
  const uint64_t room = fullest(plan_of_strips(true));
  EXPECT_LE(fullest(plan_of_strips(true, room)) + 4 * kStrip.bytes(), room);
}

/// Adds up a hundred arrays, of which the program itself needs only a few at a time.
class Series : public GraphBuilder {
 public:
  NodeId wave(int k) { return op(Op::sin, {op(Op::mul, {x, scalar(1.0 * k)})}); }
  NodeId total(NodeId array) { return op(Op::sum, {array}, {0}); }

  NodeId add_up(NodeId sum, const std::function<NodeId(int)>& term) {
    for (int k = 2; k < 102; ++k) sum = op(Op::add, {sum, term(k)});
    return sum;
  }

  /// In arrays, on the fullest of the workers, which have room for so many.
  double needs(NodeId result, uint64_t room, size_t workers = 2) {
    output("y", result);
    const uint64_t piece = kStrip.bytes() / workers;
    const plan::Plan plan =
        partition(prune(finish()), {.machines = std::vector<uint32_t>(workers), .memory_bytes = room * piece});
    return static_cast<double>(std::max(plan.workers[0].memory.total(), plan.workers.back().memory.total())) / piece;
  }

  const NodeId x = input("x", kStrip);
};

TEST(Memory, HoistingGivesWayOnlyIfThePlanWouldNotFit) {
  for (const uint64_t room : {30, 300}) {
    Series b;
    const GraphBuilder::Values state = b.begin_loop({b.x, b.scalar(0.0)});
    b.begin_body(b.op(Op::less, {state[1], b.scalar(3.0)}));
    const NodeId next = b.add_up(state[0], [&](int k) { return b.op(Op::mul, {b.wave(k), state[1]}); });
    const double needed = b.needs(b.end_loop({next, b.op(Op::add, {state[1], b.scalar(1.0)})})[0], room);
    EXPECT_LE(needed, room);
    EXPECT_EQ(needed > 100, room > 100);
  }
}

TEST(Memory, WorkingAheadOfASumGivesWay) {
  Series b;
  const NodeId total = b.total(b.x);
  EXPECT_LE(b.needs(b.add_up(b.x, [&](int k) { return b.op(Op::mul, {b.wave(k), total}); }), 30), 30);
}

TEST(Memory, SendingEarlyGivesWay) {
  Series b;
  EXPECT_LE(b.needs(b.add_up(b.x, [&](int k) { return b.op(Op::cumsum, {b.wave(k)}, {0}); }), 40), 40);
}

TEST(Memory, SharingGivesWay) {
  Series b;
  const NodeId total = b.add_up(b.scalar(0.0), [&](int k) { return b.total(b.wave(k)); });
  EXPECT_LE(b.needs(b.add_up(b.x, [&](int k) { return b.op(Op::mul, {b.wave(k), total}); }), 30), 30);
}

TEST(Memory, AFusedSumDoesNotWaitForAllItsTerms) {
  Series b;
  EXPECT_LE(b.needs(b.add_up(b.x, [&](int k) { return b.op(Op::cumsum, {b.wave(k)}, {0}); }), 1000, 1), 30);
}

TEST(Memory, DoesNotGrowWithTheIterationsOfAnUnrolledSolver) {
  Series b;
  NodeId direction = b.x;
  const auto step = [&](int /*k*/) {
    direction = b.op(Op::div, {direction, b.total(direction)});
    return b.op(Op::mul, {direction, b.scalar(0.5)});
  };
  EXPECT_LE(b.needs(b.add_up(b.x, step), 1000), 30);
}

TEST(Memory, DoesNotGrowWithLoopsInARow) {
  Series b;
  NodeId x = b.x;
  for (int step = 0; step < 200; ++step) {
    const GraphBuilder::Values state = b.begin_loop({x});
    b.begin_body(b.op(Op::greater, {b.total(state[0]), b.scalar(1.0)}));
    x = b.end_loop({b.op(Op::sin, {state[0]})})[0];
  }
  EXPECT_LE(b.needs(x, 1000, 1), 40);
}

TEST(Memory, SolvesThatWaitForEachOtherGetNoCostlyTracks) {
  Series b;
  const GraphBuilder::Values outer = b.begin_loop({b.x, b.scalar(0.0)});
  b.begin_body(b.op(Op::less, {outer[1], b.scalar(100.0)}));
  const NodeId y = b.begin_loop({outer[0]})[0];
  b.begin_body(b.op(Op::greater, {b.total(y), b.scalar(1.0)}));
  const NodeId backwards = b.op(Op::slice, {y}, {kStrip.shape[0] - 1, -1, kStrip.shape[0]});
  const NodeId solved = b.end_loop({b.op(Op::sin, {b.op(Op::add, {y, backwards})})})[0];
  EXPECT_LE(b.needs(b.end_loop({solved, b.op(Op::add, {outer[1], b.scalar(1.0)})})[0], 1000), 30);
}

}  // namespace
}  // namespace loomsplit::partition
