// Little work is redone, and the accounts of states, time and iterations are true.
#include "protocol/replay_buffer.h"
#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

using runtime::CheckpointName;
using ::testing::DoubleNear;
using ::testing::SizeIs;

CheckpointName outer(int64_t iteration) { return {kOuter, {}, iteration}; }
CheckpointName inner(int64_t parent, int64_t iteration) { return {kInner, {{kOuter, parent}}, iteration}; }

protocol::LoggedValue loss(int64_t parent, int64_t iteration) {
  return {kLoss, {{kOuter, parent}, {kInner, iteration}}, Bytes(1, '\1')};
}

const uint64_t kEntryBytes = footprint_of({"loss", {{"outer", 0}, {"inner", 0}}, {}, "x"});

void change_scheduler(World& world, bool workers_go_on, Duration gap = {}, Duration then = kForClaims) {
  std::vector<FakeWorker> before = world.workers;
  world.replace_scheduler();
  world.pass(gap);
  for (size_t index = 0; index < before.size(); ++index) {
    FakeWorker& worker = world.workers[index];
    worker.hello.claims.clear();
    if (!workers_go_on) before[index].attempts.clear();
    for (const auto& [run, order] : before[index].attempts)
      worker.hello.claims.push_back(protocol::ReplayBuffer(order).claim());
    world.join(index);
    if (workers_go_on) worker.attempts = before[index].attempts;
  }
  world.pass(then);
}

/// Of a run on one worker.
void take(World& world, RunId run, protocol::CheckpointPart part) {
  const protocol::CopyId copy{part.attempt = world.order(run).attempt, part.name};
  part.pieces = {{.box = {{0}, {1}}}};
  world.workers[0].copies.insert(copy);
  world.say(0, protocol::CopyHeld{copy, world.copy_bytes, protocol::CopyHeld::State::taken});
  world.say(0, std::move(part));
}

TEST(State, IsInDoubtUntilNothingBeforeItCanFail) {
  World world(2);
  const RunId run = world.submit();
  const auto doubts = [&] {
    std::vector<bool> all;
    for (const Checkpoint& kept : world.durable_detail(run).checkpoints) all.push_back(kept.provenance.is_in_doubt);
    return all;
  };
  world.checkpoint(run, outer(1));
  world.checkpoint(run, inner(2, 5));
  EXPECT_THAT(doubts(), ElementsAre(false, true));
  world.say(0, protocol::Logged{world.order(run).attempt, {}, plan::end_of_run()});
  world.say(1, protocol::Logged{world.order(run).attempt, {}, moment_of(kTake, 1, 9)});
  world.ask(call::Cancel{run});
  world.pass(1s);
  EXPECT_THAT(doubts(), ElementsAre(false, true));

  world.ask(call::Resume{run});
  EXPECT_THAT(world.order(run).resumes, SizeIs(2));
  for (const size_t worker : {0, 1})
    world.say(worker, protocol::Logged{world.order(run).attempt, {}, moment_of(kLoss, 2, 5)});
  EXPECT_THAT(doubts(), ElementsAre(false, false));
}

TEST(State, IsClearedByTheFrontierThatConfirmsALaterFailure) {
  World world(1);
  const RunId run = world.submit();
  const protocol::AttemptId id = world.order(run).attempt;
  world.checkpoint(run, inner(2, 5));
  ASSERT_TRUE(world.durable_detail(run).checkpoints.at(0).provenance.is_in_doubt);
  world.say(0, protocol::OperationFailed{id, {kTake, {{kOuter, 2}, {kInner, 7}}, "no", moment_of(kTake, 2, 7)}});
  world.say(0, protocol::Logged{id, {}, plan::end_of_run()});
  ASSERT_EQ(world.record(run).state, RunState::failed);
  EXPECT_FALSE(world.durable_detail(run).checkpoints.at(0).provenance.is_in_doubt);
}

