// A faulty machine is left, whole and once, and healthy ones aren't blamed.
#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

using protocol::FailureKind;
using ::testing::SizeIs;

class Blame : public testing::Test {
 protected:
  void fail_on(size_t worker, RunId run, FailureKind kind) {
    world_.say(worker, protocol::AttemptFailed{world_.order(run).attempt, kind});
  }
  void cut_from_store(size_t machine) {
    world_.cut_from_store = {world_.workers[2 * machine].channel, world_.workers[2 * machine + 1].channel};
  }
  std::vector<std::string> warnings() { return world_.ask(call::Count{}).problems; }
  /// Those that a run of the cluster's width gets now.
  std::vector<size_t> workers_at_hand() {
    const RunId run = world_.submit({.devices = 8, .user = "bob"});
    std::vector<size_t> crew = world_.crew(run);
    world_.finish(run);
    std::ranges::sort(crew);
    return crew;
  }

  World world_{8, {}, /*per_machine=*/2};
};

TEST_F(Blame, OneComplaintFindsAWholePartition) {
  const RunId run = world_.submit({.devices = 8});
  world_.parted = {"m2", "m3"};
  world_.complain(run, 3, 4);
  world_.pass(600ms);
  EXPECT_THAT(world_.crew(run), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(warnings(), ElementsAre(HasSubstr("machine m2 "), HasSubstr("machine m3 ")));
}

TEST_F(Blame, AWorkerThatHearsNobodyGetsNoPeerBlamed) {
  const RunId run = world_.submit({.devices = 8});
  world_.workers[2].beating = false;
  world_.say(2, protocol::WorkerHeartbeat{.is_deaf = true});
  world_.complain(run, 2, 0);
  world_.pass(1s);
  ASSERT_THAT(world_.record(run).failures, SizeIs(1));
  EXPECT_EQ(world_.record(run).failures[0].worker, world_.workers[2].hello.id);
  EXPECT_THAT(warnings(), IsEmpty());
}

TEST_F(Blame, AMachineThatIsCutOffIsBlamedThoughItComplains) {
  const RunId run = world_.submit({.devices = 8});
  world_.parted = {"m0"};
  world_.complain(run, 0, 2);
  world_.pass(600ms);
  EXPECT_THAT(world_.crew(run), ElementsAre(2, 3, 4, 5, 6, 7));
  EXPECT_EQ(world_.record(run).failures.at(0).worker, "m0/0");
}

TEST_F(Blame, ACutThatLastsCostsNoFurtherAttempt) {
  const RunId run = world_.submit({.devices = 8});
  world_.parted = {"m3"};
  world_.complain(run, 0, 7);
  world_.pass(5min);
  EXPECT_THAT(workers_at_hand(), SizeIs(6));
  world_.parted.clear();
  world_.pass(7s);
  EXPECT_THAT(workers_at_hand(), SizeIs(8));
  EXPECT_THAT(warnings(), IsEmpty());
}

TEST_F(Blame, ACrashDuringACutDoesNotHideIt) {
  const RunId run = world_.submit({.devices = 8});
  world_.parted = {"m3"};
  world_.complain(run, 0, 7);
  world_.pass(5s);
  for (const size_t worker : {0, 6, 7}) {
    world_.crash(worker);
    world_.join(worker);
    world_.pass(1s);
    EXPECT_THAT(workers_at_hand(), ElementsAre(0, 1, 2, 3, 4, 5));
  }
  world_.parted.clear();
  world_.pass(4s);
  EXPECT_THAT(workers_at_hand(), SizeIs(8));
}

TEST_F(Blame, ASilenceThatEndsPutsNobodyOut) {
  world_.submit({.devices = 8});
  world_.parted = {"m3"};
  cut_from_store(3);
  world_.say(0, protocol::WorkerHeartbeat{.quiet_peers = {world_.workers[7].hello.incarnation}});
  world_.workers[0].beating = false;
  world_.pass(1s);
  EXPECT_GT(world_.roll_calls, 0);
  EXPECT_THAT(workers_at_hand(), SizeIs(8));
}

TEST_F(Blame, LinksThatWereOnlyFullPutNobodyOutUnlessThatRecurs) {
  const RunId run = world_.submit({.devices = 8});
  world_.links_are_only_full = true;
  world_.parted = {"m2", "m3"};
  world_.say(0, protocol::WorkerHeartbeat{.quiet_peers = {world_.workers[7].hello.incarnation}});
  world_.workers[0].beating = false;
  world_.pass(300ms);
  ASSERT_GT(world_.roll_calls, 0);
  world_.workers[0].beating = true;
  world_.parted.clear();
  for (const size_t left : {8, 6}) {
    world_.complain(run, 0, 7);
    world_.pass(600ms);
    EXPECT_THAT(world_.crew(run), SizeIs(left));
  }
}

TEST_F(Blame, OnCalmLinksOneSilenceIsACutThoughRollCallsPass) {
  const RunId run = world_.submit({.devices = 8});
  world_.say(
      0, protocol::AttemptFailed{.attempt = world_.order(run).attempt, .kind = FailureKind::peer_silent, .peer = 7});
  world_.pass(600ms);
  EXPECT_THAT(world_.crew(run), SizeIs(6));
}

TEST(SilentWorkers, GetMoreTimeOnlyIfTheirCutHasHealed) {
  for (const auto& [cut, patience] : {std::pair(0s, 3000ms), {2s, 4500ms}, {10s, 3000ms}}) {
    World world(2, {}, /*per_machine=*/1);
    const RunId run = world.submit();
    world.pass(1s);
    world.workers[1].beating = false;
    for (Duration silence{}; silence < patience + 2 * kTick; silence += kTick) {
      world.workers[1].is_cut = silence < cut;
      if (silence <= patience) ASSERT_THAT(world.record(run).failures, IsEmpty());
      world.pass(kTick);
    }
    EXPECT_THAT(world.record(run).failures, SizeIs(1));
  }
}

TEST(SilentWorkers, AreAwaitedInAFloodOnlyWhileTheirChannelsPassPackets) {
  for (const bool is_cut : {false, true}) {
    World world(20, {}, /*per_machine=*/1);
    const RunId run = world.submit({.devices = 20});
    for (FakeWorker& worker : world.workers)
      worker.pulses[world.order(run).attempt] = {world.order(run).attempt, true, {}, {}, {}, {1, 2, 3}};
    world.pass(2s);
    world.workers[1].beating = false;
    world.workers[1].is_cut = is_cut;
    world.pass(3s + 2 * kTick);
    EXPECT_THAT(world.record(run).failures, SizeIs(is_cut ? 1 : 0));
    world.pass(27s);
    EXPECT_THAT(world.record(run).failures, SizeIs(1));
  }
}

TEST_F(Blame, AmongSwampedLinksOnlyComplaintsCount) {
  const RunId run = world_.submit({.devices = 8});
  world_.parted = {"m2", "m3"};
  for (const size_t worker : world_.crew(run)) world_.say(worker, protocol::WorkerHeartbeat{.is_swamped = true});
  world_.complain(run, 0, 7);
  world_.pass(600ms);
  EXPECT_THAT(world_.crew(run), SizeIs(6));
}

TEST(RollCalls, ManyMachinesComeBackAtOnceIfTheirCutsEndWithTheCrowd) {
  for (const auto& [is_crowded, lasting, out] : {std::tuple(true, 1s, 0), {true, 8s, 4}, {false, 1s, 4}}) {
    World world(10, {}, /*per_machine=*/1);
    const RunId run = world.submit({.devices = 10});
    world.say(0, protocol::WorkerHeartbeat{.is_crowded = is_crowded});
    world.parted = {"m1", "m2", "m3", "m4"};
    world.complain(run, 0, 1);
    world.pass(lasting);
    EXPECT_THAT(world.crew(run), SizeIs(6));
    world.parted.clear();
    world.pass(4s);
    EXPECT_THAT(world.ask(call::Count{}).problems, SizeIs(out));
  }
}

TEST(RollCalls, EveryMachineDialsEveryOther) {
  World world(64, {}, /*per_machine=*/1);
  world.complain(world.submit({.devices = 64}), 0, 1);
  EXPECT_EQ(world.dials, 64 * 63);
}

TEST(RollCalls, ASampleOfPairsFindsAWholePartition) {
  constexpr size_t kMachines = 300;
  for (const size_t stride : {1, 2, 7}) {
    World world(kMachines, {}, /*per_machine=*/1);
    const RunId run = world.submit({.devices = kMachines});
    for (size_t count = 0; count < 149; ++count) world.parted.insert(fmt::format("m{}", count * stride % kMachines));
    world.complain(run, 0, 299);
    EXPECT_LE(world.dials, 32 * kMachines + 2) << "a sample, and the pair in doubt";
    world.pass(600ms);
    EXPECT_THAT(world.crew(run), SizeIs(151));
    for (const size_t worker : world.crew(run))
      EXPECT_FALSE(world.parted.contains(world.workers[worker].hello.machine));
  }
}

TEST_F(Blame, ManyReportsOfOneResetAreNoRepeat) {
  const RunId first = world_.submit({.devices = 8}), second = world_.submit({.devices = 8});
  world_.pass(1s);
  for (const RunId run : {first, second}) {
    world_.complain(run, 0, 2, FailureKind::peer_closed);
    world_.complain(run, 1, 3, FailureKind::peer_closed);
    world_.pass(300ms);
  }
  EXPECT_THAT(world_.crew(second), SizeIs(8));
}

TEST_F(Blame, AMachineSitsOutForAsLongAsItLacksTheStore) {
  const RunId run = world_.submit({.devices = 8});
  cut_from_store(1);
  fail_on(2, run, FailureKind::store);
  EXPECT_THAT(world_.crew(run), ElementsAre(0, 1, 4, 5, 6, 7));
  world_.pass(5min);
  EXPECT_THAT(warnings(), ElementsAre("machine m1 gets no runs, since it can't reach the store"));
  world_.cut_from_store.clear();
  world_.pass(4s);
  EXPECT_THAT(workers_at_hand(), SizeIs(8));
}

TEST_F(Blame, TheSideThatLacksTheStoreSitsOutThoughItIsLarger) {
  const RunId run = world_.submit({.devices = 8});
  world_.parted = {"m0"};
  for (size_t worker = 2; worker < 8; ++worker) world_.cut_from_store.insert(world_.workers[worker].channel);
  world_.complain(run, 2, 0);
  world_.pass(600ms);
  EXPECT_THAT(world_.crew(run), ElementsAre(0, 1));
}

TEST_F(Blame, AnOutageOfTheStorePutsNobodyOut) {
  const RunId run = world_.submit({.devices = 8});
  for (int attempt = 0; attempt < 4; ++attempt) {
    world_.store_down = true;
    fail_on(0, run, FailureKind::store);
    world_.pass(1s);
    world_.store_down = false;
    world_.pass(1s);
  }
  EXPECT_EQ(world_.record(run).attempts, 5);
  EXPECT_THAT(world_.crew(run), SizeIs(8));
  world_.finish(run);
  EXPECT_THAT(warnings(), IsEmpty());
}

TEST_F(Blame, ARunWaitsOutAnOutageOfTheStoreOrOfSomeOfItsChunks) {
  for (const bool is_whole : {true, false}) {
    const auto set_outage = [&](bool is_on) {
      world_.store_down = is_on && is_whole;
      world_.ask(call::Reach{.elected = true, .store_shortfall = is_on && !is_whole});
    };
    const RunId run = world_.submit({.devices = 8});
    set_outage(true);
    for (int second = 0; second < 200; ++second, world_.pass(1s)) {
      if (world_.executing(run)) fail_on(0, run, FailureKind::store);
    }
    ASSERT_EQ(world_.record(run).attempts, 1);
    EXPECT_EQ(world_.view(run).waiting->reason, "the store is unavailable");
    set_outage(false);
    world_.pass(1s);
    EXPECT_THAT(world_.crew(run), SizeIs(8));
    world_.finish(run);
    EXPECT_EQ(world_.record(run).state, RunState::succeeded);
  }
}

TEST_F(Blame, ARunThatFailsEverywherePutsNobodyOut) {
  for (const FailureKind kind : {FailureKind::store, FailureKind::out_of_memory, FailureKind::internal}) {
    const RunId run = world_.submit({.devices = 2});
    for (int step = 0; step < 200 && !has_ended(world_.record(run).state); ++step, world_.pass(1s)) {
      if (world_.executing(run)) fail_on(world_.crew(run)[0], run, kind);
      ASSERT_THAT(workers_at_hand(), SizeIs(8));
      ASSERT_THAT(warnings(), IsEmpty());
    }
    EXPECT_EQ(world_.record(run).state, RunState::failed);
  }
}

TEST_F(Blame, AMachineThatIsRefusedMemorySitsOutForLongerEachTime) {
  for (const Duration span : {30s, 60s}) {
    const RunId run = world_.submit({.devices = 8});
    fail_on(3, run, FailureKind::out_of_memory);
    EXPECT_THAT(world_.crew(run), SizeIs(6));
    world_.finish(run);
    EXPECT_THAT(warnings(), ElementsAre("machine m1 is avoided for now, since its worker m1/3 was refused memory"));
    world_.pass(span - 1s);
    EXPECT_THAT(workers_at_hand(), ElementsAre(0, 1, 4, 5, 6, 7));
    world_.pass(2s);
  }
}

TEST_F(Blame, ARunFindsTheOneMachineThatHasItsMemory) {
  const RunId run = world_.submit({.devices = 2});
  for (int attempt = 0; attempt < 3; ++attempt) fail_on(world_.crew(run).at(0), run, FailureKind::out_of_memory);
  world_.finish(run);
  EXPECT_THAT(workers_at_hand(), SizeIs(2));
}

TEST_F(Blame, ARunThatFitsNowhereElseStaysOnTheMachineThatItDoubts) {
  const RunId run = world_.submit({.devices = 8, .bytes = 7 * kWorkerMemory});
  fail_on(3, run, FailureKind::out_of_memory);
  world_.pass(1s);
  EXPECT_THAT(world_.crew(run), SizeIs(8));
  world_.finish(run);
  EXPECT_THAT(warnings(), IsEmpty());
}

TEST_F(Blame, ACrashOfAnAttemptThatIteratedIsFollowedByNoPause) {
  const RunId run = world_.submit({.devices = 2, .options = {.checkpoint_every = 0}});
  for (int crash = 0; crash < 20; ++crash) {
    const size_t leader = world_.crew(run).at(0);
    world_.say(leader, protocol::AttemptPulse{world_.order(run).attempt, true, {.loops = {{kOuter, 0, 5}}}});
    world_.crash(leader);
    ASSERT_TRUE(world_.executing(run)) << "after crash " << crash;
    world_.join(leader);
  }
}

}  // namespace
}  // namespace loomsplit::coordinator
