#include <gmock/gmock.h>

#include "state/audit.h"
#include "state/checksum.h"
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

}  // namespace
}  // namespace loomsplit::state
