#include "store/relay.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/parallel.h"
#include "store/node_set.h"
#include "store/requests.h"
#include "store/tracker.h"
#include "unit/store/test_cluster.h"

namespace loomsplit::store {
namespace {

using namespace std::chrono_literals;

NodeRef machine(size_t number) { return {"", {fmt::format("127.0.0.{}", number + 1), 1}}; }

TEST(Tracker, MakesAShallowTreeOfOtherMachinesThatAskedLately) {
  Tracker tracker;
  EXPECT_FALSE(tracker.refer({}, machine(0), {}).source);
  for (size_t reader = 1; reader < 64; ++reader)
    EXPECT_EQ(tracker.refer({}, machine(reader), {}).source, machine((reader - 1) / 2));
  EXPECT_FALSE(tracker.refer({1}, machine(0), {}).source);
  EXPECT_FALSE(tracker.refer({1}, machine(0), {}).source);
  EXPECT_FALSE(tracker.refer({}, machine(64), Instant() + 1min).source);
}

/// A node that has one chunk, and for which no time passes.
class Relays : public testing::Test {
 protected:
  Bytes serve(ByteView message) {
    const Request request = decode_request(message);
    if (const auto* asked = std::get_if<ReferralRequest>(&request))
      return codec::encode(tracker_.refer({}, asked->reader, {}));
    ++sent_;
    return bytes_;
  }

  struct Machine {
    std::unique_ptr<Relay> relay;
    std::shared_ptr<Bytes> memory;
  };

  Machine load(size_t number, Seal seal = 7, Duration longest_silence = 1min) {
    Machine loaded{std::make_unique<Relay>(client_, machine(number).address.host, credentials_, longest_silence),
                   std::make_shared<Bytes>(bytes_.size(), '\0')};
    Relay::Peers peers;
    loaded.relay->read({digest_of(bytes_), bytes_.size(), seal}, {loaded.memory, loaded.memory->data()}, peers, [] {});
    EXPECT_EQ(*loaded.memory, bytes_);
    return loaded;
  }

  const Bytes bytes_ = net::random_bytes(10'000);
  const net::Credentials credentials_{"secret"};
  Tracker tracker_;
  std::atomic<int> sent_ = 0;
  net::RpcServer node_{{.address = {"127.0.0.1", 0}, .credentials = credentials_},
                       [this](ByteView message) { return serve(message); }};
  Client client_{{{"node", node_.address()}}, credentials_, {.hedge_after = 2s}};
};

TEST_F(Relays, TheStoreSendsOnceWhatAllMachinesRead) {
  std::vector<Machine> machines(16);
  parallel_for(machines.size(), machines.size(), [&](size_t number) { machines[number] = load(number); });
  EXPECT_EQ(sent_, 1);
}

TEST_F(Relays, ServeNobodyWithoutTheSeal) {
  const Machine first = load(0);
  load(1, 8);
  EXPECT_EQ(sent_, 2);
}

TEST_F(Relays, TheStoreStandsInForOneThatKeepsSayingNotYet) {
  const Instant ready = Clock::now() + 20s;
  const net::RpcServer slow({.address = {machine(0).address.host, 0}, .credentials = credentials_}, [&](ByteView) {
    std::this_thread::sleep_for(10ms);
    return Clock::now() < ready ? Bytes() : bytes_;
  });
  tracker_.refer({}, {"", slow.address()}, {});
  load(1, 7, 500ms);
  EXPECT_EQ(sent_, 1);
}

TEST_F(Relays, TheStoreStandsInForOneThatHasGone) {
  load(0);
  load(1);
  EXPECT_EQ(sent_, 2);
}

TEST_F(Relays, TheStoreStandsInForBytesThatHaveChangedOrBeenFreed) {
  Machine first = load(0);
  first.memory->back() ^= 1;
  load(1);
  first.memory.reset();
  load(2);
  EXPECT_EQ(sent_, 3);
}

TEST(ManyNodes, BeyondTheClientsBoundEachGetsOneLargeRequestAtATime) {
  constexpr size_t kNodes = 8;
  const net::Credentials credentials("secret");
  std::atomic<size_t> received = 0;
  std::atomic<bool> may_answer = false;
  std::deque<net::RpcServer> servers;
  std::vector<NodeRef> refs;
  for (size_t node = 0; node < kNodes; ++node) {
    servers.emplace_back(
        net::RpcServerOptions{.address = {"127.0.0.1", 0}, .credentials = credentials, .max_threads = 1},
        [&](ByteView) {
          may_answer.wait(false);
          ++received;
          return Bytes();
        });
    refs.push_back({std::to_string(node), servers.back().address()});
  }
  NodeSet nodes(refs, credentials, {.max_bulk_bytes = 1});
  const Bytes request = encode_request(PutRequest{}), payload(kLargeBytes, 'x');
  {
    Inquiry abandoned(nodes);
    for (size_t i = 0; i < 5 * kNodes; ++i) abandoned.ask(i % kNodes, request, payload);
    abandoned.flush();
  }
  may_answer = true;
  may_answer.notify_all();
  Inquiry last(nodes);
  for (size_t node = 0; node < kNodes; ++node) last.ask(node, request, payload);
  while (last.next()) continue;
  EXPECT_EQ(received, 2 * kNodes);
}

}  // namespace
}  // namespace loomsplit::store
