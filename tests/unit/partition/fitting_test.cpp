// A graph that can fit its workers gets a plan that does.
#include <gtest/gtest.h>

#include <functional>
#include <numeric>

#include "graph/builder.h"
#include "graph/prune.h"
#include "partition/partition.h"

namespace loomsplit::partition {
namespace {

class Fitting : public ::testing::Test, public GraphBuilder {
 protected:
  NodeId repeat(int64_t trips, NodeId start, const std::function<NodeId(NodeId)>& step) {
    const Values state = begin_loop({start, scalar(int64_t{0})});
    begin_body(op(Op::less, {state[1], scalar(trips)}));
    return end_loop({step(state[0]), op(Op::add, {state[1], scalar(int64_t{1})})})[0];
  }

  void expect_to_fit(NodeId result, const Target& target) {
    output("y", result);
    for (const plan::WorkerPlan& worker : partition(prune(finish()), target).workers)
      ASSERT_LE(worker.memory.total(), target.memory_bytes);
  }
};

TEST_F(Fitting, ATableThatIsLargerThanAWorkerIsSplit) {
  const NodeId table = input("table", {DType::float64, {9'600'000}});
  const auto look_up = [&](NodeId x) {
    return op(Op::add, {x, op(Op::take, {table, op(Op::cast, {x}, {static_cast<int64_t>(DType::int64)})}, {0})});
  };
  expect_to_fit(repeat(3, input("x", {DType::float64, {100'000}}), look_up),
                {.machines = std::vector<uint32_t>(8), .memory_bytes = 64 << 20});
}

TEST_F(Fitting, TheLayersOfAModelShareTheBuffersOfTheirExchanges) {
  constexpr int64_t kLayers = 48, kRows = 256, kWidth = 2048, kWeightsOfAWorker = kLayers * kWidth * kWidth;
  Values weights;
  for (int layer = 0; layer < kLayers; ++layer)
    weights.push_back(input("w" + std::to_string(layer), {DType::float32, {kWidth, kWidth}}));
  const auto layers = [&](NodeId x) {
    for (const NodeId w : weights)
      x = op(Op::shard, {op(Op::tanh, {op(Op::matmul, {x, op(Op::transpose, {w}, {1, 0})})})}, {1});
    return x;
  };
  expect_to_fit(repeat(3, layers(input("x", {DType::float32, {kRows, kWidth}})), layers),
                {.machines = {0, 0, 0, 0}, .memory_bytes = kWeightsOfAWorker * 3 / 2});
}

TEST_F(Fitting, SavingHopsOnSlowLinksGivesWay) {
  constexpr int64_t kRows = 20'000, kColumns = 200;
  const auto roll = [&](NodeId u, int64_t first) {
    const auto rows = [&](int64_t from, int64_t count) { return op(Op::slice, {u}, {from, 1, count, 0, 1, kColumns}); };
    return op(Op::concatenate, {rows(first, kRows - first), rows(0, first)}, {0});
  };
  const auto step = [&](NodeId u) { return op(Op::sub, {op(Op::add, {roll(u, 1), roll(u, kRows - 1)}), u}); };
  Target target{.machines = std::vector<uint32_t>(8),
                .between_machines = {.latency_us = 2000, .message_us = 10},
                .memory_bytes = 48 << 20};
  std::iota(target.machines.begin(), target.machines.end(), 0);
  expect_to_fit(repeat(1000, input("u", {DType::float64, {kRows, kColumns}}), step), target);
}

TEST_F(Fitting, PipelinesGiveWayFirst) {
  constexpr int64_t kRows = 2000, kColumns = 2000;
  const NodeId weights = input("weights", {DType::float64, {kRows, kColumns}});
  const auto step = [&](NodeId u) {
    const NodeId weighed = op(Op::mul, {u, op(Op::sin, {op(Op::exp, {weights})})});
    const auto rows = [&](int64_t from, int64_t count) {
      return op(Op::slice, {weighed}, {from, 1, count, 0, 1, kColumns});
    };
    return op(Op::add, {weighed, op(Op::concatenate, {rows(1, kRows - 1), rows(0, 1)}, {0})});
  };
  output("y", repeat(1000, input("u", {DType::float64, {kRows, kColumns}}), step));
  const Graph graph = prune(finish());
  // The plan for the least memory works out the sines in each iteration, and not before the loop.
  const auto fits_with_hoisting = [&](double cache_bytes, uint64_t memory_bytes) {
    const Target target{.memory_bytes = memory_bytes, .speeds = {{.shared_cache_bytes = cache_bytes}}};
    const plan::WorkerPlan worker = partition(graph, target).workers[0];
    return worker.memory.total() <= memory_bytes && worker.frames[0].tasks[0].kind == plan::TaskKind::compute;
  };
  uint64_t enough = 1 << 30;
  for (uint64_t less = enough / 2; less > 0; less /= 2) enough -= fits_with_hoisting(1e12, enough - less) ? less : 0;
  EXPECT_TRUE(fits_with_hoisting(1e6, enough));
}

TEST_F(Fitting, ManySmallOperationsDoNotKeepALargeArrayInFewParts) {
  NodeId small = input("small", {DType::float64, {8}});
  for (int i = 0; i < 40'000; ++i) small = op(Op::sin, {small});
  const NodeId field =
      repeat(3, input("x", {DType::float64, {40'000'000}}), [&](NodeId x) { return op(Op::sin, {x}); });
  expect_to_fit(op(Op::add, {op(Op::sum, {field}, {0}), op(Op::sum, {small}, {0})}),
                {.machines = std::vector<uint32_t>(32), .memory_bytes = 56 << 20});
}

TEST_F(Fitting, ALargeGraphIsSplitOverAllTheWorkersThatWereAskedFor) {
  NodeId small = input("small", {DType::float64, {8}});
  for (int i = 0; i < 40'000; ++i) small = op(Op::sin, {small});
  const NodeId field =
      repeat(3, input("x", {DType::float64, {40'000'000}}), [&](NodeId x) { return op(Op::sin, {x}); });
  output("y", op(Op::add, {op(Op::sum, {field}, {0}), op(Op::sum, {small}, {0})}));
  const plan::Plan plan = partition(prune(finish()), {.machines = std::vector<uint32_t>(64)});
  EXPECT_EQ(plan.loops.at(0).participants.size(), 64);
}

}  // namespace
}  // namespace loomsplit::partition
