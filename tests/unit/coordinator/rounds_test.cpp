// The compiler's own loops of rounds differ from plan to plan, and take no checkpoints.
#include "coordinator/service/json.h"
#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

using ::testing::SizeIs;

TEST(Rounds, ARunFinishesOnAPlanThatHasNone) {
  World world(3, {}, /*per_machine=*/1);
  const RunId run = world.submit({.devices = 3, .bytes = 1800 << 20, .rounds_from = 3});
  const protocol::CopyId copy{world.order(run).attempt, {kOuter, {}, 2}, 0};
  world.say(0, protocol::CopyHeld{copy, 1, protocol::CopyHeld::State::taken});
  world.say(0, protocol::CheckpointPart{.attempt = copy.attempt,
                                        .name = copy.name,
                                        .pieces = {{.box = {{0}, {1}}}},
                                        .inner = {{kInner, 2, 20, 10}, {kRounds, 2, 8, 4}}});
  for (const size_t rank : {1, 2}) world.take_part(run, rank, copy.name);
  world.crash(2);
  world.pass(3s);
  ASSERT_THAT(world.crew(run), SizeIs(2));
  world.finish(run);
  RunView view = world.view(run);
  ASSERT_EQ(view.record.state, RunState::succeeded);
  view.report = world.durable_detail(run).report;
  EXPECT_EQ(view.report->loops->at(kInner).leader.iterations, 20 + 50);
  EXPECT_THAT(report_json(view), HasSubstr("inner"));
}

TEST(Rounds, AreNoIterationsToAStoppingWorker) {
  World world(2, {}, /*per_machine=*/1);
  const RunId run = world.submit({.rounds_from = 1});
  const protocol::AttemptId attempt = world.order(run).attempt;
  for (uint64_t second = 1; second < 40; ++second) {
    world.workers[0].pulses[attempt] = {attempt, true, {.loops = {{kRounds, 0, 100 * second}}, .tasks = second}};
    if (second > 15) world.say(1, protocol::MayILeave{});
    world.pass(1s);
  }
  EXPECT_TRUE(world.workers[1].is_needed);
}

}  // namespace
}  // namespace loomsplit::coordinator
