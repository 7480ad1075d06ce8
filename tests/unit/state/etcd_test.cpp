#include "state/etcd.h"

#include <gmock/gmock.h>

#include <thread>

#include "net/socket.h"
#include "state/membership.h"
#include "state/shared_reads.h"
#include "unit/state/etcd_server.h"

namespace loomsplit::state {
namespace {

using namespace std::chrono_literals;
using testing::Property;
using testing::Throws;

auto fails_as(ErrorKind kind) { return Throws<Error>(Property(&Error::kind, kind)); }

class EtcdTest : public testing::Test {
 protected:
  EtcdServer server;
  Etcd etcd{server.options()};
};

TEST(EtcdOutage, AMemberThatKeepsFailingIsAskedLessOften) {
  const net::Listener member = net::listen_on({"127.0.0.1", 0});
  std::atomic<int> calls = 0;
  const std::jthread hangs_up([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) calls += net::accept_from(member) ? 1 : 0;
  });
  Etcd etcd({.endpoints = {member.address}});
  const auto read_for_a_second = [&] { etcd.get("key", Clock::now() + 1s); };
  EXPECT_THAT(read_for_a_second, fails_as(ErrorKind::unavailable));
  EXPECT_THAT(read_for_a_second, fails_as(ErrorKind::unavailable));
  calls = 0;
  EXPECT_THAT(read_for_a_second, fails_as(ErrorKind::unavailable));
  EXPECT_LT(calls, 15);
}

TEST_F(EtcdTest, KeepsAnyBytes) {
  const Bytes key("k\0\xff", 3), value("\0\x80\"\n", 4);
  EXPECT_FALSE(etcd.get(key));
  const Revision revision = etcd.put(key, value);
  const Entry entry = etcd.get(key).value();
  EXPECT_EQ(entry.value, value);
  EXPECT_EQ(entry.modified, revision);
  EXPECT_EQ(etcd.count(KeyRange::with_prefix(key)), 1);
  EXPECT_EQ(etcd.count(KeyRange::with_prefix("")), 1);
}

TEST_F(EtcdTest, SharedReadsGiveEachItsOwnKeyAndNeverAnOldValue) {
  SharedReads reads(etcd);
  std::vector<std::jthread> threads;
  for (int thread = 0; thread < 16; ++thread) {
    threads.emplace_back([&, key = std::to_string(thread)] {
      EXPECT_FALSE(reads.get(key));
      for (int round = 0; round < 10; ++round) {
        const Bytes value = key + std::to_string(round);
        etcd.put(key, value);
        EXPECT_EQ(reads.get(key).value_or(Entry{}).value, value);
      }
    });
  }
}

TEST_F(EtcdTest, TransactionTakesOneBranch) {
  const Transaction create{.when = {Compare::absent("a")},
                           .then = {TransactionOp::put("a", "1")},
                           .otherwise = {TransactionOp::get("a"), TransactionOp::get("b")}};
  const Outcome first = etcd.commit(create);
  const Outcome second = etcd.commit(create);
  EXPECT_TRUE(first.succeeded);
  EXPECT_FALSE(second.succeeded);
  EXPECT_EQ(second.reads.at(0).value().modified, first.revision);
  EXPECT_FALSE(second.reads.at(1));

  EXPECT_FALSE(etcd.commit({.when = {Compare::modified_at("b", first.revision)}}).succeeded);
  EXPECT_FALSE(etcd.commit({.when = {Compare::modified_at("a", first.revision + 1)}}).succeeded);
  etcd.commit(
      {.when = {Compare::absent("b"), Compare::modified_at("a", first.revision)}, .then = {TransactionOp::erase("a")}});
  EXPECT_FALSE(etcd.get("a"));
}

TEST_F(EtcdTest, ReadsLongRangesInPagesWhileHistoryIsCompacted) {
  for (int batch = 0; batch < 5; ++batch) {
    Transaction fill;
    for (int i = 0; i < 500; ++i) fill.then.push_back(TransactionOp::put(fmt::format("r/{:04}", batch * 500 + i), "v"));
    etcd.commit(fill);
  }
  etcd.put("r0", "outside");
  const KeyRange keys = KeyRange::with_prefix("r/");
  const std::jthread compactor([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) etcd.compact(etcd.put("other", ""));
  });

  const std::vector<Entry> all = etcd.range(keys);
  ASSERT_EQ(all.size(), 2500);
  for (int i = 0; i < 2500; ++i) ASSERT_EQ(all[i].key, fmt::format("r/{:04}", i));
  EXPECT_EQ(etcd.count(keys), 2500);

  const std::vector<Entry> some = etcd.range(keys, 1200);
  EXPECT_EQ(some.back().key, "r/1199");
  EXPECT_EQ(some.back().value, "v");
}

TEST_F(EtcdTest, RefusesAnOversizedTransaction) {
  EXPECT_THAT([&] { etcd.put("a", Bytes(max_transaction_bytes, 'x')); }, fails_as(ErrorKind::invalid));
  etcd.put("a", Bytes(max_transaction_bytes - 100, 'x'));
  EXPECT_EQ(etcd.get("a").value().value.size(), max_transaction_bytes - 100);
}

TEST_F(EtcdTest, TellsALostAnswerFromAWriteThatWasNeverSent) {
  etcd.put("a", "1");
  server.pause();
  EXPECT_THROW(etcd.put("a", "2", Clock::now() + 200ms), OutcomeUnknown);
  try {
    etcd.put("b", "never sent", Clock::now() + 200ms);
    FAIL() << "a paused etcd took a write";
  } catch (const Error& error) {
    EXPECT_EQ(error.kind(), ErrorKind::unavailable);
    EXPECT_EQ(dynamic_cast<const OutcomeUnknown*>(&error), nullptr);
  }
  server.resume();
  etcd.put("c", "later");
  EXPECT_FALSE(etcd.get("b"));
}

TEST_F(EtcdTest, ThreadsLoseNoUpdate) {
  etcd.put("n", "0");
  const auto add_ten = [&] {
    for (int added = 0; added < 10;) {
      const Entry old = etcd.get("n").value();
      added += etcd.commit({.when = {Compare::modified_at("n", old.modified)},
                            .then = {TransactionOp::put("n", std::to_string(std::stoi(old.value) + 1))}})
                   .succeeded;
    }
  };
  { const std::jthread a(add_ten), b(add_ten), c(add_ten), d(add_ten); }
  EXPECT_EQ(etcd.get("n").value().value, "40");
}

TEST(EtcdCluster, CarriesOnWithoutItsFirstMember) {
  EtcdServer server(3);
  Etcd etcd(server.options());
  etcd.put("a", "1");
  server.pause(0);
  EXPECT_EQ(etcd.get("a", Clock::now() + 30s).value().value, "1");
  etcd.put("a", "2");
  EXPECT_EQ(etcd.get("a").value().value, "2");
}

TEST_F(EtcdTest, AddsAndRemovesALearner) {
  Membership membership(server.options());
  const std::string url = fmt::format("http://127.0.0.2:{}", server.options().endpoints[0].port);
  const std::vector<Member> members = membership.add_learner(url);
  const auto learner = std::ranges::find(members, url, &Member::peer_url);
  ASSERT_NE(learner, members.end());
  EXPECT_TRUE(learner->learner);
  EXPECT_THAT([&] { membership.promote(learner->id); }, fails_as(ErrorKind::refused));
  membership.remove(learner->id);
  EXPECT_EQ(membership.list().size(), 1);
}

}  // namespace
}  // namespace loomsplit::state
