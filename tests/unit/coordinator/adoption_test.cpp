#include "coordinator/scheduler/checkpoints/exposure.h"
#include "protocol/replay_buffer.h"
#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

class Adoptions : public testing::Test {
 protected:
  /// Returns whether the attempt that the workers had is the run's again.
  bool change_scheduler(const std::function<void(protocol::AttemptClaim&)>& alter = [](auto&) {}) {
    std::vector<protocol::AttemptClaim> claims;
    for (const FakeWorker& worker : world_.workers)
      claims.push_back(protocol::ReplayBuffer(worker.attempts.at(run_)).claim());
    alter(claims[0]);
    world_.replace_scheduler();
    EXPECT_TRUE(world_.ask(call::FindRoots{}).partial);
    for (size_t index = 0; index < claims.size(); ++index) {
      world_.workers[index].hello.claims = {claims[index]};
      world_.join(index);
    }
    world_.pass(1s);
    EXPECT_FALSE(world_.ask(call::FindRoots{}).partial);
    const bool adopted = world_.ask(call::Count{}).counters.attempts_adopted == 1;
    EXPECT_EQ(world_.record(run_).attempts, claims[1].attempt.number + (adopted ? 0 : 1));
    return adopted;
  }

  World world_{2};
  const RunId run_ = world_.submit();
};

TEST_F(Adoptions, KeepTheAttemptAndRecordNoFailure) {
  EXPECT_TRUE(change_scheduler());
  EXPECT_THAT(world_.record(run_).failures, IsEmpty());
  EXPECT_EQ(world_.ask(call::Workers{})[0].state, "busy");
}

TEST_F(Adoptions, ShowAllIterationsSoFarWhileThePlanIsCompiledAgain) {
  world_.checkpoint(run_, {kOuter, {}, 40});
  world_.say(0, protocol::AttemptFailed{world_.order(run_).attempt, protocol::FailureKind::store_full});
  const auto parts = world_.workers;
  const protocol::AttemptId attempt = world_.order(run_).attempt;
  world_.replace_scheduler();
  world_.hold_compiles = true;
  for (size_t index = 0; index < parts.size(); ++index) {
    world_.workers[index].hello.claims = {protocol::ReplayBuffer(parts[index].attempts.at(run_)).claim()};
    world_.join(index);
  }
  world_.say(0, protocol::AttemptPulse{attempt, true, {.loops = {{kOuter, 0, 2}}}});
  const LoopReport outer = world_.view(run_).report.value().loops->at(0);
  EXPECT_EQ(outer.name, "outer");
  EXPECT_EQ(outer.leader.iterations, 42);
}

TEST_F(Adoptions, AreTheOnlyCauseOfUnnamedChunks) {
  const store::ChunkRef chunk{{1}, 1};
  world_.say(0, protocol::ChunksStored{world_.order(run_).attempt, {{chunk}}});
  const Roots roots = world_.ask(call::FindRoots{});
  EXPECT_THAT(roots.chunks, testing::Contains(chunk));
  EXPECT_FALSE(roots.partial);
}

TEST_F(Adoptions, MakeWayForCollectionIfAFullStoreHoldsUpTheirReplay) {
  const auto parts = world_.workers;
  world_.replays_end = false;
  world_.replace_scheduler();
  for (size_t index = 0; index < parts.size(); ++index) {
    world_.workers[index].hello.claims = {protocol::ReplayBuffer(parts[index].attempts.at(run_)).claim()};
    world_.join(index);
    world_.workers[index].attempts = parts[index].attempts;
  }
  const auto is_partial_after = [&](int seconds, bool hurried) {
    for (; seconds > 0; --seconds, world_.pass(1s)) world_.ask(call::FindRoots{hurried});
    return world_.ask(call::FindRoots{hurried}).partial;
  };
  EXPECT_TRUE(is_partial_after(30, /*hurried=*/true)) << "its replay is only slow";
  const RunId other = world_.submit({.devices = 1});
  world_.pass(1s);
  world_.store_down = true;
  // A replayed value comes with no frontier, so it is another run's that the store refuses.
  const protocol::LoggedValue value{kLoss, {{kOuter, 0}, {kInner, 0}}, "x"};
  world_.say(world_.crew(other).at(0), protocol::Logged{world_.order(other).attempt, {value}, moment_of(kTake, 0, 0)});
  EXPECT_TRUE(is_partial_after(30, /*hurried=*/false)) << "no room is wanted";
  EXPECT_TRUE(is_partial_after(5, /*hurried=*/true));
  EXPECT_FALSE(is_partial_after(10, /*hurried=*/true));
  world_.store_down = false;
  world_.pass(10s);
  EXPECT_EQ(world_.order(run_).attempt.number, 2);
  EXPECT_EQ(world_.record(run_).strikes, 0);
}

