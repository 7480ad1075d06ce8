#include "store/site/site.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "base/parallel.h"
#include "store/node_set.h"
#include "store/requests.h"
#include "store/site/trouble.h"
#include "unit/store/test_cluster.h"

namespace loomsplit::store {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class SiteStore : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(site_->write_label(), std::nullopt); }

  ChunkRef put(ByteView bytes) { return client_.put_chunk(bytes, Grace::of_attempt, 1); }
  MaintenanceReport pass(const std::vector<ChunkRef>& live) {
    return Maintenance(client_, {}, site_.get(), follows_recovery_).run([&] { return live; });
  }
  /// A put doesn't wait for its third pointer.
  ChunkRef put_everywhere(ByteView bytes) {
    const ChunkRef chunk = put(bytes);
    EXPECT_TRUE(eventually([&] { return pointers(chunk) == 3; }));
    return chunk;
  }
  size_t pointers(const ChunkRef& chunk) const {
    return std::ranges::count_if(std::array{0, 1, 2}, [&](size_t node) {
      return exists(cluster_.file(node, chunk)) && read_pointer(chunk.digest, read_file(cluster_.file(node, chunk)));
    });
  }
  std::vector<SiteObject> objects() const { return site_->list({}); }
  fs::path only_file() const { return folder_.path() / "ours" / name_of(objects().at(0)); }
  Bytes ask(size_t node, const Request& request) const {
    NodeSet nodes(cluster_.refs, cluster_.credentials, {});
    return call(nodes, node, encode_request(request), {});
  }

  SiteObject add_object(const ChunkRef& chunk, ByteView bytes) const {
    const SiteObject object{chunk, random_nonce()};
    const fs::path file = folder_.path() / "ours" / name_of(object);
    fs::create_directory(file.parent_path());
    write_file_durably(file, bytes);
    return object;
  }
  void while_unmounted(const std::function<void()>& action) const {
    const ScratchDirectory away;
    fs::rename(folder_.path() / "ours", away.path() / "ours");
    action();
    fs::rename(away.path() / "ours", folder_.path() / "ours");
  }
  /// Returns once the client has connected again.
  void restart_with(size_t node, std::shared_ptr<Site> site) {
    cluster_.restart_with(node, std::move(site));
    ASSERT_TRUE(eventually([&] { return !error_of([&] { Maintenance(client_).want_repair(node); }); }));
  }
  static std::shared_ptr<Site> site_at(const fs::path& location) {
    return std::make_shared<Site>(
        SiteOptions{.location = location, .cluster = [] { return "ours"; }, .trusts_workers = false});
  }

  bool follows_recovery_ = false;
  const Bytes bytes_ = net::random_bytes(4 * kLargeBytes + 5);
  ScratchDirectory folder_;
  const std::shared_ptr<Site> site_ = site_at(folder_.path());
  TestCluster cluster_{3, {.site = site_, .cache_bytes = 0, .brief_grace = {}, .named_grace = {}, .lasting_grace = {}}};
  Client client_{cluster_.refs, cluster_.credentials, {.hedge_after = std::chrono::seconds(20)}};
};

TEST(Proof, GivesTheChunkAtEveryLength) {
  for (size_t size = 0; size < 200; ++size) {
    const Bytes bytes = net::random_bytes(size);
    EXPECT_EQ(chunk_proved_by(proof_of(bytes)), chunk_of(bytes));
  }
}

TEST(SiteBucket, GivesNoPassThatCouldWriteOtherBytesLater) {
  Site site({.location = "s3://bucket",
             .account = s3::Account{{{"http://127.0.0.1:1"}}, {"name", "secret"}},
             .cluster = [] { return "ours"; },
             .trusts_workers = false});
  EXPECT_EQ(error_of([&] { site.pass_to_write({}, ""); }), ErrorKind::invalid);
}

TEST(SiteWay, WaitsLongerForAFolderThatIsOnlyLate) {
  SiteWay way({.silence = std::chrono::milliseconds(500)});
  const auto late = [](const Moved&) { std::this_thread::sleep_for(std::chrono::milliseconds(800)); };
  EXPECT_TRUE(eventually([&] { return !error_of([&] { way.go(/*is_folder=*/true, "file", late); }); }));
}

