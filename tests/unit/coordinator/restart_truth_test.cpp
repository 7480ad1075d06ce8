// A checkpoint agrees with the log, and with a failure.
#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

using runtime::CheckpointName;
using ::testing::SizeIs;

CheckpointName inner(int64_t parent, int64_t iteration) { return {kInner, {{kOuter, parent}}, iteration}; }

protocol::LoggedValue loss(int64_t parent, int64_t iteration) {
  return {kLoss, {{kOuter, parent}, {kInner, iteration}}, Bytes(1, '\1')};
}

protocol::OperationFailed fault(protocol::AttemptId id, int64_t parent, int64_t iteration) {
  return {id, {kTake, {{kOuter, parent}, {kInner, iteration}}, "out of range", moment_of(kTake, parent, iteration)}};
}

TEST(FullLog, HasNoGapWhereACheckpointSkipsValuesThatDidNotFit) {
  const PlanPtr plan = fake_plan(1, 0);
  const uint64_t room = 4 * footprint_of({"loss", {{"outer", 0}, {"inner", 0}}, {}, "x"});
  for (const int restarts : {1, 2}) {
    Log log;
    EarlyValues early;
    LogOrder first(plan, log, early, {room});
    for (const int64_t iteration : {0, 1, 2}) first.add(loss(1, iteration));
    ASSERT_TRUE(first.can_keep(inner(1, 3)));
    first.keep(inner(1, 3));
    for (const int64_t iteration : {0, 1, 2}) first.add(loss(0, iteration));
    first.release_before(moment_of(kLoss, 0, 3));
    first.keep(inner(0, 3));
    for (int restart = 1; restart < restarts; ++restart) LogOrder(plan, log, early, {room}).keep(inner(0, 4));
    LogOrder last(plan, log, early, {room});
    last.release_before(plan::end_of_run());
    EXPECT_EQ(log.entries, 4);
    EXPECT_TRUE(log.truncated) << "after " << restarts << " restarts";
  }
}

TEST(FailedRun, KeepsOnlyTheCheckpointsBeforeItsFailure) {
  World world(2);
  const RunId run = world.submit();
  const protocol::AttemptId id = world.order(run).attempt;
  for (const CheckpointName& name : {inner(0, 5), inner(1, 5)}) world.checkpoint(run, name);
  ASSERT_THAT(world.durable_detail(run).checkpoints, SizeIs(2));
  for (FakeWorker& worker : world.workers) worker.spreads = false;
  world.checkpoint(run, inner(2, 5));
  world.say(1, fault(id, 0, 7));
  for (const size_t worker : {0, 1}) world.say(worker, protocol::Logged{id, {}, plan::end_of_run()});
  ASSERT_EQ(world.record(run).state, RunState::failed);
  EXPECT_TRUE(world.view(run).at_rest);
  const RunDetail detail = world.durable_detail(run);
  ASSERT_THAT(detail.checkpoints, SizeIs(1));
  EXPECT_EQ(detail.checkpoints[0].name, inner(0, 5));
  EXPECT_THAT(world.claims, SizeIs(1));
}

TEST(LostIndexInput, EndsARunResumablyWithItsCheckpoints) {
  World world(2);
  const RunId run = world.submit();
  world.checkpoint(run, {kOuter, {}, 4});
  world.compile_error = ErrorKind::not_found;
  world.crash(1);
  ASSERT_EQ(world.record(run).state, RunState::failed);
  world.compile_error.reset();
  world.ask(call::Resume{run});
  EXPECT_EQ(world.order(run).resumes.at(0).name.iteration, 4);
}

TEST(LostInput, IsNoWorkersFault) {
  World world(3);
  const RunId run = world.submit({.devices = 3});
  world.say(1, protocol::AttemptFailed{
                   .attempt = world.order(run).attempt, .kind = protocol::FailureKind::store, .is_lost = true});
  EXPECT_THAT(world.crew(run), ElementsAre(0, 1, 2));
  EXPECT_THAT(world.record(run).failures.at(0).worker, IsEmpty());
}

}  // namespace
}  // namespace loomsplit::coordinator
