// Where halos get deeper, and where they don't. That the bits stay is the simulator's concern.
#include <gmock/gmock.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <set>

#include "graph/builder.h"
#include "graph/prune.h"
#include "partition/explain.h"
#include "partition/partition.h"

namespace loomsplit::partition {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Values = GraphBuilder::Values;

constexpr int64_t kWorkers = 8;
constexpr int64_t kRows = 4096 * kWorkers;
constexpr plan::Rank kMiddle = 4;

Target machines(double latency_us, size_t count = kWorkers) {
  Target target{.machines = std::vector<uint32_t>(count), .between_machines{latency_us, latency_us / 50}};
  std::iota(target.machines.begin(), target.machines.end(), 0);
  return target;
}

/// Writes loops over a grid whose rows are divided.
class Grid : public GraphBuilder {
 public:
  explicit Grid(int64_t columns) : start(divided(input("x", {DType::float64, {kRows, columns}}))), columns_(columns) {}

  NodeId divided(NodeId x) { return op(Op::shard, {x}, {0}); }
  NodeId dot(NodeId one, NodeId other) { return op(Op::sum, {op(Op::mul, {one, other})}, {0, 1}); }
  NodeId step(NodeId from, NodeId scale, NodeId along) { return op(Op::add, {from, op(Op::mul, {scale, along})}); }

  NodeId sweep(NodeId x) {
    const NodeId wide = op(Op::pad, {x, scalar(0.0)}, {1, 1, 1, 1});
    const auto from = [&](int64_t corner) { return op(Op::slice, {wide}, {corner, 1, kRows, corner, 1, columns_}); };
    return divided(step(x, scalar(0.25), op(Op::add, {from(0), from(2)})));
  }

  Values counted(Values state, int64_t trips, uint32_t window, const std::function<Values(const Values&)>& body) {
    state.push_back(scalar(int64_t{0}));
    state = begin_loop(state, "loop", window);
    begin_body(op(Op::less, {state.back(), scalar(trips)}));
    Values next = body(state);
    next.push_back(op(Op::add, {state.back(), scalar(int64_t{1})}));
    return end_loop(next);
  }

  NodeId sweep_in_a_loop(NodeId x, int64_t trips, uint32_t window = 32) {
    return counted({x}, trips, window, [&](const Values& state) { return Values{sweep(state[0])}; })[0];
  }

  Graph giving(NodeId x) {
    output("x", x);
    return prune(finish());
  }

  const NodeId start;

