#include "launch/etcd_log.h"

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
  const LogStretch given_up = write(server, "one");
  EXPECT_TRUE(has_committed(server.log_folder(0), shared));

  std::filesystem::remove_all(data);
  std::filesystem::rename(copy, data);
  EXPECT_FALSE(has_committed(server.log_folder(0), given_up));
  for (int start = 0; start < 3; ++start) {
    server.start();
    write(server, "two");
  }
  EXPECT_TRUE(has_committed(server.log_folder(0), shared));
  EXPECT_FALSE(has_committed(server.log_folder(0), given_up));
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
