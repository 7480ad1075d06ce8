// How often an iteration goes over its large arrays.
#include <gmock/gmock.h>

#include "graph/builder.h"
#include "graph/prune.h"
#include "partition/partition.h"

namespace loomsplit::partition {
namespace {

constexpr size_t kWorkers = 16;

/// Conjugate gradient on whole arrays, for a stencil down the columns. An `abs` keeps its sums from being forecast.
Graph conjugate_gradient(int64_t rows, int64_t columns, bool has_diagonal, bool has_abs) {
  GraphBuilder b;
  const auto dot = [&](NodeId one, NodeId other) { return b.op(Op::sum, {b.op(Op::mul, {one, other})}, {0, 1}); };
  const auto along = [&](NodeId from, NodeId scale, NodeId direction) {
    return b.op(Op::add, {from, b.op(Op::mul, {scale, direction})});
  };
  const NodeId start = b.op(Op::shard, {b.input("b", {DType::float64, {rows, columns}})}, {0});
  const NodeId diagonal = b.op(Op::mul, {start, start});
  const GraphBuilder::Values state = b.begin_loop({start, start, start, dot(start, start)});
  const NodeId x = state[0], r = state[1], p = state[2], square = state[3];
  b.begin_body(b.op(Op::greater, {square, b.scalar(1e-9)}));
  const NodeId tall = b.op(Op::pad, {p, b.scalar(0.0)}, {1, 1, 0, 0});
  const auto shifted = [&](int64_t by) { return b.op(Op::slice, {tall}, {by, 1, rows, 0, 1, columns}); };
  const NodeId centre = has_diagonal ? b.op(Op::mul, {diagonal, p}) : b.op(Op::add, {p, p});
  const NodeId q = b.op(Op::sub, {centre, b.op(Op::add, {shifted(0), shifted(2)})});
  const NodeId alpha = b.op(Op::div, {square, dot(p, q)});
  const NodeId new_x = along(x, alpha, p), new_r = along(r, b.op(Op::neg, {alpha}), q);
  const NodeId size = has_abs ? b.op(Op::abs, {new_r}) : new_r, new_square = dot(size, size);
  b.output("x", b.end_loop({new_x, new_r, along(new_r, b.op(Op::div, {new_square, square}), p), new_square})[0]);
  return prune(b.finish());
}

struct Pass {
  size_t loads = 0, stores = 0;
  bool backwards = false;

  bool operator==(const Pass&) const = default;
  friend void PrintTo(const Pass& pass, std::ostream* out) {
    *out << pass.loads << " loads, " << pass.stores << " stores, backwards " << pass.backwards;
  }
};

/// For each block of a worker in the middle, the large arrays that it takes and gives.
std::vector<Pass> passes_of(int64_t rows, int64_t columns, bool has_diagonal = false, bool has_abs = true) {
  const plan::Plan plan = partition(conjugate_gradient(rows, columns, has_diagonal, has_abs),
                                    {.machines = std::vector<uint32_t>(kWorkers)});
  const plan::WorkerPlan& worker = plan.workers[kWorkers / 2 + 1];
  const plan::Frame& frame = worker.frames.at(1);
  const auto is_large = [&](plan::SlotId slot) { return frame.slots[slot].bytes * kWorkers == rows * columns * 8UL; };
  std::vector<Pass> passes;
  for (const plan::Task& task : frame.tasks) {
    // A quick block only cuts out a halo.
    if (task.kind != plan::TaskKind::compute || task.nanoseconds < rows * columns / kWorkers / 10) continue;
    // Of a forecast's branches, only the second has work in its true arm, and that is the usual way.
    if (!frame.branches.empty() && task.scope != frame.branches[1].arms[1]) continue;
    Pass pass{.backwards = worker.tapes[task.target].runs_backwards};
    for (const plan::Operand input : task.inputs) pass.loads += !input.captured && is_large(input.index);
    pass.stores = std::ranges::count_if(task.outputs, is_large);
    if (pass.loads > 0) passes.push_back(pass);
  }
  return passes;
}

TEST(MemoryPasses, OutOfCacheAnIterationTakesThreeAndStoresNoProduct) {
  // The short rows get mirrors, and the long ones don't.
  for (const int64_t columns : {512, 4096})
    EXPECT_THAT(passes_of((1 << 24) / columns, columns),
                ::testing::ElementsAre(Pass{1, 0, false}, Pass{2, 1, true}, Pass{3, 2, false}));
}

TEST(MemoryPasses, WithAForecastAnIterationTakesOne) {
  for (const int64_t columns : {512, 4096}) {
    const std::vector<Pass> passes = passes_of((1 << 24) / columns, columns, /*has_diagonal=*/true, /*has_abs=*/false);
    ASSERT_EQ(passes.size(), 1);
    EXPECT_EQ(passes[0].loads, 3);
    EXPECT_EQ(passes[0].stores, 3);
  }
}

TEST(MemoryPasses, AProductOfTwoArraysIsStoredOnlyIfItsStoresBypassTheCaches) {
  EXPECT_EQ(passes_of(4096, 4096, /*has_diagonal=*/true).at(0).stores, 1);
  EXPECT_EQ(passes_of(2048, 4096, /*has_diagonal=*/true).at(0).stores, 0);
}

TEST(MemoryPasses, InCacheTheUpdateOfXFillsTheWaitForASum) {
  EXPECT_THAT(passes_of(512, 256), ::testing::ElementsAre(Pass{1, 1}, Pass{2, 1}, Pass{2, 1}, Pass{2, 1}));
}

}  // namespace
}  // namespace loomsplit::partition
