#include "launch/etcd_log.h"

#include "base/file.h"
#include "launch/etcd_database.h"
#include "state/membership.h"
#include "unit/net/helpers.h"
#include "unit/state/etcd_server.h"

namespace loomsplit::launch {
namespace {

TEST(EtcdLog, TellsTheVotersWithOrWithoutSnapshots) {
  for (const char* snapshots : {"--snapshot-count=1000", "--snapshot-count=2"}) {
    state::EtcdServer server(1, {snapshots});
    state::Etcd etcd(server.options());
    state::Membership membership(server.options());
    LogReader reader(server.log_folder(0));
    const std::set<uint64_t> founder = {membership.list().at(0).id};
    const auto after_writes = [&] {
      for (int i = 0; i < 8; ++i) etcd.put("key", "");
      return reader.catch_up();
    };
    const LogSummary before = after_writes();
    EXPECT_EQ(before.voters, founder);
    const net::ReservedPort silent;
    membership.add_learner(fmt::format("http://127.0.0.1:{}", silent.number()));
    const LogSummary after = after_writes();
    EXPECT_EQ(after.voters, founder);
    EXPECT_GT(after.end, before.end);
    server.kill();
    EXPECT_EQ(LogReader(server.log_folder(0)).catch_up().crc, reader.catch_up().crc);
  }
}

TEST(EtcdLog, TellsUsersChangesFromUpkeep) {
  using state::TransactionOp;
  state::EtcdServer server;
  const auto after = [&](const state::Transaction& transaction) {
    state::Etcd(server.options()).commit(transaction, Clock::now() + kPatience);
    return LogReader(server.log_folder(0)).catch_up();
  };
  const TransactionOp beat = TransactionOp::put("election/beat", "api/users/ada");
  LogSummary before = after({.then = {beat}});
  for (const TransactionOp& change : {TransactionOp::put("any", Bytes(300, 'x')), TransactionOp::erase("any")}) {
    const LogSummary changed = after({.then = {beat, change}});
    EXPECT_TRUE(lacks(before.term_ends, changed.last_change));
    server.kill();
    server.start();
    state::Membership(server.options()).commit_idle_entry();
    before = after({.when = {state::Compare::absent("none")}, .then = {beat, TransactionOp::get("any")}});
    EXPECT_GT(before.end.term, changed.end.term);
    EXPECT_EQ(before.last_change, changed.last_change);
    EXPECT_FALSE(lacks(before.term_ends, changed.last_change));
    EXPECT_TRUE(lacks(before.term_ends, {changed.end.term, before.end.index}));
  }
}

TEST(EtcdLog, ContinuesAnEarlierCopyButNotOneWithOtherEntriesOfTheSameTerms) {
  const auto write = [](state::EtcdServer& server, const char* value) {
    state::Etcd etcd(server.options());
    for (int i = 0; i < 4; ++i) etcd.put("key", value, Clock::now() + kPatience);
    server.kill();
    return last_entries(server.log_folder(0)).value();
  };
  state::EtcdServer server;
  const std::filesystem::path data = server.log_folder(0).parent_path(), copy = data.string() + ".copy";
  const LogStretch shared = write(server, "shared");
  std::filesystem::copy(data, copy, std::filesystem::copy_options::recursive);
  server.start();
  const ChangeSums shared_changes = LogReader(server.log_folder(0)).catch_up().change_sums;
  const LogStretch given_up = write(server, "one");
  const LogSummary lost = LogReader(server.log_folder(0)).catch_up();
  EXPECT_FALSE(contradicts(lost.change_sums, shared_changes));
  EXPECT_TRUE(has_committed(server.log_folder(0), shared));

  std::filesystem::remove_all(data);
  std::filesystem::rename(copy, data);
  EXPECT_FALSE(has_committed(server.log_folder(0), given_up));
  for (int start = 0; start < 3; ++start) {
    server.start();
    write(server, "two");
  }
  const LogSummary kept = LogReader(server.log_folder(0)).catch_up();
  EXPECT_FALSE(lacks(kept.term_ends, lost.last_change)) << "so terms don't tell";
  EXPECT_TRUE(contradicts(kept.change_sums, lost.change_sums));
  EXPECT_FALSE(contradicts(kept.change_sums, shared_changes));
  EXPECT_TRUE(has_committed(server.log_folder(0), shared));
  EXPECT_FALSE(has_committed(server.log_folder(0), given_up));
}

TEST(EtcdLog, IsMadeAsLongAsItsDatabaseForAForcedStart) {
  namespace fs = std::filesystem;
  state::EtcdServer server(1, {"--backend-batch-limit=1"});
  const fs::path log = server.log_folder(0), early = log.string() + ".early", database = log.parent_path() / "snap/db";
  const auto write = [&] {
    state::Etcd etcd(server.options());
    for (int i = 0; i < 20; ++i) etcd.put("consistent_index", Bytes(8, '\x7f'), Clock::now() + kPatience);
    server.kill();
    return LogReader(log).catch_up().end.index;
  };
  const uint64_t early_end = write();
  fs::copy(log, early);
  server.start();
  const uint64_t end = write(), applied = applied_index(database);
  ASSERT_GT(applied, early_end);
  ASSERT_LE(applied, end);
  fs::remove_all(log);
  fs::rename(early, log);
  commit_every_entry(log);
  EXPECT_EQ(LogReader(log).catch_up().end.index, applied);

  Bytes damaged = read_file(database);
  write_file_durably(database, damaged.replace(0, 100, 100, 'x'));
  EXPECT_GT(applied_index(database), early_end) << "the second page serves as well";
  write_file_durably(database, damaged.substr(0, 2 * getpagesize()));
  EXPECT_THROW(applied_index(database), Error);
}

TEST(EtcdLog, AMemberThatAbstainsLeadsOnlyLaterTerms) {
  state::EtcdServer server;
  state::Etcd etcd(server.options());
  etcd.put("key", "value");
  server.kill();
  abstain_through(server.log_folder(0), 70);
  abstain_through(server.log_folder(0), 9);
  server.start();
  EXPECT_EQ(etcd.get("key", Clock::now() + kPatience).value().value, "value");
  EXPECT_TRUE(eventually([&] { return LogReader(server.log_folder(0)).catch_up().end.term > 70; }));
}

}  // namespace
}  // namespace loomsplit::launch
