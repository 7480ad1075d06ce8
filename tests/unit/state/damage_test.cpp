#include <gmock/gmock.h>

#include "state/audit.h"
#include "state/checksum.h"
#include "state/revision_floor.h"
#include "unit/net/helpers.h"
#include "unit/state/etcd_server.h"

namespace loomsplit::state {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

auto says(const char* text) { return testing::ThrowsMessage<Error>(HasSubstr(text)); }

TEST(Checksum, CatchesEveryFlippedBitAndAnotherKey) {
  const Bytes stored = with_checksum("key", "value");
  EXPECT_EQ(without_checksum("key", stored), "value");
  EXPECT_FALSE(without_checksum("kex", stored));
  for (size_t bit = 0; bit < 8 * stored.size(); ++bit) {
    Bytes damaged = stored;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    EXPECT_FALSE(without_checksum("key", damaged)) << bit;
  }
}

TEST(Checksum, ValuesWithoutOneStillOpen) {
  for (const Bytes value : {"", "\1a record of the scheduler", R"({"version":1})"}) {
    EXPECT_EQ(without_checksum("key", value), value);
  }
}

TEST(Damage, ALoneMemberNamesTheRecord) {
  EtcdServer server;
  Etcd etcd(server.options());
  etcd.put("sound", "value");
  etcd.put("precious", "the truth");
  server.damage(0, "the truth", "the trash");
  EXPECT_EQ(etcd.get("sound", Clock::now() + 60s).value().value, "value");
  EXPECT_THAT([&] { etcd.get("precious"); }, says("the record precious is damaged"));
  EXPECT_THAT([&] { etcd.range(KeyRange::with_prefix("")); }, says("is damaged"));
  EXPECT_THAT(etcd.damaged_keys(), testing::ElementsAre("precious"));
}

TEST(StaleRead, OfADeposedLeaderAndItsFollowerIsOutvoted) {
  const EtcdServer past(5), present(3);
  Etcd(past.options()).put("token", "since revoked");
  EtcdOptions options = present.options();
  for (const size_t member : {0, 1})
    options.endpoints.insert(options.endpoints.begin(), past.options().endpoints[member]);
  EXPECT_FALSE(Etcd(options).get("token"));
}

TEST(StaleRead, OfAnotherMemberThatHasRecoveredAloneDoesNotCount) {
  const EtcdServer recovered, present(3);
  Etcd(present.options()).put("user", "added since");
  EtcdOptions options = present.options();
  options.first_is_own = true;
  options.endpoints = {options.endpoints[0], recovered.options().endpoints[0]};
  EXPECT_THAT([&] { Etcd(options).get("user", Clock::now() + 3s); }, testing::Throws<Error>());

  std::swap(options.endpoints[0], options.endpoints[1]);
  EXPECT_FALSE(Etcd(options).get("user"));
}

/// The first member, which is asked first, has lost a record: its key has turned into another.
class VanishedRecord : public testing::Test {
 protected:
  VanishedRecord() {
    Etcd(options).put("precious", "the truth");
    server.damage(0, "precious", "qrecious");
    ensure(!Etcd({.endpoints = {options.endpoints[0]}, .timeout = 60s}).get("precious"), "the record is still there");
  }