TEST(Pointer, IsNoneOnceAnyBitIsWrong) {
  const SiteObject object{{digest_of("x"), kMaxChunkBytes}, random_nonce()};
  const Bytes text = pointer_to(object);
  EXPECT_EQ(read_pointer(object.chunk.digest, text), object);
  EXPECT_FALSE(read_pointer(digest_of("y"), text));
  for (size_t bit = 0; bit < 8 * text.size(); ++bit) {
    Bytes damaged = text;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    EXPECT_FALSE(read_pointer(object.chunk.digest, damaged));
  }
}

TEST_F(SiteStore, HoldsUsersLargeDataOnceAndGivesBackAnyPart) {
  const ChunkRef chunk = put_everywhere(bytes_);
  put(bytes_);
  put("small");
  client_.put_chunk(net::random_bytes(kLargeBytes), Grace::brief);
  EXPECT_THAT(objects(), SizeIs(1));
  EXPECT_EQ(read_file(only_file()), bytes_);
  EXPECT_EQ(client_.read_chunk(chunk), bytes_);
  EXPECT_THAT(client_.missing({&chunk, 1}), IsEmpty());
  for (const StridedRange range :
       {StridedRange{7, 100}, {7, 2 * kLargeBytes}, {7, 10, 100, 20}, {7, 500, 1000, 1000}}) {
    Bytes window(range.end() - range.offset, '\0'), expected = window;
    client_.read(chunk, {&range, 1}, window);
    for_each_range({&range, 1}, [&](uint64_t at, uint64_t size) { expected.replace(at - 7, size, bytes_, at, size); });
    EXPECT_EQ(window, expected);
  }
}

TEST_F(SiteStore, TellsNothingToOneWhoKnowsOnlyADigest) {
  const Possession guess{put_everywhere(bytes_).digest, proof_of(net::random_bytes(bytes_.size()))};
  EXPECT_EQ(error_of([&] { ask(0, ReserveRequest{guess}); }), ErrorKind::denied);
  EXPECT_EQ(error_of([&] { ask(0, LocateRequest{guess}); }), ErrorKind::denied);
  EXPECT_EQ(error_of([&] { ask(0, PointRequest{objects().at(0)}); }), ErrorKind::not_found);
}

TEST_F(SiteStore, DeletesAnObjectOnlyOnceEveryNodeHasLetItGo) {
  const ChunkRef kept = put_everywhere(net::random_bytes(kLargeBytes));
  put_everywhere(bytes_);
  write_file_durably(folder_.path() / "ours/notes", "an admin's");
  cluster_.stop(2);
  for (int i = 0; i < 3; ++i) pass({kept});
  EXPECT_THAT(objects(), SizeIs(2));
  cluster_.start(2);
  EXPECT_TRUE(eventually([&] { return pass({kept}).site_bytes == kept.bytes; }));
  EXPECT_THAT(objects(), ElementsAre(testing::Field(&SiteObject::chunk, kept)));
  EXPECT_TRUE(exists(folder_.path() / "ours/notes"));
}

TEST_F(SiteStore, SparesAnObjectWhoseWriterHasYetToReport) {
  const auto reserved = codec::decode<Reservation>(ask(0, ReserveRequest{{digest_of(bytes_), proof_of(bytes_)}}));
  SiteVisitor({}).write(reserved.fresh.pass, bytes_);
  for (int i = 0; i < 3; ++i) pass({});
  EXPECT_THAT(objects(), SizeIs(1));
  cluster_.start(0);
  EXPECT_TRUE(eventually([&] { return pass({}).site_bytes == 0; }));
  EXPECT_THROW(ask(0, PointRequest{.object = reserved.fresh.object, .reservation = reserved.id}), Error);
}

TEST_F(SiteStore, SparesWhatABackupHolds) {
  put_everywhere(bytes_);
  Maintenance(client_).hold(1000);
  for (int i = 0; i < 3; ++i) pass({});
  EXPECT_THAT(objects(), SizeIs(1));
}

