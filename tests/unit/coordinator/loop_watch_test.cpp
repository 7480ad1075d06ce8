#include "coordinator/scheduler/runs/loop_watch.h"

#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

TEST(LoopWatch, ALongIterationOfManyTasksStandsOnlyBesideALoopThatMoves) {
  const auto plan = fake_plan(1, 0);
  plan->layout.loops[kInner].parent = plan::kRootFrame;
  for (const bool other_moves : {false, true}) {
    LoopWatch watch;
    for (uint64_t pulse = 1; pulse < 20; ++pulse) {
      const Duration age = std::chrono::seconds(pulse);
      watch.update(*plan, {.loops = {{kOuter, 0, other_moves ? pulse : 0}, {kInner, 0, 1}}}, age, age);
      watch.note_pulse(/*is_working=*/true, pulse, age);
    }
    EXPECT_EQ(watch.loops()[kInner].stands(), other_moves);
  }
}

TEST(LoopWatch, ALoopBesideOneThatMovesStandsOnlyOnceItHasNoTasks) {
  const auto plan = fake_plan(1, 0);
  plan->layout.loops[kInner].parent = plan::kRootFrame;
  constexpr uint64_t kLastTask = 60;
  LoopWatch watch;
  for (uint64_t pulse = 1; pulse < kLastTask + 10; ++pulse) {
    const Duration age = std::chrono::seconds(pulse);
    const runtime::Stats stats{.loops = {{kOuter, 0, pulse}, {kInner, 0, 1}},
                               .tasks = pulse,
                               .latest_tasks = {pulse, std::min(pulse, kLastTask)}};
    watch.update(*plan, stats, age, age);
    watch.note_pulse(/*is_working=*/true, pulse, age);
    EXPECT_EQ(watch.loops()[kInner].stands(), pulse > kLastTask + 5);
  }
}

}  // namespace
}  // namespace loomsplit::coordinator
