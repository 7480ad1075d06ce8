#include "coordinator/scheduler/loop_watch.h"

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

}  // namespace
}  // namespace loomsplit::coordinator