TEST_F(SiteStore, RepairCopiesPointers) {
  const ChunkRef chunk = put_everywhere(bytes_);
  cluster_.restart_empty(0);
  cluster_.corrupt(1, chunk);
  Maintenance(client_).scrub(1, Instant::max());
  EXPECT_TRUE(eventually([&] { return pass({chunk}).short_of_copies == 0; }));
  EXPECT_EQ(pointers(chunk), 3);
  EXPECT_THAT(objects(), SizeIs(1));
}

TEST_F(SiteStore, AnObjectOutlivesAllItsNodesDisks) {
  const ChunkRef chunk = put_everywhere(bytes_);
  for (size_t node = 0; node < 3; ++node) cluster_.restart_empty(node);
  ASSERT_TRUE(eventually([&] { return pass({chunk}).unreachable_nodes.empty(); }));
  EXPECT_TRUE(eventually([&] { return pass({chunk}).short_of_copies == 0 && objects().size() == 1; }));
  EXPECT_TRUE(client_.read_chunk(chunk) == bytes_);
}

TEST_F(SiteStore, ARestoreOfAllNodesSparesNewerObjects) {
  follows_recovery_ = true;
  add_object(chunk_of(bytes_), bytes_);
  for (size_t node = 0; node < 3; ++node) cluster_.start(node);
  ASSERT_TRUE(eventually([&] { return pass({}).unreachable_nodes.empty(); }));
  EXPECT_THAT(objects(), SizeIs(1));
}

TEST_F(SiteStore, AfterARecoveryOnlyLaterObjectsAreDeleted) {
  const ChunkRef earlier = put_everywhere(bytes_);
  follows_recovery_ = true;
  for (size_t node = 0; node < 3; ++node) restart_with(node, site_);
  put_everywhere(net::random_bytes(kLargeBytes));
  for (int i = 0; i < 4; ++i) pass({});
  EXPECT_THAT(objects(), ElementsAre(testing::Field(&SiteObject::chunk, earlier)));
  follows_recovery_ = false;
  EXPECT_EQ(pass({}).site_bytes, 0);
}

TEST_F(SiteStore, AfterARecoveryStoringAChunkAgainAndDroppingItLeavesItsEarlierObject) {
  const ChunkRef chunk = put_everywhere(bytes_);
  const fs::path earlier = only_file();
  follows_recovery_ = true;
  for (size_t node = 0; node < 3; ++node) {
    fs::remove(cluster_.file(node, chunk));
    restart_with(node, site_);
  }
  put_everywhere(bytes_);
  for (int i = 0; i < 4; ++i) pass({chunk});
  for (int i = 0; i < 4; ++i) pass({});
  EXPECT_TRUE(exists(earlier));
}

TEST_F(SiteStore, AChunkWithoutPointersIsNotLostWhileTheFolderIsAway) {
  const ChunkRef chunk = put_everywhere(bytes_);
  for (size_t node = 0; node < 3; ++node) fs::remove(cluster_.file(node, chunk));
  while_unmounted([&] {
    EXPECT_EQ(error_of([&] { client_.read_chunk(chunk); }), ErrorKind::unavailable);
    EXPECT_THAT(pass({chunk}).lost, IsEmpty());
  });
  EXPECT_TRUE(client_.read_chunk(chunk) == bytes_);
}

TEST_F(SiteStore, AChunkOutlivesAllItsPointers) {
  const ChunkRef chunk = put_everywhere(bytes_);
  const fs::path unvouched = only_file();
  for (size_t node = 0; node < 3; ++node) fs::remove(cluster_.file(node, chunk));
  EXPECT_TRUE(client_.read_chunk(chunk) == bytes_);
  EXPECT_THAT(pass({chunk}).lost, IsEmpty());
  EXPECT_EQ(pass({chunk}).short_of_copies, 0);
  EXPECT_EQ(pointers(chunk), 3);
  EXPECT_FALSE(exists(unvouched));
  EXPECT_TRUE(client_.read_chunk(chunk) == bytes_);
}

TEST_F(SiteStore, ACheckpointThatIsReleasedDuringAPassIsNotStoredAgain) {
  std::vector live{put_everywhere(bytes_)};
  for (size_t node = 0; node < 3; ++node) fs::remove(cluster_.file(node, live[0]));
  const MaintenanceReport report = Maintenance(client_, {}, site_.get()).run([&] { return std::exchange(live, {}); });
  EXPECT_EQ(report.copies_made + report.short_of_copies, 0);
}