 private:
  int64_t columns_;
};

Graph relaxation(int64_t columns, uint32_t window = 32) {
  Grid grid(columns);
  return grid.giving(grid.sweep_in_a_loop(grid.start, 10'000, window));
}

constexpr int64_t kColumns = 128;
constexpr uint64_t kRowBytes = 8 * kColumns;

/// Conjugate gradient in outline, with three sweeps as its preconditioner.
Graph smoothed_descent(bool looped) {
  Grid grid(kColumns);
  return grid.giving(grid.counted({grid.start, grid.start}, 10'000, 32, [&](const Values& state) {
    const NodeId p = state[0], q = grid.sweep(p), r = grid.step(state[1], grid.dot(p, q), q);
    const NodeId z = looped ? grid.sweep_in_a_loop(r, 3) : grid.sweep(grid.sweep(grid.sweep(r)));
    return Values{grid.step(z, grid.dot(r, z), p), r};
  })[0]);
}

uint32_t period_of(const plan::Plan& plan) { return explain(plan).loops[0].halo_period; }

/// How many rows each halo has that reaches the middle worker in every iteration.
std::vector<uint64_t> halos_of(const plan::Plan& plan, size_t frame) {
  std::vector<uint64_t> rows;
  for (const plan::Slot& slot : plan.workers[kMiddle].frames.at(frame).slots) {
    if (slot.sender && slot.scope <= plan::kBodyScope && slot.bytes >= kRowBytes)
      rows.push_back(slot.bytes / kRowBytes);
  }
  return rows;
}

TEST(Halos, ACountedLoopExchangesOnceInAPeriod) {
  const plan::Plan plan = partition(relaxation(kColumns), machines(1000));
  EXPECT_GE(period_of(plan), 8);
  EXPECT_THAT(halos_of(plan, 1), IsEmpty());
  for (const plan::Carried& carried : plan.workers[kMiddle].frames[1].carried) {
    EXPECT_EQ(carried.part.box.size[0], carried.part.mirror ? period_of(plan) : kRows / kWorkers);
  }
}

TEST(Halos, DepthFollowsLatencyAndWork) {
  const uint32_t far = period_of(partition(relaxation(kColumns), machines(1000)));
  EXPECT_LT(period_of(partition(relaxation(kColumns), machines(5))), far);
  EXPECT_LT(period_of(partition(relaxation(16 * kColumns), machines(100))),
            period_of(partition(relaxation(kColumns), machines(100))));
  EXPECT_EQ(period_of(partition(relaxation(8 * kColumns), {.machines = std::vector<uint32_t>(kWorkers)})), 1);
}

TEST(Halos, APeriodFitsHalfAWindow) {
  EXPECT_EQ(period_of(partition(relaxation(kColumns, 8), machines(1000))), 4);
  EXPECT_EQ(period_of(partition(relaxation(kColumns, 1), machines(1000))), 1);
}

TEST(Halos, MirrorsLeaveRoomInMemory) {
  Target target = machines(1000);
  target.memory_bytes = 512 << 10;
  EXPECT_LE(period_of(partition(relaxation(kColumns), target)), 2);
}

TEST(Halos, OneWorkerOnEachSideRefreshesAllOfARingsMirrors) {
  constexpr int64_t kParts = 64;
  Grid grid(kColumns);
  Values parts;
  for (int64_t part = 0; part < kParts; ++part) {
    grid.set_device(part);
    parts.push_back(grid.op(Op::sin, {grid.input(std::to_string(part), {DType::float64, {kColumns}})}));
  }
  grid.set_device(0);
  parts = grid.counted(parts, 10'000, 32, [&](const Values& x) {
    Values next;
    for (int64_t part = 0; part < kParts; ++part) {
      grid.set_device(part);
      next.push_back(grid.op(Op::add_n, {x[(part + kParts - 1) % kParts], x[part], x[(part + 1) % kParts]}));
    }
    grid.set_device(0);
    return next;
  });
  const Graph graph = grid.giving(parts[0]);
  const plan::Plan plan = partition(graph, machines(1000, kParts));
  EXPECT_GE(period_of(plan), 8);
  std::set<plan::Rank> senders;
  for (const plan::Slot& slot : plan.workers[kMiddle].frames.at(1).slots) {
    EXPECT_FALSE(slot.sender && !slot.sends.empty());
    if (slot.sender) senders.insert(*slot.sender);
  }
  EXPECT_LE(senders.size(), 3);

  // On one machine a hop is short, and a refresh would only take away the packets that control rides on.
  const Target local{
      .machines = std::vector<uint32_t>(kParts), .within_machine = kLoopbackTcp, .speeds = {{.cores = 32}}};
  EXPECT_EQ(period_of(partition(graph, local)), 1);
}

TEST(Halos, ALongUpdateIsRepeatedOnceForAllOfAWorkersMirrors) {
  constexpr int64_t kParts = 64, kRounds = 300;
  Grid grid(kColumns);
  const Values first(kParts, grid.input("part", {DType::float64, {16}}));
  const Values last = grid.counted(first, 10'000, 32, [&](const Values& x) {
    Values next;
    for (int64_t part = 0; part < kParts; ++part) {
      grid.set_device(part);
      NodeId y = grid.op(Op::add, {x[(part + kParts - 1) % kParts], x[(part + 1) % kParts]});
      for (int64_t round = 0; round < kRounds; ++round) y = grid.op(Op::mul, {y, x[part]});
      next.push_back(y);
    }
    grid.set_device(0);
    return next;
  });
  const Explanation plan = explain(partition(grid.giving(last[0]), machines(1000, kParts)));
  EXPECT_GE(plan.loops[0].halo_period, 8);
  EXPECT_LT(plan.operations, 3 * kParts * kRounds);
}

TEST(Halos, ALargeGridsRimsLeaveBeforeItsInteriorIsSwept) {
  const plan::Plan plan = partition(relaxation(2048, /*window=*/2), machines(1000));
  const plan::Frame& loop = plan.workers[kMiddle].frames.at(1);
  const auto longest = std::ranges::max_element(loop.tasks, {}, &plan::Task::nanoseconds);
  const auto is_sent = [&](plan::SlotId slot) { return !loop.slots[slot].sends.empty(); };
  size_t rims = 0;
  for (const plan::Task& task : loop.tasks) {
    if (std::ranges::none_of(task.outputs, is_sent)) continue;
    ASSERT_EQ(task.kind, plan::TaskKind::carry);
    for (const plan::Operand rim : task.inputs) {
      const auto makes_it = [&](const plan::Task& some) { return std::ranges::count(some.outputs, rim.index) > 0; };
      rims += std::ranges::find_if(loop.tasks, makes_it) < longest ? 1 : 0;
    }
  }
  EXPECT_EQ(rims, 2);
}

TEST(Halos, SweepsAndAProductShareOneExchange) {
  EXPECT_THAT(halos_of(partition(smoothed_descent(false), machines(1000)), 1), ElementsAre(4, 4));
}

TEST(Halos, TheyShareItAmongMachinesOfSeveralWorkersToo) {
  Target target = machines(1000, 4 * kWorkers);
  for (uint32_t& machine : target.machines) machine /= 4;
  EXPECT_THAT(halos_of(partition(smoothed_descent(false), target), 1), ::testing::Contains(4));
}

TEST(Halos, SoDoSweepsInAnInnerLoop) {
  const plan::Plan plan = partition(smoothed_descent(true), machines(1000));
  EXPECT_THAT(halos_of(plan, 1), ElementsAre(4, 4));
  EXPECT_THAT(halos_of(plan, 2), IsEmpty());
}

}  // namespace
}  // namespace loomsplit::partition
