#include <gtest/gtest.h>

#include <deque>
#include <future>
#include <thread>

#include "graph/map_form.h"
#include "kernels/kernel.h"
#include "tape/listing.h"
#include "tape/program.h"
#include "tape/stopwatch.h"
#include "unit/tape/random_block.h"

namespace {

thread_local int64_t allocations = 0;

}  // namespace

// A sanitizer's heap is left in place.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
[[gnu::noinline]] void* operator new(size_t bytes) {
  ++allocations;
  void* memory = std::malloc(bytes);
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t /*bytes*/) noexcept { std::free(memory); }
#endif

namespace loomsplit::tape {
namespace {

using kernels::Cutoff;

/// Has no point at which it could notice anything.
void spin(std::atomic<bool>& begun) {
  for (;;) begun = true;
}

TEST(Cutoff, StopsWorkAtAnyInstructionOnceItIsUnwanted) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "this sanitizer holds signals back";
#endif
  Cutoff cutoff;
  std::atomic<bool> first = false, second = false, go_on = false, third = false;
  auto done = std::async(std::launch::async, [&] {
    const Cutoff::Watch watch(cutoff);
    EXPECT_FALSE(watch.run(7, [&] { spin(first); }));
    EXPECT_FALSE(watch.run(8, [] { FAIL(); }));
    EXPECT_TRUE(watch.run(2, [&] {
      while (!go_on) second = true;
    }));
    EXPECT_FALSE(watch.run(Cutoff::kAlwaysWanted, [&] { spin(third); }));
  });
  while (!first) std::this_thread::yield();
  cutoff.set_limit(7);
  while (!second) std::this_thread::yield();
  cutoff.set_limit(3);
  go_on = true;
  while (!third) std::this_thread::yield();
  cutoff.abandon();
}

TEST(Cutoff, LetsNoAbandonedProgramReturnWhateverItDidLast) {
  const Tape tape;
  const Program program(tape, {});
  Cutoff cutoff;
  program.run(nullptr, nullptr, cutoff);
  cutoff.abandon();
  EXPECT_THROW(program.run(nullptr, nullptr, cutoff), Error);
}

NodeId map_over(GraphBuilder& builder, NodeId rows, const Graph& body) {
  return builder.op(Op::map, {rows}, MapForm::attrs_for(body, 1, builder.type_of(rows).shape[0]));
}

/// Counts down to 0, and runs `inner`'s map in each step. It fails at -3, and stands for a row that would never end.
Graph count_down(const std::optional<Graph>& inner = {}) {
  GraphBuilder builder;
  const NodeId zero = builder.scalar(int64_t{0});
  const NodeId left = builder.begin_loop({builder.input("x", {DType::int64, {}})})[0];
  builder.begin_body(builder.op(Op::not_equal, {left, zero}));
  builder.check(builder.op(Op::less, {builder.scalar(int64_t{-3}), left}), "it would never end");
  NodeId next = builder.op(Op::sub, {left, builder.scalar(int64_t{1})});
  if (inner) {
    const NodeId one_row = builder.op(Op::reshape, {builder.op(Op::abs, {left})}, {1});
    next = builder.op(Op::add, {next, builder.op(Op::reshape, {map_over(builder, one_row, *inner)})});
  }
  builder.output("y", builder.end_loop({next})[0]);
  return builder.finish();
}

bool makes_progress(const Graph& body, std::array<int64_t, 2> rows) {
  GraphBuilder builder;
  const NodeId map = map_over(builder, builder.input("x", {DType::int64, {2}}), body);
  const kernels::Signature signature = kernels::signature_of(builder.graph(), map);
  const auto kernel = kernels::make_kernel(signature);
  testing::GuardedBuffer workspace(testing::garbage(kernels::workspace_bytes(signature), 64));
  std::array<int64_t, 2> result{};
  const void* const operand = rows.data();
  Cutoff cutoff;
  const auto work = [&] { kernel->run(result.data(), &operand, workspace.data()); };
  EXPECT_THROW(Cutoff::Watch(cutoff).run(Cutoff::kAlwaysWanted, work), Error);
  return cutoff.take_progress();
}

TEST(Cutoff, HearsOfRowsThatEndButNotOfWhatAnEndlessRowRepeats) {
  for (const Graph& body : {count_down(), count_down(count_down())}) {
    EXPECT_TRUE(makes_progress(body, {1, -1}));
    EXPECT_FALSE(makes_progress(body, {-1, -1}));
  }
}

int64_t allocations_of_a_run(const Graph& graph, const Block& block, const Tape& tape, testing::Random& random,
                             const Engine& engine = {}) {
  std::deque<testing::GuardedBuffer> memory;
  std::vector<char*> buffers;
  for (const NodeId id : block.inputs) buffers.push_back(memory.emplace_back(random.array(graph[id].type)).data());
  for (const NodeId id : block.outputs) {
    buffers.push_back(memory.emplace_back(testing::garbage(graph[id].type.bytes())).data());
  }
  char* scratch = memory.emplace_back(testing::garbage(tape.scratch_bytes, 64)).data();
  const Program program(tape, engine);
  Cutoff cutoff;
  const int64_t before = allocations;
  program.run(buffers.data(), scratch, cutoff);
  return allocations - before;
}

TEST(Cutoff, CanStopAnyProgramSinceNoneAllocates) {
  for (int seed = 0; seed < 400; ++seed) {
    testing::Random random(seed);
    const auto [graph, block] = testing::RandomBlock(random).finish();
    ASSERT_EQ(allocations_of_a_run(graph, block, lower(graph, block), random, {.generates_code = seed % 2 == 0}), 0)
        << "seed " << seed;
  }
}

TEST(Cutoff, NoLapBeginsInAMapSinceLapsAllocate) {
  GraphBuilder body, builder;
  body.output("y", body.op(Op::sin, {body.op(Op::neg, {body.input("x", {DType::float64, {1000}})})}));
  const NodeId rows = builder.input("x", {DType::float64, {50, 1000}}), map = map_over(builder, rows, body.finish());
  const Block block{{map}, {rows}, {map}, {false}};
  const Graph& graph = builder.graph();
  Stopwatch stopwatch(1);
  const Stopwatch::Use use(&stopwatch, 0);
  testing::Random random(0);
  allocations_of_a_run(graph, block, lower(graph, block, {.large_bytes = INT64_MAX}), random);
  const Stopwatch::Reading reading = stopwatch.take();
  EXPECT_EQ(reading.laps, 2);
  EXPECT_TRUE(reading.times.contains(map));
}

TEST(Pipelines, NeedNoMemoryBeyondTheirScratch) {
  GraphBuilder builder;
  Block block{.inputs = {builder.input("x", {DType::float64, {40, 600}})}, .disposable = {false}};
  const auto op = [&](Op op, Operands operands, Attrs attrs = {}) {
    return block.ops.emplace_back(builder.op(op, std::move(operands), std::move(attrs)));
  };
  const NodeId sines = op(Op::sin, {block.inputs[0]});
  const auto rows_from = [&](int64_t first) { return op(Op::slice, {sines}, {first, 1, 38, 0, 1, 600}); };
  block.outputs = {op(Op::add, {rows_from(0), rows_from(2)})};
  const Graph& graph = builder.graph();
  const Tape tape = lower_in_pipelines(Listing(graph, block), {.far_bytes = 1}).value();
  testing::Random random(0);
  EXPECT_EQ(allocations_of_a_run(graph, block, tape, random), 0);
}

}  // namespace
}  // namespace loomsplit::tape