TEST_F(SiteStore, PointersToADamagedObjectGiveWayToAGoodOneHoweverManyTheyAre) {
  const ChunkRef chunk = put_everywhere(bytes_);
  for (size_t stale = 1; stale <= 3; ++stale) {
    const Bytes pointer = pointer_to(add_object(chunk, net::random_bytes(chunk.bytes)));
    for (size_t node = 0; node < stale; ++node) write_file_durably(cluster_.file(node, chunk), pointer);
    for (int i = 0; i < 3; ++i) EXPECT_THAT(pass({chunk}).lost, IsEmpty());
    ASSERT_THAT(objects(), SizeIs(1));
    EXPECT_TRUE(read_file(only_file()) == bytes_);
    EXPECT_EQ(pointers(chunk), 3);
  }
}

TEST_F(SiteStore, RepairPrefersANodesBytesToAPointerToADamagedObject) {
  const ChunkRef chunk = put_everywhere(bytes_);
  write_file_durably(only_file(), net::random_bytes(chunk.bytes));
  write_file_durably(cluster_.file(0, chunk), bytes_);
  fs::remove(cluster_.file(1, chunk));
  for (int i = 0; i < 2; ++i) pass({chunk});
  EXPECT_EQ(cluster_.good_copies(chunk), 3);
}

TEST_F(SiteStore, APassNamesAnObjectThatIsCutShortOrGoneWithItsFolder) {
  const ChunkRef chunk = put_everywhere(bytes_);
  const fs::path file = only_file();
  write_file_durably(file, bytes_.substr(1));
  EXPECT_THAT(pass({chunk}).lost, ElementsAre(chunk));
  fs::remove_all(file.parent_path());
  EXPECT_THAT(pass({chunk}).lost, ElementsAre(chunk));
}

TEST_F(SiteStore, AScrubHashesObjectsAndFailsIfItCannot) {
  const ChunkRef chunk = put_everywhere(bytes_);
  write_file_durably(only_file(), net::random_bytes(chunk.bytes));
  while_unmounted([&] { EXPECT_THROW(Maintenance(client_).scrub(0, Instant::max()), Error); });
  for (size_t node = 0; node < 3; ++node) Maintenance(client_).scrub(node, Instant::max());
  EXPECT_THAT(pass({chunk}).lost, ElementsAre(chunk));
}

TEST_F(SiteStore, AnUploadSkipsNoChunkWhoseObjectCannotBeLookedAt) {
  const ChunkRef chunk = client_.put_chunk(bytes_, Grace::sent, kUsersData);
  EXPECT_THAT(client_.missing({&chunk, 1}, Grace::sent, kUsersData), IsEmpty());
  while_unmounted([&] { EXPECT_THAT(client_.missing({&chunk, 1}, Grace::sent, kUsersData), ElementsAre(chunk)); });
}

TEST_F(SiteStore, AnOutputThatEqualsADeletedObjectIsWrittenAgain) {
  const ChunkRef chunk = put_everywhere(bytes_);
  fs::remove(only_file());
  put(bytes_);
  EXPECT_TRUE(client_.read_chunk(chunk) == bytes_);
}

TEST_F(SiteStore, SparesWhatABackupHoldsThoughBytesHaveReplacedItsPointers) {
  const ChunkRef chunk = put_everywhere(bytes_);
  Maintenance(client_).hold(1000);
  client_.put_chunk(bytes_);
  ASSERT_TRUE(eventually([&] { return cluster_.good_copies(chunk) == 3; }));
  for (int i = 0; i < 3; ++i) pass({});
  EXPECT_THAT(objects(), SizeIs(1));
}

TEST_F(SiteStore, ARestoreSparesTheObjectsThatAreNewerThanItsBackup) {
  follows_recovery_ = true;
  add_object(chunk_of(bytes_), bytes_);
  for (size_t node = 0; node < 2; ++node) cluster_.start(node);
  cluster_.restart_empty(2);
  Client({cluster_.refs[2]}, cluster_.credentials).put_chunk("from repair");
  cluster_.start(2);
  ASSERT_TRUE(eventually([&] { return pass({}).unreachable_nodes.empty(); }));
  EXPECT_THAT(objects(), SizeIs(1));
}

