// What re-rolling achieves. That it keeps the bits is the concern of `simulate --rows`.
#include <gmock/gmock.h>

#include <functional>

#include "graph/builder.h"
#include "graph/prune.h"
#include "partition/partition.h"

namespace loomsplit::partition {
namespace {

using Values = GraphBuilder::Values;

constexpr int kDevices = 4;
constexpr int64_t kWidth = 32;

/// A loop that carries two fields, each row of each an array of its own.
class Rows : public GraphBuilder {
 public:
  using Step = std::function<std::array<Values, 2>(Rows&, const Values&, const Values&)>;

  /// Neighbouring rows lie `stride` apart in the state.
  Rows(int per_device, const Step& step, int64_t width = kWidth, int stride = 1)
      : count(kDevices * per_device), per_device_(per_device), stride_(stride) {
    const NodeId grid = input("grid", {DType::float64, {count * width}});
    const Values start = map([&](int i) { return op(Op::slice, {grid}, {i * width, 1, width}); });
    const Values state = begin_loop(joined({start, start}, scalar(int64_t{0})));
    set_device(0);
    begin_body(op(Op::less, {state.back(), scalar(int64_t{10})}));
    const auto next = step(*this, field_of(state, 0), field_of(state, 1));
    set_device(0);
    const Values results = end_loop(joined(next, op(Op::add, {state.back(), scalar(int64_t{1})})));
    Operands rows;
    for (int row = 0; row < 2 * count; ++row) rows.push_back(op(Op::reshape, {results[place(row)]}, {1, width}));
    output("fields", op(Op::concatenate, rows, {0}));
  }

  Values map(const std::function<NodeId(int)>& make) {
    Values values;
    for (int row = 0; row < count; ++row) {
      set_device(row / per_device_);
      values.push_back(make(row));
    }
    return values;
  }

  NodeId dot(const Values& a, const Values& b) {
    const Values terms = map([&](int i) { return op(Op::sum, {op(Op::mul, {a[i], b[i]})}, {0}); });
    set_device(0);
    return op(Op::add_n, {terms.begin(), terms.end()});
  }

  Values step_along(const Values& from, NodeId scale, const Values& direction) {
    return map([&](int i) { return op(Op::add, {from[i], op(Op::mul, {scale, direction[i]})}); });
  }

  plan::Plan plan(size_t workers) {
    return partition(prune(finish()), {.machines = std::vector<uint32_t>(workers), .most_gathered_bytes = 0});
  }

  const int count;

 private:
  int place(int row) const { return row * stride_ % (2 * count); }

  Values joined(const std::array<Values, 2>& fields, NodeId counter) const {
    Values state(2 * count + 1, counter);
    for (int row = 0; row < 2 * count; ++row) state[place(row)] = fields[row / count][row % count];
    return state;
  }

  Values field_of(const Values& state, int field) const {
    Values rows;
    for (int row = 0; row < count; ++row) rows.push_back(state[place(field * count + row)]);
    return rows;
  }

