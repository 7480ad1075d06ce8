// Storage that fails holds up only the runs that use it, at no cost in attempts, and not for ever.
#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

using protocol::FailureKind;
using ::testing::SizeIs;

const protocol::Storage kFolder{"the folder /ann", "/ann/x.npy"};
const protocol::Storage kSite{.name = "the site's store", .chunk = store::ChunkRef{}};

class StorageOutage : public testing::Test {
 protected:
  void fail(RunId run, const protocol::Storage& storage = kFolder, FailureKind kind = FailureKind::storage) {
    world_.say(world_.crew(run).at(0),
               protocol::AttemptFailed{
                   .attempt = world_.order(run).attempt, .kind = kind, .message = "it is silent", .storage = storage});
  }
  std::vector<std::string> warnings() { return world_.ask(call::Count{}).problems; }

  World world_{4, exclusive(), /*per_machine=*/2};
};

TEST_F(StorageOutage, ARunWaitsWhileNobodyReachesIt) {
  const RunId run = world_.submit({.devices = 4});
  world_.cut_from_files = {"m0", "m1"};
  fail(run);
  world_.pass(5min);
  EXPECT_EQ(world_.record(run).attempts, 1);
  EXPECT_EQ(world_.view(run).waiting->reason, "it waits for the folder /ann: it is silent");
  EXPECT_THAT(warnings(), ElementsAre("runs wait for the folder /ann"));
  world_.cut_from_files.erase("m1");
  world_.pass(2s);
  world_.cut_from_files.clear();
  world_.pass(3s);
  EXPECT_THAT(world_.crew(run), SizeIs(4));
  EXPECT_EQ(world_.record(run).strikes, 0);
  EXPECT_EQ(world_.record(run).failures.at(0).worker, "");
  EXPECT_THAT(warnings(), IsEmpty());
}

TEST_F(StorageOutage, ARunThatWaitsKeepsNoRoomFromOthers) {
  const RunId run = world_.submit({.devices = 4, .bytes = 3 * kWorkerMemory});
  world_.cut_from_files = {"m0", "m1"};
  fail(run);
  const RunId other = world_.submit({.devices = 4, .bytes = 3 * kWorkerMemory, .user = "bob"});
  world_.pass(1s);
  EXPECT_THAT(world_.crew(other), SizeIs(4));
}

TEST_F(StorageOutage, ARunGoesOnWithoutAMachineThatLacksIt) {
  const RunId run = world_.submit({.devices = 4});
  world_.cut_from_files = {"m0"};
  fail(run);
  world_.pass(7s);
  EXPECT_THAT(world_.crew(run), ElementsAre(2, 3));
  world_.pass(20min);
  EXPECT_EQ(world_.record(run).attempts, 2);
  EXPECT_THAT(warnings(), testing::Contains(HasSubstr("machine m0 can't reach the folder /ann")));
  EXPECT_THAT(world_.crew(world_.submit({.user = "bob"})), ElementsAre(0, 1));
  world_.cut_from_files.clear();
  world_.pass(3s);
  EXPECT_THAT(warnings(), testing::Not(testing::Contains(HasSubstr("m0"))));
}

TEST_F(StorageOutage, ARunThatFitsNowhereElseWaitsForThatMachine) {
  const RunId run = world_.submit({.devices = 4, .bytes = 3 * kWorkerMemory});
  world_.cut_from_files = {"m0"};
  for (int second = 0; second < 300; ++second, world_.pass(1s)) {
    if (world_.executing(run)) fail(run);
  }
  EXPECT_LE(world_.record(run).attempts, 2);
  EXPECT_THAT(world_.view(run).waiting->reason, HasSubstr("the folder /ann"));
  world_.cut_from_files.clear();
  world_.pass(3s);
  EXPECT_THAT(world_.crew(run), SizeIs(4));
}

TEST_F(StorageOutage, AMachineThatOnlySeemsToReachItIsLeftToo) {
  const RunId run = world_.submit({.devices = 4});
  for (int attempt = 0; attempt < 2; ++attempt, world_.pass(1s)) {
    ASSERT_THAT(world_.crew(run), SizeIs(4));
    fail(run);
  }
  EXPECT_THAT(world_.crew(run), ElementsAre(2, 3));
}

TEST_F(StorageOutage, AfterAnHourARunFailsAndCanBeResumed) {
  for (const bool is_noticed : {true, false}) {
    const RunId run = world_.submit({.devices = 4});
    world_.checkpoint(run, {kOuter, {}, 7});
    if (is_noticed) world_.cut_from_files = {"m0", "m1"};
    int seconds = 0;
    for (; seconds < 4000 && !has_ended(world_.record(run).state); ++seconds, world_.pass(1s)) {
      if (world_.executing(run)) fail(run);
    }
    EXPECT_NEAR(seconds, 3600, 5);
    EXPECT_EQ(world_.record(run).error, "it has waited for 3600 s: it can't use the folder /ann: it is silent");
    EXPECT_THAT(world_.durable_detail(run).checkpoints, SizeIs(1));
    EXPECT_THAT(warnings(), IsEmpty());
    world_.cut_from_files.clear();
    world_.ask(call::Resume{run});
    EXPECT_THAT(world_.order(run).resumes, SizeIs(1));
    world_.finish(run);
  }
}

TEST_F(StorageOutage, ARunWaitsForAChunkThatNoNodeCanRead) {
  for (const FailureKind kind : {FailureKind::storage, FailureKind::store}) {
    const RunId run = world_.submit({.devices = 4});
    world_.chunks_unreadable = true;
    fail(run, kSite, kind);
    world_.pass(5min);
    EXPECT_EQ(world_.record(run).attempts, 1);
    EXPECT_THAT(warnings(), ElementsAre("runs wait for the site's store"));
    world_.chunks_unreadable = false;
    world_.pass(3s);
    EXPECT_THAT(world_.crew(run), SizeIs(4));
    EXPECT_EQ(world_.record(run).strikes, 0);
    world_.finish(run);
  }
}

TEST_F(StorageOutage, OutagesOfTheStorageNodesNeverUseUpARunsAttempts) {
  const RunId run = world_.submit({.devices = 4});
  for (uint32_t outage = 0; outage <= world_.policy.max_fruitless_attempts; ++outage) {
    world_.store_down = true;
    fail(run, {}, FailureKind::store);
    world_.store_down = false;
    world_.pass(2s);
    ASSERT_TRUE(world_.executing(run));
  }
}

TEST_F(StorageOutage, AFinishedRunWaitsForTheStoreForAnHour) {
  for (const bool has_stored_its_outputs : {true, false}) {
    const RunId run = world_.submit({.devices = 4, .options = {.time_limit = 30}});
    world_.store_down = true;
    has_stored_its_outputs ? world_.finish(run) : fail(run, {}, FailureKind::store);
    world_.pass(59min);
    EXPECT_EQ(world_.record(run).state, RunState::running);
    world_.pass(2min);
    EXPECT_THAT(world_.record(run).error, testing::ContainsRegex("it has waited for 3600 s: .* store"));
    world_.store_down = false;
    world_.ask(call::Resume{run});
    world_.pass(2s);
    world_.finish(run);
    EXPECT_EQ(world_.record(run).state, RunState::succeeded);
  }
}

}  // namespace
}  // namespace loomsplit::coordinator