TEST_F(SiteStore, APassDoesNotCountIfANodeCannotCheckItsPointers) {
  const ChunkRef chunk = put_everywhere(bytes_);
  add_object(chunk, bytes_);
  const ScratchDirectory bare;
  restart_with(0, site_at(bare.path()));
  EXPECT_THAT(pass({chunk}).site_failure, testing::HasSubstr("node0"));
  EXPECT_EQ(Maintenance(client_).loss_after_repair(0), std::nullopt);
}

TEST_F(SiteStore, RepairWaitsForANodeThatLacksTheMount) {
  const ChunkRef large = put_everywhere(bytes_), small = cluster_.put_everywhere(client_);
  const ScratchDirectory bare;
  restart_with(0, site_at(bare.path()));
  for (const ChunkRef& chunk : {large, small}) fs::remove(cluster_.file(0, chunk));
  EXPECT_EQ(pass({large, small}).short_of_copies, 1);
  EXPECT_EQ(cluster_.good_copies(small), 3);
  restart_with(0, site_);
  EXPECT_EQ(pass({large, small}).short_of_copies, 0);
  EXPECT_EQ(pointers(large), 3);
}

TEST_F(SiteStore, ANodeThatWasForgottenInAMoveIsFoundBeforeAnyWrite) {
  EXPECT_NO_THROW(Maintenance(client_).compare_sites());
  const ScratchDirectory moved;
  fs::copy(folder_.path(), moved.path(), fs::copy_options::recursive);
  restart_with(2, site_at(moved.path()));
  EXPECT_THAT([&] { Maintenance(client_).compare_sites(); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("node2")));
  EXPECT_EQ(std::ranges::distance(fs::directory_iterator(folder_.path() / "ours")), 1);
}

TEST_F(SiteStore, NodesThatWereForgottenInAMoveConfirmNothingInTheOldLocation) {
  const ScratchDirectory moved;
  fs::copy(folder_.path(), moved.path(), fs::copy_options::recursive);
  restart_with(2, site_at(moved.path()));
  EXPECT_GE(cluster_.good_copies(put(bytes_)), 2);
  EXPECT_THAT(codec::decode<SiteReport>(ask(2, SiteTroubleRequest{})).complaint, testing::HasSubstr("`location`"));
}

TEST_F(SiteStore, AnObjectThatVanishesIsLostUntilItIsRestored) {
  const ChunkRef chunk = put_everywhere(bytes_);
  const fs::path file = only_file();
  fs::remove(file);
  EXPECT_THAT(pass({chunk}).lost, ElementsAre(chunk));
  EXPECT_THAT(client_.missing({&chunk, 1}), ElementsAre(chunk));
  write_file_durably(file, bytes_);
  EXPECT_EQ(pass({chunk}).short_of_copies, 0);
  EXPECT_EQ(pointers(chunk), 3);
  EXPECT_EQ(client_.read_chunk(chunk), bytes_);
}

TEST_F(SiteStore, ADamagedObjectGivesNoBytesAndCanBeStoredAgain) {
  const ChunkRef chunk = put_everywhere(bytes_);
  for (const bool is_noticed : {false, true}) {
    write_file_durably(only_file(), net::random_bytes(bytes_.size()));
    Bytes part(kLargeBytes, '\0');
    if (is_noticed) {
      EXPECT_EQ(error_of([&] { client_.read({{chunk}}, 1, part); }), ErrorKind::not_found);
    }
    put(bytes_);
    EXPECT_EQ(client_.read_chunk(chunk), bytes_);
    ASSERT_TRUE(eventually([&] { return pass({chunk}).site_bytes == chunk.bytes; }));
  }
}

