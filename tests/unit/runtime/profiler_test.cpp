#include "runtime/profiler.h"

#include <gtest/gtest.h>

namespace loomsplit::runtime {
namespace {

using namespace std::chrono_literals;

/// Frames 1 and 2 have a block each.
plan::WorkerPlan two_loops() {
  return {.frames = {{}, {.id = 1, .tasks = {{.target = 0}}}, {.id = 2, .tasks = {{.target = 1}}}},
          .tapes = std::vector<tape::Tape>(2)};
}

TEST(Profiler, TimesFewRunsOfAShortBlockAndAColdOneStandsOnlyForItself) {
  const plan::WorkerPlan plan = two_loops();
  Profiler profiler(plan);
  int timed = 0;
  for (int run = 0; run < 1'000'000; ++run) {
    if (!profiler.is_due(0)) continue;
    profiler.record(0, run == 0 ? Duration(100ms) : run % 2 == 0 ? 500ns : 1500ns);
    ++timed;
  }
  for (int run = 0; run < 10; ++run) {
    ASSERT_TRUE(profiler.is_due(1));
    profiler.record(1, 100ms);
  }
  EXPECT_LT(timed, 3000);
  const Profile profile = profiler.profile(2.1, 2.1, {});
  EXPECT_NEAR(profile.frames.end()[-2].spent.computing, 1.1, 0.05);
  EXPECT_NEAR(profile.frames.back().spent.computing, 1, 0.05);
}

TEST(Profiler, ALongBlockCountsWhileItRuns) {
  const plan::WorkerPlan plan = two_loops();
  Profiler profiler(plan);
  profiler.note_waiting(1, 2s);
  profiler.add_checkpoint(1, 1s);
  profiler.begin_long_block(plan.frames[2].tasks[0], Instant(3s));
  const Profile profile = profiler.profile(6, 8, Instant(8s));
  ASSERT_EQ(profile.frames.size(), 2);
  EXPECT_DOUBLE_EQ(profile.frames[0].spent.waiting, 2);
  EXPECT_DOUBLE_EQ(profile.frames[0].spent.checkpoints, 1);
  EXPECT_DOUBLE_EQ(profile.frames[1].spent.computing, 5);
}

}  // namespace
}  // namespace loomsplit::runtime