  EtcdServer server{3};
  EtcdOptions options = server.options();
};

TEST_F(VanishedRecord, IsOutvotedInReadsAndConditions) {
  EXPECT_EQ(Etcd(options).get("precious").value().value, "the truth");
  EXPECT_EQ(Etcd(options).range(KeyRange::with_prefix("p")).size(), 1);
  EXPECT_EQ(Etcd(options).count(KeyRange::with_prefix("p")), 1);

  const Finding finding = audit(options);
  EXPECT_EQ(finding.kind, Finding::wrong);
  std::swap(options.endpoints[0], options.endpoints[1]);
  EXPECT_EQ(audit(options).kind, Finding::sound);

  Etcd etcd(server.options());
  const Transaction create{.when = {Compare::absent("precious")}, .then = {TransactionOp::put("precious", "a lie")}};
  EXPECT_THROW(etcd.commit(create), OutcomeUnknown);
  EXPECT_EQ(etcd.get("precious").value().value, "the truth");
  EXPECT_FALSE(etcd.commit(create).succeeded);
}

TEST_F(VanishedRecord, IsNotDecidedByOneAgainstOne) {
  server.kill(2);
  Etcd etcd(options);
  etcd.get("another", Clock::now() + 60s);
  EXPECT_THAT([&] { etcd.get("precious", Clock::now() + 2s); }, says("copies of a record differ"));
}

TEST(Damage, TwoDamagedCopiesDontOutvoteTheGoodOne) {
  EtcdServer server(3);
  EtcdOptions options = server.options();
  options.timeout = 60s;
  Etcd(options).put("precious", "the truth");
  for (const size_t member : {1, 2}) server.damage(member, "the truth", "the trash");
  EXPECT_EQ(audit(options).kind, Finding::unknown);
  std::swap(options.endpoints[0], options.endpoints[1]);
  const Finding finding = audit(options);
  EXPECT_EQ(finding.kind, Finding::wrong);
  EXPECT_THAT(finding.intact, testing::ElementsAre(options.endpoints[1]));
}

TEST(Damage, ToAnEarlierRevisionIsFoundOnceARecordInheritsIt) {
  EtcdServer server(3);
  EtcdOptions options = server.options();
  options.timeout = 60s;
  Etcd(options).put("precious", "first");
  Etcd(options).put("precious", "second");
  // After the key come the revisions that created and changed it, and its version, each behind a tag.
  server.damage(0, "precious\x10\x02\x18\x02\x20\x01", "precious\x10\x02\x18\x02\x20\x09");
  EXPECT_EQ(audit(options).kind, Finding::sound);
  Etcd(options).put("precious", "third");

  const Finding finding = audit(options);
  EXPECT_EQ(finding.kind, Finding::wrong);
  EXPECT_THAT(finding.detail, HasSubstr("precious"));
  EXPECT_THAT(finding.intact, testing::ElementsAre(options.endpoints[1], options.endpoints[2]));
  std::swap(options.endpoints[0], options.endpoints[1]);
  EXPECT_EQ(audit(options).kind, Finding::sound);
}

TEST(RevisionFloor, ALossIsRememberedHoweverFarTheMemberGetsLater) {
  const ScratchDirectory scratch;
  const std::filesystem::path file = scratch.path() / "revision";
  RevisionFloor::create(file);
  EXPECT_TRUE(RevisionFloor::is_untouched(file));
  RevisionFloor(file).admit(0, 7);
  EXPECT_FALSE(RevisionFloor::is_untouched(file));
  RevisionFloor floor(file);
  EXPECT_EQ(floor.current(), 7);
  floor.admit(5, 6);  // It was asked before the last answer came.
  EXPECT_THAT([&] { floor.admit(7, 6); }, says("lost changes"));
  EXPECT_THAT([&] { RevisionFloor(file).admit(7, 100); }, says("lost changes"));
}

TEST(RevisionFloor, ItsCopyOutlastsARollback) {
  const ScratchDirectory scratch;
  const std::filesystem::path file = scratch.path() / "revision", copy = scratch.path() / "copy";
  RevisionFloor::create(file, copy);
  const Bytes at_first = read_file(file);
  RevisionFloor(file, {copy}).admit(0, 7);
  const Bytes before_recovery = read_file(file);
  write_file_durably(file, at_first);
  RevisionFloor rolled_back(file, {copy});
  EXPECT_THAT([&] { rolled_back.admit(rolled_back.current(), 6); }, says("lost changes"));
  write_file_durably(file, at_first);
  EXPECT_EQ(RevisionFloor(file, {copy}).current(), 7);

  RevisionFloor::recover(file, copy);
  RevisionFloor recovered(file, {copy});
  recovered.admit(recovered.current(), 3);
  write_file_durably(file, before_recovery);
  EXPECT_TRUE(RevisionFloor(file, {copy}).loss()) << "though its revision is higher";
  RevisionFloor::create(file);
  EXPECT_EQ(RevisionFloor(file, {copy}).current(), 0) << "it is another cluster's";
}

TEST(RevisionFloor, FilesOfTheFirstFormatStillCount) {
  const ScratchDirectory scratch;
  const std::filesystem::path file = scratch.path() / "revision", copy = scratch.path() / "copy";
  write_file_durably(file, with_checksum("loomsplit revision 1", "0000000000000000005"));
  write_file_durably(copy, with_checksum("loomsplit revision 1disk", "0000000000000000007"));
  EXPECT_EQ(RevisionFloor(file, {copy, "another disk"}).current(), 5);
  EXPECT_EQ(RevisionFloor(file, {copy, "disk"}).current(), 7);
}

TEST(RevisionFloor, GoesOnInTheFileThatIsThereOnceItsDiskIsBack) {
  const ScratchDirectory scratch;
  const std::filesystem::path file = scratch.path() / "revision", away = scratch.path() / "away";
  RevisionFloor::create(file);
  RevisionFloor floor(file);
  std::filesystem::rename(file, away);
  EXPECT_THAT([&] { floor.admit(0, 7); }, says("can't write"));
  std::filesystem::copy(away, file);
  floor.admit(0, 8);
  EXPECT_EQ(RevisionFloor(file).current(), 8);
}

TEST(RevisionFloor, ADamagedFileNeverPassesForAFirstStart) {
  const ScratchDirectory scratch;
  const std::filesystem::path file = scratch.path() / "revision";
  for (const Bytes& text : {Bytes(), Bytes(31, '\0'), Bytes(31, '0')}) {
    write_file_durably(file, text);
    EXPECT_FALSE(RevisionFloor::is_untouched(file));
    EXPECT_EQ(RevisionFloor(file).current(), 1);
    EXPECT_FALSE(RevisionFloor::is_untouched(file));
  }
}

}  // namespace
}  // namespace loomsplit::state
