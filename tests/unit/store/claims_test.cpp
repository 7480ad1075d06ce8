#include <sys/resource.h>

#include "store/local_store.h"
#include "unit/store/test_cluster.h"

namespace loomsplit::store {
namespace {

class Claimed : public testing::Test {
 protected:
  ChunkRef put(ByteView bytes, Claim claim) { return client_.put_chunk(bytes, Grace::brief, claim); }
  bool is_here(const ChunkRef& chunk) const { return cluster_.good_copies(chunk) == 1; }

  TestCluster cluster_{1};
  Client client_{cluster_.refs, cluster_.credentials, {.hedge_after = 10s}};
};

TEST_F(Claimed, AChunkGoesWithItsLastClaim) {
  const ChunkRef chunk = put("piece", 1);
  put("piece", 2);
  client_.release(1);
  EXPECT_TRUE(is_here(chunk));
  client_.release(2);
  EXPECT_FALSE(is_here(chunk));
  EXPECT_THROW(put("late", 2), Error);
}

TEST_F(Claimed, AUseThatArrivesAfterItsReleaseHoldsNothing) {
  const ChunkRef chunk = put("piece", 1);
  client_.release(2);
  client_.missing({&chunk, 1}, Grace::brief, 2);
  client_.release(1);
  EXPECT_FALSE(is_here(chunk));
}

TEST_F(Claimed, AChunkWithAnyOtherUseStays) {
  const std::vector chunks{client_.put_chunk("input"), put("result", 1), put("upload", 1)};
  put("input", 1);
  client_.put_chunk("result");
  client_.missing({&chunks[2], 1});
  client_.release(1);
  for (const ChunkRef& chunk : chunks) EXPECT_TRUE(is_here(chunk));
}

TEST_F(Claimed, AFileThatCouldNotBeReadForAMomentStays) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer opens a pipe to check a virtual call, and calls the object invalid if it can't";
#endif
  const ChunkRef chunk = client_.put_chunk("result");
  cluster_.stop(0);
  LocalStore store({.directory = cluster_.directory(0)});
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit no_files{0, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &no_files);
  EXPECT_THROW(store.put(chunk.digest, "result", Grace::brief, 1), Error);
  setrlimit(RLIMIT_NOFILE, &usual);
  store.release(1);
  EXPECT_EQ(*store.read(chunk), "result");
}

TEST_F(Claimed, ABackupKeepsThem) {
  const ChunkRef before = put("before", 1);
  Maintenance(client_).hold(60);
  const ChunkRef after = put("after", 1);
  client_.release(1);
  EXPECT_TRUE(is_here(before) && is_here(after));
}

TEST_F(Claimed, ACopyOfAFileIsNoCheckpointAndNeedsOnlyItsOwnRoom) {
  cluster_.start(0, /*capacity_bytes=*/10'000);
  for (int count = 0; count < 10; ++count)
    EXPECT_NO_THROW(client_.put_chunk(net::random_bytes(1000), Grace::lasting, kUsersData));
}

TEST_F(Claimed, ACheckpointLeavesAsMuchRoomAsItTakesAndNoneForOthers) {
  cluster_.start(0, /*capacity_bytes=*/10'000);
  for (int count = 0; count < 5; ++count) put(net::random_bytes(1000), 1);
  EXPECT_THROW(put(net::random_bytes(1000), 1), Error);
  put(net::random_bytes(1000), 2);
  client_.put_chunk(net::random_bytes(4000));
}

TEST_F(Claimed, OneThatIsReleasedDuringAPassIsNoLoss) {
  std::vector<ChunkRef> live{put("piece", 1)};
  const MaintenanceReport report = Maintenance(client_).run([&] {
    client_.release(1);
    return std::exchange(live, {});
  });
  EXPECT_EQ(report.loss, "");
  EXPECT_EQ(report.short_of_copies, 0);
}

TEST_F(Claimed, OneThatIsReleasedAndStoredAgainDuringAPassIsNoLoss) {
  const std::vector<ChunkRef> live{put("piece", 1)};
  bool is_first_list = true;
  const MaintenanceReport report = Maintenance(client_).run([&] {
    if (std::exchange(is_first_list, false)) {
      client_.release(1);
    } else {
      put("piece", 2);
    }
    return live;
  });
  EXPECT_EQ(report.loss, "");
}

/// One of three nodes has lost its copy of a result, and a checkpoint brings the same chunk before repair does.
class SharedWithACheckpoint : public testing::Test {
 protected:
  SharedWithACheckpoint() {
    cluster_.introduce();
    result_ = cluster_.put_everywhere(*client_);
    bytes_ = client_->read_chunk(result_);
    repair();
  }

  Client& reconnect() {
    return client_.emplace(cluster_.refs, cluster_.credentials, ClientOptions{.hedge_after = 10s});
  }
  void repair() {
    EXPECT_EQ(Maintenance(reconnect()).run([&] { return std::vector{result_}; }).short_of_copies, 0);
  }
  Client first_node() const { return {{cluster_.refs[0]}, cluster_.credentials, {.hedge_after = 10s}}; }

  size_t copies_after_checkpoint(const std::function<void()>& meanwhile) {
    first_node().put_chunk(bytes_, Grace::brief, 1);
    meanwhile();
    first_node().release(1);
    return cluster_.good_copies(result_);
  }

  TestCluster cluster_{3, {.cache_bytes = 0}};
  std::optional<Client> client_{std::in_place, cluster_.refs, cluster_.credentials};
  ChunkRef result_;
  Bytes bytes_;
};

TEST_F(SharedWithACheckpoint, StaysOnANewDisk) {
  cluster_.restart_empty(0);
  EXPECT_EQ(copies_after_checkpoint([&] { repair(); }), 3);
}

TEST_F(SharedWithACheckpoint, StaysWhereItReplacedADamagedCopy) {
  cluster_.corrupt(0, result_);
  EXPECT_EQ(copies_after_checkpoint([&] { repair(); }), 3);
}

TEST_F(SharedWithACheckpoint, StaysOnceRepairIsWanted) {
  std::filesystem::remove(cluster_.file(0, result_));
  EXPECT_EQ(copies_after_checkpoint([&] { Maintenance(reconnect()).want_repair(0); }), 3);
}

TEST_F(SharedWithACheckpoint, StaysIfTheRepairBeganBeforeTheDamageWasFound) {
  Maintenance(reconnect()).run([&] {
    cluster_.corrupt(0, result_);
    Maintenance(*client_).scrub(0, Instant::max());
    return std::vector<ChunkRef>();
  });
  EXPECT_EQ(copies_after_checkpoint([] {}), 3);
}

TEST_F(SharedWithACheckpoint, AnotherStillGoesAtOnceFromARepairedNode) {
  const ChunkRef piece = first_node().put_chunk("piece", Grace::brief, 1);
  first_node().release(1);
  EXPECT_EQ(cluster_.good_copies(piece), 0);
}

}  // namespace
}  // namespace loomsplit::store