TEST_F(Adoptions, NeedTheProcessesThatWereGivenTheAttempt) {
  world_.workers[1].hello.shelf_secret[0] ^= 1;
  EXPECT_FALSE(change_scheduler());
}

TEST_F(Adoptions, NeedThePlanThatCompilingGives) {
  EXPECT_FALSE(change_scheduler([](protocol::AttemptClaim& claim) { claim.plan_key[0] ^= 1; }));
}

TEST_F(Adoptions, NeedTheCheckpointsThatTheAttemptBeganFrom) {
  EXPECT_FALSE(change_scheduler([](protocol::AttemptClaim& claim) {
    claim.charter.resumed = {{kOuter, {}, 4}};
    claim.charter.resumed_inner.resize(1);
  }));
}

TEST_F(Adoptions, NeedTheLogThatWorkersWereToldIsSaved) {
  EXPECT_FALSE(change_scheduler([](protocol::AttemptClaim& claim) { claim.saved_entries = 1; }));
}

TEST_F(Adoptions, AreGivenUpOnceAllKnownWorkersHaveJoined) {
  world_.policy.expected_workers = 0;
  world_.pass(1s);
  world_.workers[0].hello.claims = {protocol::ReplayBuffer(world_.workers[0].attempts.at(run_)).claim()};
  world_.replace_scheduler();
  world_.join(0);
  world_.pass(1500ms);
  EXPECT_THAT(world_.record(run_).failures, IsEmpty());
  world_.join(1);
  world_.pass(kForClaims);
  EXPECT_EQ(world_.record(run_).attempts, 2);
}

bool refuses(protocol::ReplayBuffer replay_buffer, const protocol::Adopt& order = {}) {
  return std::holds_alternative<protocol::AttemptFailed>(replay_buffer.take_back(order).at(0));
}

TEST(ReplayBuffer, DoesWithoutDroppedValuesOnlyIfACheckpointHasKeptThemAll) {
  protocol::ReplayBuffer replay_buffer({.log_backlog_bytes = 10});
  for (const int64_t outer : {0, 1})
    replay_buffer.said(protocol::Logged{{}, {{kLoss, {{kOuter, outer}, {kInner, 7}}, Bytes(100, 'x')}}});
  const auto refuses_with = [&](const std::vector<runtime::CheckpointName>& names) {
    RunDetail detail;
    for (const runtime::CheckpointName& name : names) detail.checkpoints.push_back({name});
    return refuses(replay_buffer, {.kept = all_reached_directly(detail)});
  };
  const Path second{{kOuter, 1}};
  EXPECT_FALSE(refuses_with({{kOuter, {}, 2}}));
  EXPECT_FALSE(refuses_with({{kOuter, {}, 1}, {kInner, second, 8}}));
  EXPECT_TRUE(refuses_with({{kOuter, {}, 1}, {kInner, second, 7}}));
  EXPECT_TRUE(refuses_with({{kInner, second, 8}}));
}

TEST(ReplayBuffer, KeepsABoundedLogAndIsWholeAgainOnceThatIsSaved) {
  constexpr size_t kLimit = 10'000;
  protocol::ReplayBuffer replay_buffer({.log_backlog_bytes = kLimit});
  for (int64_t iteration = 0; iteration < 100; ++iteration) {
    replay_buffer.said(protocol::Logged{{}, {{kLoss, {{kOuter, iteration}}, Bytes(kLimit / 10, 'x')}}});
  }
  EXPECT_EQ(replay_buffer.room(), 0);
  EXPECT_TRUE(refuses(replay_buffer));
  replay_buffer.heard(protocol::LogSaved{{}, {{kLoss, {{kOuter, 70}}}}});
  EXPECT_TRUE(refuses(replay_buffer));
  replay_buffer.heard(protocol::LogSaved{{}, {{kLoss, {{kOuter, 97}}}}});
  EXPECT_FALSE(replay_buffer.room() == 0 || refuses(replay_buffer));
  EXPECT_EQ(std::get<protocol::Logged>(replay_buffer.take_back({}).at(0)).values.size(), 2);
}

}  // namespace
}  // namespace loomsplit::coordinator