TEST_F(SiteStore, AnUploadDoesNotSkipAChunkWhoseObjectIsCutShort) {
  const ChunkRef chunk = put_everywhere(bytes_);
  EXPECT_THAT(client_.missing({&chunk, 1}, Grace::sent, kUsersData), IsEmpty());
  write_file_durably(only_file(), bytes_.substr(1));
  EXPECT_THAT(client_.missing({&chunk, 1}, Grace::sent, kUsersData), ElementsAre(chunk));
}

TEST_F(SiteStore, AnUploadDoesNotSkipAChunkInSteadyUseWhoseObjectIsOverwritten) {
  const ChunkRef chunk = client_.put_chunk(bytes_, Grace::sent, kUsersData);
  EXPECT_TRUE(eventually([&] { return pointers(chunk) == 3; }));
  EXPECT_THAT(client_.missing({&chunk, 1}, Grace::sent, kUsersData), IsEmpty());
  const std::optional<std::string> before = site_->version(objects().at(0));
  while (site_->version(objects().at(0)) == before) write_file_durably(only_file(), net::random_bytes(bytes_.size()));
  EXPECT_THAT(client_.missing({&chunk, 1}, Grace::sent, kUsersData), ElementsAre(chunk));
  client_.put_chunk(bytes_, Grace::sent, kUsersData);
  EXPECT_THAT(client_.missing({&chunk, 1}, Grace::sent, kUsersData), IsEmpty());
  EXPECT_EQ(client_.read_chunk(chunk), bytes_);
}

TEST_F(SiteStore, ANodeHashesAnObjectThatItHasNotUsedSinceItsStart) {
  const ChunkRef chunk = put_everywhere(bytes_);
  write_file_durably(only_file(), net::random_bytes(bytes_.size()));
  cluster_.start(0);
  EXPECT_EQ(ask(0, KeepRequest{{chunk}, Grace::sent, kUsersData}), Bytes(1, 0));
}

TEST_F(SiteStore, ABareMountPointTakesNoWriteAndProvesNoLoss) {
  const ChunkRef chunk = put_everywhere(bytes_);
  const ScratchDirectory away;
  fs::rename(folder_.path() / "ours", away.path() / "ours");
  EXPECT_EQ(error_of([&] { client_.read_chunk(chunk); }), ErrorKind::unavailable);
  EXPECT_GE(cluster_.good_copies(put(net::random_bytes(kLargeBytes))), 2);
  const MaintenanceReport report = pass({chunk});
  EXPECT_THAT(report.lost, IsEmpty());
  EXPECT_THAT(report.site_failure, testing::HasSubstr("Is it mounted"));
  EXPECT_TRUE(fs::is_empty(folder_.path()));
  fs::rename(away.path() / "ours", folder_.path() / "ours");
  EXPECT_EQ(Client(cluster_.refs, cluster_.credentials).read_chunk(chunk), bytes_);
}

TEST_F(SiteStore, IsUsedOnceMostNodesHaveIt) {
  cluster_.restart_with(0, nullptr);
  const ChunkRef chunk = Client(cluster_.refs, cluster_.credentials).put_chunk(bytes_, Grace::lasting, kUsersData);
  EXPECT_EQ(pointers(chunk), 2);
  EXPECT_EQ(pass({chunk}).short_of_copies, 1);
  EXPECT_EQ(cluster_.good_copies(chunk), 0);
  restart_with(0, site_);
  EXPECT_EQ(pass({chunk}).short_of_copies, 0);
  restart_with(0, nullptr);
  restart_with(1, nullptr);
  EXPECT_GE(cluster_.good_copies(put(net::random_bytes(kLargeBytes))), 2);
  EXPECT_EQ(client_.read_chunk(chunk), bytes_);
}

TEST_F(SiteStore, ManyWritersOfOneChunkLeaveAtMostOneObjectForEachNode) {
  parallel_for(16, 16, [&](size_t) { put(bytes_); });
  const ChunkRef chunk = chunk_of(bytes_);
  EXPECT_TRUE(eventually([&] { return pass({chunk}).site_bytes <= 3 * chunk.bytes; }));
  EXPECT_EQ(pointers(chunk), 3);
  for (size_t node = 0; node < 3; ++node) EXPECT_EQ(ask(node, ReadRequest{chunk, 0, chunk.bytes}), bytes_);
}

}  // namespace
}  // namespace loomsplit::store