  int per_device_, stride_;
};

/// Slots, tasks, steps, and ranges that are loaded or stored.
size_t size_of(const plan::Plan& plan) {
  size_t size = 0;
  for (const plan::WorkerPlan& worker : plan.workers) {
    size += worker.inputs.size() + worker.outputs.size();
    for (const plan::Frame& frame : worker.frames) size += frame.slots.size() + frame.tasks.size();
    for (const tape::Tape& tape : worker.tapes) size += tape.statements.size();
  }
  return size;
}

std::array<Values, 2> descend(Rows& b, const Values& x, const Values& p) {
  const Values q = b.map([&](int i) {
    NodeId sum = b.op(Op::mul, {p[i], b.scalar(2.5)});
    for (const int j : {i - 1, i + 1}) {
      if (j >= 0 && j < b.count) sum = b.op(Op::sub, {sum, p[j]});
    }
    return sum;
  });
  const NodeId scale = b.dot(p, q);
  return {b.step_along(x, scale, p), b.step_along(p, scale, q)};
}

TEST(Reroll, APlanDoesNotGrowWithTheRows) {
  for (const size_t workers : {1, 2, kDevices})
    EXPECT_EQ(size_of(Rows(1100, descend).plan(workers)), size_of(Rows(2200, descend).plan(workers))) << workers;
}

TEST(Reroll, EachWorkerStoresItsOwnRowsOfAStackedOutput) {
  const plan::Plan plan = Rows(16, descend).plan(kDevices);
  for (const plan::WorkerPlan& worker : plan.workers) {
    uint64_t bytes = 0;
    for (const plan::ArrayRange& range : worker.outputs) bytes += range.bytes;
    EXPECT_EQ(bytes, 2 * 16 * kWidth * sizeof(double));
  }
}

TEST(Reroll, LargeStacksAreCutAlikeInEveryField) {
  const plan::Plan plan = Rows(16, descend, 16384).plan(kDevices);
  for (const plan::WorkerPlan& worker : plan.workers) {
    std::vector<uint32_t> stacks;
    for (const plan::Carried& carried : worker.frames[1].carried) {
      if (carried.part.rows > 1) stacks.push_back(carried.part.rows);
    }
    ASSERT_THAT(stacks, ::testing::ElementsAre(::testing::Ge(14), ::testing::Ge(14)));
    EXPECT_EQ(stacks[0], stacks[1]);
  }
}

TEST(Reroll, FieldsThatLookAlikeAreStackedApart) {
  const auto step = [](Rows& b, const Values& x, const Values& r) -> std::array<Values, 2> {
    const NodeId scale = b.dot(r, r);
    return {b.step_along(x, scale, r), b.step_along(r, scale, r)};
  };
  const plan::Plan plan = Rows(16, step).plan(kDevices);
  std::vector<std::pair<uint32_t, uint32_t>> ends;
  for (const plan::Carried& carried : plan.workers[1].frames[1].carried) {
    ASSERT_EQ(carried.part.rows, 16);
    ends.emplace_back(carried.part.position, carried.part.row(15).position);
  }
  EXPECT_THAT(ends, ::testing::ElementsAre(std::pair(16, 31), std::pair(80, 95)));
}

TEST(Reroll, TheStateMayListItsRowsInAnyOrder) {
  EXPECT_EQ(size_of(Rows(16, descend, kWidth, 37).plan(kDevices)), size_of(Rows(16, descend).plan(kDevices)));
}

TEST(Reroll, WhatLeavesEarlyIsNotBatchedWithItsReaders) {
  GraphBuilder b;
  Operands early, late;
  b.set_device(0);
  const NodeId rows = b.input("rows", {DType::float64, {16}});
  for (const int64_t start : {0, 8}) early.push_back(b.op(Op::sin, {b.op(Op::slice, {rows}, {start, 1, 8})}));
  for (const NodeId row : early) late.push_back(b.op(Op::sin, {row}));
  const NodeId heavy = b.op(Op::sum, {b.op(Op::exp, {b.input("large", {DType::float64, {1 << 20}})})}, {0});
  const NodeId bulk = b.op(Op::mul, {b.op(Op::concatenate, late, {0}), heavy});
  b.set_device(1);
  for (NodeId& row : early) row = b.op(Op::cos, {row});
  b.output("y", b.op(Op::add, {b.op(Op::concatenate, early, {0}), bulk}));
  EXPECT_NO_THROW(partition(prune(b.finish()), {.machines = {0, 0}}));
}

TEST(Reroll, RowsThatAreReadInNoOrderStaySingle) {
  const auto step = [](Rows& b, const Values& x, const Values& y) -> std::array<Values, 2> {
    const auto mix = [&](const Values& a) {
      return b.map([&](int i) { return b.op(Op::add, {a[i], a[(7 * i + 3) % b.count]}); });
    };
    return {mix(x), mix(y)};
  };
  const plan::Plan plan = Rows(16, step).plan(1);
  for (const plan::Carried& carried : plan.workers[0].frames[1].carried) EXPECT_EQ(carried.part.rows, 1);
}

TEST(Reroll, ABatchMovesNothingThatCanFail) {
  const auto step = [&](Rows& b, const Values& x, const Values& y) -> std::array<Values, 2> {
    const NodeId scale = b.dot(x, x);
    const auto look_up = [&](NodeId row) {
      return b.op(Op::take, {row, b.op(Op::cast, {row}, {static_cast<int64_t>(DType::int64)})}, {0});
    };
    // The last row of a batch reads a lookup that comes after a check.
    const Values next = b.map([&](int i) {
      if (i == 15) b.check(b.op(Op::less, {y[0], y[1]}), "first");
      return b.op(Op::mul, {i == 15 ? look_up(x[i]) : x[i], scale});
    });
    return {next, y};
  };
  const plan::Plan plan = Rows(16, step).plan(kDevices);
  std::vector<Op> failing;
  for (const NodeId id : plan.graph.regions[plan.graph.loops[0].body].nodes) {
    if (can_fail(plan.graph[id].op, plan.graph[id].type.dtype)) failing.push_back(plan.graph[id].op);
  }
  EXPECT_THAT(failing, ::testing::ElementsAre(Op::check, Op::take));
}

}  // namespace
}  // namespace loomsplit::partition
