#include "store/maintenance.h"

#include <atomic>

#include "store/placement.h"
#include "store/sweep_guard.h"
#include "unit/store/test_cluster.h"

namespace loomsplit::store {
namespace {

using Chunks = std::vector<ChunkRef>;

/// A brief grace is over as soon as the next sweep begins.
const NodeOptions kNoBriefGrace{.cache_bytes = 0, .brief_grace = 0s};

MaintenanceReport maintain(Client& client, const Chunks& live) {
  return Maintenance(client).run([&] { return live; });
}

Chunks put_many(const TestCluster& cluster, Client& client, size_t count, Grace grace = Grace::brief) {
  Chunks chunks;
  while (chunks.size() < count) chunks.push_back(cluster.put_everywhere(client, grace));
  client.missing(chunks, grace);
  return chunks;
}

TEST(Repair, CountsForANodeOnlyIfItIsWholeAndBeganAfterTheNodeStarted) {
  TestCluster cluster(3);
  Client client(cluster.refs, cluster.credentials);
  const Chunks live = put_many(cluster, client, 3);
  const auto was_repaired = [&] {
    bool repaired = false;
    EXPECT_TRUE(
        eventually([&] { return !error_of([&] { repaired = Maintenance(client).loss_after_repair(0) == ""; }); }));
    return repaired;
  };
  Maintenance(client).run([&] {
    cluster.start(0);
    EXPECT_FALSE(was_repaired());
    return live;
  });
  EXPECT_FALSE(was_repaired());

  cluster.restart_empty(0);
  cluster.start(0, /*capacity_bytes=*/1500);
  EXPECT_FALSE(was_repaired());
  EXPECT_EQ(maintain(client, live).short_of_copies, 2);
  EXPECT_FALSE(was_repaired());

  cluster.start(0);
  EXPECT_FALSE(was_repaired());
  const auto yes = [] { return true; };
  Maintenance(client).run([&] { return live; }, {}, yes, {}, {}, /*awaits_names=*/yes);
  EXPECT_FALSE(was_repaired());
  maintain(client, live);
  EXPECT_TRUE(was_repaired());

  Maintenance(client).run([&] {
    Maintenance(client).want_repair(0);
    return live;
  });
  EXPECT_FALSE(was_repaired());
}

TEST(Collection, SparesWhatWasStoredBeforeOrJustAfterAHold) {
  TestCluster cluster(3, kNoBriefGrace);
  Client client(cluster.refs, cluster.credentials);
  put_many(cluster, client, 1);
  Maintenance(client).hold(0);
  EXPECT_TRUE(eventually([&] { return maintain(client, {}).copies_removed > 0; }));

  const ChunkRef before = put_many(cluster, client, 1).front();
  Maintenance(client).hold(3600);
  const ChunkRef after = put_many(cluster, client, 1).front();
  maintain(client, {});
  EXPECT_EQ(cluster.good_copies(before), 3);
  EXPECT_EQ(cluster.good_copies(after), 3);
  cluster.stop(0);
  EXPECT_EQ(error_of([&] { Maintenance(client).hold(1); }), ErrorKind::unavailable);
}

TEST(Collection, AHoldOutlastsARestartAndThenEnds) {
  TestCluster cluster(1, {.brief_grace = 0s, .lasting_grace = 0s});
  const auto put = [&](ByteView bytes) { return Client(cluster.refs, cluster.credentials).put_chunk(bytes); };
  const auto removed_after_restart = [&] {
    cluster.start(0);
    Client client(cluster.refs, cluster.credentials);
    return maintain(client, {}).copies_removed;
  };
  Client client(cluster.refs, cluster.credentials);
  put("before");
  Maintenance(client).hold(3600);
  Maintenance(client).hold(0);
  EXPECT_EQ(removed_after_restart(), 0);
  put("just after");
  Client later(cluster.refs, cluster.credentials);
  EXPECT_EQ(maintain(later, {}).copies_removed, 0);

  const std::filesystem::path file = cluster.directory(0) / "HOLD";
  write_file_durably(file, "damaged");
  EXPECT_EQ(removed_after_restart(), 0);
  write_file_durably(file, "loomsplit hold 1\n0 0\n");
  EXPECT_EQ(removed_after_restart(), 2);
  EXPECT_FALSE(std::filesystem::exists(file));
}

TEST(Collection, AHoldDoesNotRenewAnEarlierOneOnGarbageUnlessThatIsUsedAgain) {
  for (const auto& [restarts, revives] : {std::pair(false, false), {true, false}, {true, true}}) {
    TestCluster cluster(1, {.brief_grace = 0s, .lasting_grace = 0s});
    Client client(cluster.refs, cluster.credentials);
    const ChunkRef garbage = client.put_chunk("garbage"), live = client.put_chunk("live");
    Maintenance(client).hold(2);
    maintain(client, {live});
    Maintenance(client).hold(3600);
    if (revives) client.put_chunk("garbage");
    if (restarts) cluster.start(0);
    std::this_thread::sleep_for(3100ms);  // A restart rounds the time up.
    Client later(cluster.refs, cluster.credentials);
    maintain(later, {});
    EXPECT_EQ(cluster.good_copies(garbage), revives ? 1 : 0) << restarts;
    EXPECT_EQ(cluster.good_copies(live), 1);
  }
}

TEST(SweepGuard, SparesWhatHadGraceAtAnyTimeInTheSweep) {
  SweepGuard guard;
  const Instant start;
  const Digest digest = digest_of("a");
  EXPECT_FALSE(guard.may_remove(0, digest));
  guard.protect(digest, {start + 60s});
  guard.protect(digest, {start + 1s});
  const uint64_t early = guard.begin_sweep(start + 59s);
  EXPECT_FALSE(guard.may_remove(early, digest));
  const uint64_t late = guard.begin_sweep(start + 60s);
  EXPECT_FALSE(guard.may_remove(early, digest));
  EXPECT_TRUE(guard.may_remove(late, digest));
  guard.protect(digest, {start + 61s});
  EXPECT_FALSE(guard.may_remove(late, digest));
}

TEST(SweepGuard, InAHurrySparesOnlyWhatIsFirmOrHasAHolderLeft) {
  SweepGuard guard;
  const Instant start, hour = start + 1h;
  const auto spared = [&](Duration when, const absl::flat_hash_set<Claim>& attempts) {
    const uint64_t sweep = guard.begin_sweep(start + when);
    guard.protect(digest_of("n"), {hour, start + when, 9});
    guard.hurry(sweep + 1, {});
    guard.hurry(sweep, attempts);
    std::string names;
    for (const char* name : {"f", "a", "s", "r", "n"}) names += guard.may_remove(sweep, digest_of(name)) ? "" : name;
    return names;
  };
  guard.protect(digest_of("f"), {hour, start + 10s});
  guard.protect(digest_of("a"), {hour, start, 1});
  guard.protect(digest_of("a"), {hour, start, 2});
  guard.protect(digest_of("s"), {hour, start, 3});
  guard.expect_more_from(3, start + 20s);
  guard.protect(digest_of("r"), {hour, start, SweepGuard::kEarlierHolders});
  EXPECT_EQ(spared(1s, {1, 2}), "fasrn");
  EXPECT_EQ(spared(11s, {2, 4}), "asrn");
  EXPECT_EQ(spared(12s, {4}), "sn");
  EXPECT_EQ(spared(21s, {4}), "n");
}

TEST(Collection, InAHurryEndsTheGracesOfEndedAttemptsAndWholeUploadsButNoBackups) {
  const TestCluster cluster(1, {.named_grace = 0s});
  Client client(cluster.refs, cluster.credentials);
  const auto hurry = [&] {
    Maintenance(client).run([] { return std::vector<ChunkRef>(); }, {}, [] { return true; }, {},
                            [] { return std::vector{holder_for(1, 2)}; });
  };
  const ChunkRef ended = client.put_chunk("ended", Grace::of_attempt, holder_for(1, 1));
  const ChunkRef running = client.put_chunk("running", Grace::of_attempt, holder_for(1, 2));
  const ChunkRef under_way = client.put_chunk("under way", Grace::sent, 7),
                 whole = client.put_chunk("whole", Grace::sent, 7);
  client.missing({&whole, 1}, Grace::named, 7);
  hurry();
  EXPECT_EQ(client.missing(std::vector{ended, running, under_way, whole}, Grace::named), (std::vector{ended, whole}));

  const ChunkRef backed_up = client.put_chunk("backed up", Grace::of_attempt, holder_for(1, 1));
  Maintenance(client).hold(3600);
  hurry();
  EXPECT_EQ(cluster.good_copies(backed_up), 1);
}

TEST(Collection, RemovesOnlyDeadChunksWhoseGraceIsOver) {
  TestCluster cluster(1, kNoBriefGrace);
  Client client(cluster.refs, cluster.credentials);
  const ChunkRef live = client.put_chunk("live", Grace::brief);
  const ChunkRef dead = client.put_chunk("dead", Grace::brief);
  const ChunkRef uploaded = client.put_chunk("uploaded", Grace::lasting);
  const MaintenanceReport report = maintain(client, {live, live});
  EXPECT_EQ(report.copies_removed, 1);
  EXPECT_EQ(report.live_bytes, 4);
  EXPECT_EQ(client.missing(Chunks{live, dead, uploaded}), Chunks{dead});
}

TEST(Collection, SparesAChunkThatIsReusedDuringThePass) {
  TestCluster cluster(1, kNoBriefGrace);
  Client client(cluster.refs, cluster.credentials);
  client.put_chunk("put again", Grace::brief);
  const ChunkRef found_again = client.put_chunk("found again", Grace::brief);
  const MaintenanceReport report = Maintenance(client).run([&] {
    client.put_chunk("put again", Grace::brief);
    EXPECT_EQ(client.missing(Chunks{found_again}, Grace::brief), Chunks{});
    return Chunks{};
  });
  EXPECT_EQ(report.copies_removed, 0);
  EXPECT_EQ(maintain(client, {}).copies_removed, 2);
}

TEST(Collection, ADeposedSchedulersLateSweepRemovesNothing) {
  TestCluster cluster(3, kNoBriefGrace);
  Client client(cluster.refs, cluster.credentials);
  ChunkRef chunk;
  Maintenance(client).run([&] {
    // The old scheduler has read that nothing is live, and is paused while the new one works.
    chunk = cluster.put_everywhere(client, Grace::brief);
    maintain(client, {chunk});
    return Chunks{};
  });
  EXPECT_EQ(cluster.good_copies(chunk), 3);
}

TEST(Collection, GraceOutlastsARestart) {
  TestCluster cluster(1, kNoBriefGrace);
  const ChunkRef chunk = Client(cluster.refs, cluster.credentials).put_chunk("uploaded");
  cluster.start(0);
  Client client(cluster.refs, cluster.credentials);
  EXPECT_TRUE(maintain(client, {}).unreachable_nodes.empty());
  EXPECT_EQ(cluster.good_copies(chunk), 1);
}

TEST(Collection, RemovesNothingWithoutAListOfLiveChunks) {
  TestCluster cluster(1, kNoBriefGrace);
  Client client(cluster.refs, cluster.credentials);
  const ChunkRef chunk = client.put_chunk("a", Grace::brief);
  EXPECT_EQ(error_of([&] { Maintenance(client).run([]() -> Chunks { fail(ErrorKind::unavailable, "deposed"); }); }),
            ErrorKind::unavailable);
  EXPECT_EQ(cluster.good_copies(chunk), 1);
}

TEST(Collection, MakesRoomOnAFullNode) {
  TestCluster cluster(1, kNoBriefGrace);
  cluster.start(0, 10);
  Client client(cluster.refs, cluster.credentials);
  client.put("0123456789", Grace::brief);
  EXPECT_EQ(error_of([&] { client.put("more"); }), ErrorKind::refused);
  maintain(client, {});
  EXPECT_EQ(client.read(client.put("more")), "more");
}

TEST(Collection, NeverTakesAReferencedChunkFromRacingWriters) {
  TestCluster cluster(3, kNoBriefGrace);
  Client client(cluster.refs, cluster.credentials);
  // With no grace, a reference counts from just before the put, and sweeps that read earlier are still in flight.
  std::mutex mutex;
  Chunks live;
  const auto set_live = [&](Chunks chunks) {
    const std::lock_guard lock(mutex);
    live = std::move(chunks);
  };
  const LiveChunks get_live = [&] {
    const std::lock_guard lock(mutex);
    return live;
  };
  const auto sweep = [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) Maintenance(client).run(get_live, stop);
  };
  const std::jthread scheduler(sweep);
  const std::jthread deposed(sweep);
  for (int i = 0; i < 200; ++i) {
    const Bytes bytes = std::to_string(i % 2);
    const Chunks chunks{{digest_of(bytes), bytes.size()}};
    set_live(chunks);
    if (i % 3 == 0 || !client.missing(chunks, Grace::brief).empty()) client.put(bytes, Grace::brief);
    std::this_thread::sleep_for(i % 7 * 1ms);
    ASSERT_GE(cluster.good_copies(chunks[0]), 2) << i;
  }
}

TEST(Repair, RefillsAnEmptiedOrRolledBackDisk) {
  TestCluster cluster(3);
  Client client(cluster.refs, cluster.credentials);
  Chunks live = put_many(cluster, client, 5);
  const ScratchDirectory backup;
  std::filesystem::copy(cluster.directory(1), backup.path(), std::filesystem::copy_options::recursive);
  for (const ChunkRef& chunk : put_many(cluster, client, 5)) live.push_back(chunk);

  cluster.restart_empty(0);
  cluster.stop(1);
  std::filesystem::remove_all(cluster.directory(1));
  std::filesystem::copy(backup.path(), cluster.directory(1), std::filesystem::copy_options::recursive);
  cluster.start(1);

  const MaintenanceReport report = maintain(client, live);
  EXPECT_EQ(report.copies_made, 15);
  EXPECT_EQ(report.short_of_copies, 0);
  for (const ChunkRef& chunk : live) EXPECT_EQ(cluster.good_copies(chunk), 3);
}

TEST(Repair, RefillsADiskThatWasEmptiedUnderARunningNode) {
  TestCluster cluster(3);
  Client client(cluster.refs, cluster.credentials);
  const Chunks live = put_many(cluster, client, 3);
  std::filesystem::remove_all(cluster.directory(2));
  maintain(client, live);
  for (const ChunkRef& chunk : live) EXPECT_EQ(cluster.good_copies(chunk), 3);
}

TEST(Repair, ReplacesACopyThatTheScrubberFindsDamaged) {
  TestCluster cluster(3, {.scrub_pause = 10ms});
  Client client(cluster.refs, cluster.credentials);
  const ChunkRef chunk = cluster.put_everywhere(client);
  cluster.corrupt(0, chunk);
  EXPECT_TRUE(eventually([&] { return maintain(client, {chunk}), cluster.good_copies(chunk) == 3; }));
}

TEST(Repair, FollowsAChangedListOfNodes) {
  TestCluster cluster(6, kNoBriefGrace);
  Client before({cluster.refs.begin(), cluster.refs.begin() + 3}, cluster.credentials);
  const Chunks live = put_many(cluster, before, 40);
  Client after(cluster.refs, cluster.credentials);
  for (const ChunkRef& chunk : live) EXPECT_EQ(digest_of(after.read_chunk(chunk)), chunk.digest);

  const MaintenanceReport copying = maintain(after, live);
  EXPECT_GT(copying.copies_made, 0);
  EXPECT_EQ(copying.copies_removed, 0);
  EXPECT_EQ(maintain(after, live).copies_removed, copying.copies_made);
  for (const ChunkRef& chunk : live) EXPECT_EQ(cluster.good_copies(chunk), 3);
  EXPECT_EQ(after.missing(live), Chunks{});
}

TEST(Repair, KeepsAStrayThatIsTheLastGoodCopy) {
  TestCluster cluster(4, kNoBriefGrace);
  Client client(cluster.refs, cluster.credentials);
  const ChunkRef chunk = cluster.put_everywhere(client, Grace::brief);
  const std::vector<size_t> ranking = rank_nodes(cluster.refs, chunk.digest);
  Client({cluster.refs[ranking[3]]}, cluster.credentials).put(client.read_chunk(chunk), Grace::brief);
  for (size_t i = 0; i < 3; ++i) cluster.corrupt(ranking[i], chunk);
  for (int pass = 0; pass < 4; ++pass) maintain(client, {chunk});
  EXPECT_EQ(cluster.good_copies(chunk), 3);
}

TEST(Repair, ReportsWhatItCannotMend) {
  TestCluster cluster(3);
  Client client(cluster.refs, cluster.credentials);
  const ChunkRef kept = cluster.put_everywhere(client);
  const ChunkRef gone{digest_of("gone"), 4};
  EXPECT_EQ(maintain(client, {kept, gone}).lost, Chunks{gone});

  cluster.pause(0);
  cluster.restart_empty(1);
  const MaintenanceReport report = maintain(client, {kept, gone});
  EXPECT_EQ(report.unreachable_nodes, std::vector<std::string>{"node0"});
  EXPECT_EQ(report.copies_made, 1);
  EXPECT_EQ(report.short_of_copies, 2);
  EXPECT_EQ(report.lost, Chunks{});
}

}  // namespace
}  // namespace loomsplit::store
