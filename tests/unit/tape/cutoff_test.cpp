#include <gtest/gtest.h>

#include <deque>
#include <future>
#include <thread>

#include "tape/program.h"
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

TEST(Cutoff, CanStopAnyProgramSinceNoneAllocates) {
  for (int seed = 0; seed < 400; ++seed) {
    testing::Random random(seed);
    const auto [graph, block] = testing::RandomBlock(random).finish();
    const Tape tape = lower(graph, block);
    std::deque<testing::GuardedBuffer> memory;
    std::vector<char*> buffers;
    for (const NodeId id : block.inputs) buffers.push_back(memory.emplace_back(random.array(graph[id].type)).data());
    for (const NodeId id : block.outputs) {
      buffers.push_back(memory.emplace_back(testing::garbage(graph[id].type.bytes())).data());
    }
    char* scratch = memory.emplace_back(testing::garbage(tape.scratch_bytes, 64)).data();
    const Program program(tape, {.generates_code = seed % 2 == 0});
    Cutoff cutoff;
    const int64_t before = allocations;
    program.run(buffers.data(), scratch, cutoff);
    ASSERT_EQ(allocations, before) << "seed " << seed;
  }
}

}  // namespace
}  // namespace loomsplit::tape