TEST(LaterLoop, TakesCheckpointsHoweverManyOfItsValuesWait) {
  constexpr int64_t kEach = 20'000, kRoom = 3 * kEach + 7;
  World world(1, {.max_logged_bytes = kRoom * kEntryBytes});
  const RunId run = world.submit();
  for (int64_t end = kEach; end <= 5 * kEach; end += kEach) {
    protocol::Logged logged{world.order(run).attempt, {}, moment_of(kLoss, 0, 0)};
    for (int64_t iteration = end - kEach; iteration < end; ++iteration) logged.values.push_back(loss(1, iteration));
    world.say(0, std::move(logged));
    world.checkpoint(run, inner(1, end));
    ASSERT_EQ(world.durable_detail(run).checkpoints.back().name, inner(1, end));
    EXPECT_LT(world.records.at(run).detail.bytes, 10'000) << "each value is written once";
  }
  change_scheduler(world, /*workers_go_on=*/false);
  world.finish(run);
  const RunDetail detail = world.durable_detail(run);
  EXPECT_EQ(detail.log.entries, kRoom);
  EXPECT_TRUE(detail.log.truncated);
  EXPECT_THAT(detail.early_values.segments, IsEmpty());
}

TEST(LaterLoop, IsAtRiskThoughAnotherTakesCheckpoints) {
  const auto plan = std::make_shared<CompiledPlan>(*fake_plan(1, 0));
  plan->layout.loops[1].parent = plan::kRootFrame;
  RunDetail detail{.checkpoints = {{{0, {}, 90}}, {{1, {}, 10}}}};
  detail.exposure.spans = {{{0, {}, 90}, {1s, 29s}}, {{1, {}, 10}, {1s, 5s}}};
  EXPECT_EQ(work_at_risk(detail, 30s, {}, {plan.get(), {{0, 2s}}}).any, 2);
  EXPECT_EQ(work_at_risk(detail, 30s, {}, {plan.get(), {{0, 2s}, {1, 2s}}}).any, 26);
  plan->layout.loops[1].parent = plan::frame_of(0);
  EXPECT_EQ(work_at_risk(detail, 30s, {}, {plan.get(), {{0, 2s}, {1, 2s}}}).any, 2) << "it skips a loop inside it";
}

TEST(LaterLoop, IsNotUnderWayOnceItOrAnEarlierOneHasFailed) {
  class Deaf : public World {
    using World::World;
    void send(ChannelId /*channel*/, protocol::ToWorker /*message*/) override {}
  };
  // Loop 0 comes first. Loops 1 and 2 follow in a group, and loop 3 comes last. Node n fails in loop n.
  constexpr LoopId kGroup = 4;
  Graph graph;
  graph.nodes.resize(2 * kGroup + 1);
  graph.regions = {{.nodes = {4, 8, 7}}, {}, {.nodes = {0}}, {.nodes = {1}}, {.nodes = {2}}, {.nodes = {3}}};
  graph.regions.push_back({.nodes = {5, 6}});
  for (LoopId loop = 0; loop <= kGroup; ++loop) {
    graph.nodes[kGroup + loop].op = Op::loop;
    graph.nodes[kGroup + loop].attrs = {loop};
    graph.loops.push_back({.condition = 1, .body = 2 + loop});
  }
  const auto plan = fake_plan(1, 0);
  plan->order = plan::ProgramOrder(graph);
  plan->names.nodes = graph.nodes.size();
  plan->names.labels = PlanNames::of(graph).labels;
  plan->loops.assign(kGroup + 1, {.participants = {0}});
  plan->loops[kGroup].is_group = true;
  plan->layout.loops = {{"a"}, {"b", plan::frame_of(kGroup)}, {"c", plan::frame_of(kGroup)}, {"d"}, {"b to c"}};

  Deaf world(0);
  Context context(world, {}, {});
  Worker worker{.assignments = {{1, {}}}};
  RunDetail detail;
  Attempt attempt(context, {1, 1}, plan, {Team{&worker}}, detail, {});
  protocol::AttemptPulse pulse;
  for (LoopId loop = 0; loop < kGroup; ++loop) pulse.stats.loops.push_back({.loop = loop, .iterations = 1});
  attempt.pulse(0, pulse);
  EXPECT_THAT(attempt.loops_under_way().since, SizeIs(4));
  for (const LoopId loop : {3, 2, 1, 0}) {
    Path path{{loop, 7}};
    if (loop == 1 || loop == 2) path.insert(path.begin(), {kGroup, 0});
    attempt.add_fault({loop, path, "no", plan->order.moment_of(loop, path)});
    const UnderWay left = attempt.loops_under_way();
    EXPECT_THAT(left.since, SizeIs(loop));
    EXPECT_EQ(left.since.lower_bound(loop), left.since.end());
  }
}

TEST(ListOfSavedValues, HasNoBoundAndGoesOnAfterThoseThatHadNoRoomToWait) {
  const PlanPtr plan = fake_plan(1, 0);
  const LogOrder::Room room{4 * kEntryBytes, /*is_for_waiting=*/true};
  Log list;
  EarlyValues early;
  LogOrder first(plan, list, early, room);
  for (int64_t iteration = 0; iteration < 100; ++iteration) {
    first.add(loss(0, iteration));
    first.release_before(moment_of(kTake, 0, iteration));
  }
  for (int64_t iteration = 0; iteration < 6; ++iteration) first.add(loss(1, iteration));
  EXPECT_TRUE(first.can_keep(inner(1, 4)));
  EXPECT_FALSE(first.can_keep(inner(1, 5)) || first.is_stuck());
  first.release_before(plan::end_of_run());
  EXPECT_TRUE(first.is_stuck());

  LogOrder second(plan, list, early, room);
  for (int64_t iteration = 0; iteration < 6; ++iteration) second.add(loss(1, iteration));
  second.release_before(plan::end_of_run());
  EXPECT_FALSE(second.is_stuck() || list.truncated);
  EXPECT_EQ(list.entries, 106);
}

TEST(SpareCheckpoint, StaysWithItsWorkerUntilTheRunIsCancelled) {
  World world(1);
  const RunId run = world.submit();
  for (const int64_t iteration : {1, 2}) take(world, run, {.name = outer(iteration), .is_spare = true});
  world.pass(1min);
  EXPECT_THAT(world.workers[0].settled, SizeIs(2));
  EXPECT_THAT(world.workers[0].copies, SizeIs(1));
  EXPECT_THAT(world.claims, IsEmpty());
  world.ask(call::Cancel{run});
  world.pass(700ms);
  EXPECT_FALSE(world.executing(run));
  EXPECT_EQ(world.durable_detail(run).checkpoints.at(0).name, outer(2));
}

TEST(SpareCheckpoint, IsDroppedWhereItHasNoRoom) {
  World world(1);
  const RunId run = world.submit({.bytes = kWorkerMemory});
  take(world, run, {.name = outer(1), .is_spare = true});
  EXPECT_THAT(world.workers[0].settled, SizeIs(1));
  EXPECT_THAT(world.workers[0].copies, IsEmpty());
}

TEST(Cancel, TakesACheckpointOfAnAttemptThatHasJustBeenAdopted) {
  World world(1);
  const RunId run = world.submit();
  world.pass(10s);
  change_scheduler(world, /*workers_go_on=*/true, /*gap=*/0s, /*then=*/0s);
  for (int tick = 0; tick < 100 && world.ask(call::Count{}).counters.attempts_adopted == 0; ++tick) world.pass(kTick);
  world.ask(call::Cancel{run});
  ASSERT_TRUE(world.executing(run));
  world.checkpoint(run, outer(1));
  EXPECT_THAT(world.durable_detail(run).checkpoints, SizeIs(1));
}

TEST(LeavingCoordinator, StaysUntilAStoredCheckpointIsOnRecord) {
  World world(1);
  const RunId run = world.submit();
  world.hold_commits = true;
  take(world, run, {.name = outer(1)});
  const auto early = world.start_call({{"root", true}, call::Count{1}});
  world.hold_commits = false;
  world.settle();
  EXPECT_TRUE(std::get<Census>(early->value()).is_storing);
  EXPECT_FALSE(world.ask(call::Count{1}).is_storing);
  EXPECT_THAT(world.durable_detail(run).checkpoints, SizeIs(1));
}

TEST(Counts, IncludeWhatEveryEarlierAttemptDid) {
  World world(1);
  const RunId run = world.submit();
  const auto iterations = [&] {
    const Report report = world.view(run).report.value_or(world.durable_detail(run).report);
    return std::vector{report.loops->at(kOuter).leader.iterations, report.loops->at(kInner).leader.iterations};
  };
  const auto stop_at = [&](protocol::CheckpointPart part) {
    world.pass(1s);
    world.ask(call::Cancel{run});
    take(world, run, std::move(part));
    world.pass(1s);
  };
  stop_at({.name = outer(2), .inner = {{kInner, 2, 20, 10}}, .stats = {{{{kOuter, 0, 2}, {kInner, 2, 20}}}}});
  EXPECT_THAT(iterations(), ElementsAre(2, 20));
  world.ask(call::Resume{run});
  EXPECT_THAT(iterations(), ElementsAre(0, 0)) << "it isn't iterating yet";
  stop_at({.name = outer(3), .inner = {{kInner, 1, 7, 7}}});
  world.ask(call::Resume{run});
  change_scheduler(world, /*workers_go_on=*/true);
  world.finish(run);
  EXPECT_THAT(iterations(), ElementsAre(3 + 5, 27 + 50));
}

TEST(Metrics, CountEachSecondOnce) {
  World world(1);
  const RunId run = world.submit();
  for (int round = 0; round < 3; ++round) {
    world.ask(call::Resume{run});
    world.pass(10s);
    world.ask(call::Cancel{run});
  }
  EXPECT_THAT(world.ask(call::Count{}).counters.seconds.execute, DoubleNear(world.record(run).seconds.execute, 1e-6));
}

double seconds_until_it_fails(World& world, RunId run) {
  double seconds = 0;
  for (; seconds < 200 && world.record(run).state != RunState::failed; ++seconds) world.pass(1s);
  return seconds;
}

TEST(TimeLimit, CountsWhatAnAttemptDidUnderEarlierSchedulers) {
  World world(1);
  const RunId run = world.submit({.options = {.checkpoint_every = 0, .time_limit = 30}});
  for (int round = 0; round < 3; ++round) {
    world.pass(4s);
    change_scheduler(world, /*workers_go_on=*/true, 4s - kForClaims);
  }
  EXPECT_THAT(seconds_until_it_fails(world, run), DoubleNear(6, 1.5));
  EXPECT_EQ(world.record(run).attempts, 1);
}

/// With a limit of 20 s, and so as much overtime, of which it has had 5 s.
RunId run_in_overtime(World& world) {
  const RunId run = world.submit({.options = {.time_limit = 20}});
  const protocol::AttemptId id = world.order(run).attempt;
  world.workers[0].pulses[id] = {.attempt = id, .working = true, .stats = {{{kOuter, 0, 2}}}};
  world.pass(25s);
  return run;
}

TEST(TimeLimit, WaitsForTheLastCheckpointUnderANewScheduler) {
  World world(1);
  const RunId run = run_in_overtime(world);
  change_scheduler(world, /*workers_go_on=*/true);
  world.pass(5s);
  ASSERT_TRUE(world.executing(run));
  world.checkpoint(run, outer(3));
  EXPECT_THAT(world.record(run).error, HasSubstr("time limit"));
  EXPECT_THAT(world.durable_detail(run).checkpoints, SizeIs(1));
}

TEST(TimeLimit, GivesOvertimeOnceHoweverManySchedulersThereAre) {
  World world(1);
  const RunId run = run_in_overtime(world);
  for (int round = 0; round < 2; ++round) {
    change_scheduler(world, /*workers_go_on=*/true);
    world.pass(5s - kForClaims);
  }
  EXPECT_THAT(seconds_until_it_fails(world, run), DoubleNear(5, 1.5));
}

TEST(TimeLimit, LeavesOutWhatIsRedoneAfterTheWholeClusterRestarts) {
  World world(1);
  const RunId run = world.submit({.options = {.time_limit = 40}});
  world.pass(10s);
  world.checkpoint(run, outer(1));
  world.pass(22s);
  change_scheduler(world, /*workers_go_on=*/false);
  EXPECT_GE(world.record(run).seconds.execute, 27) << "the time is saved now and then";
  EXPECT_THAT(seconds_until_it_fails(world, run), DoubleNear(30, 1.5));
}

TEST(TimeLimit, LeavesOutWhatEachResumeRedoes) {
  World world(1);
  const RunId run = world.submit();
  world.pass(25s);
  world.entered = 20s;
  world.ask(call::Cancel{run});
  world.checkpoint(run, outer(1));
  change_scheduler(world, /*workers_go_on=*/false);
  world.ask(call::Resume{run, 5});
  world.pass(3s);
  world.ask(call::Cancel{run});
  world.pass(1s);
  world.ask(call::Resume{run, 5});
  EXPECT_THAT(seconds_until_it_fails(world, run), DoubleNear(25, 1.5));
}

}  // namespace
}  // namespace loomsplit::coordinator
