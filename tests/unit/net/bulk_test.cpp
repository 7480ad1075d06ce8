#include "net/bulk.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <filesystem>
#include <latch>

#include "base/parallel.h"
#include "unit/net/peers.h"
#include "unit/net/tunnel.h"

namespace loomsplit::net {
namespace {

const Credentials kPlain("a secret that the test shares");

void echo(BulkCall& call) {
  if (call.head() == "refuse") fail(ErrorKind::refused, "no room");
  Bytes payload(call.payload_bytes(), '\0');
  call.receive(payload, {});
  call.reply(payload, {});
}

Bytes ask(BulkClient& client, const Address& address, ByteView head, ByteView payload, const std::string& holder = "") {
  Bytes reply(payload.size(), '\0');
  client.call(address, holder, {head, payload, reply});
  return reply;
}

TEST(BulkCalls, CarryAnySizeInTlsWithAllUnderWayAtOnce) {
  const Authority authority;
  const Credentials credentials("secret", authority.files());
  const std::array<size_t, 6> sizes{0, 1, 16 << 10, (16 << 10) + 1, 100'000, 9 << 20};
  std::latch all_here(sizes.size());
  const BulkServer server(kAnyPort, credentials, [&](BulkCall& call) {
    if (call.head() == "meet") all_here.arrive_and_wait();
    echo(call);
  });
  BulkClient client(credentials, kPatience);
  parallel_for(sizes.size(), sizes.size(), [&](size_t index) {
    const Bytes payload = random_bytes(sizes[index]);
    for (const ByteView head : {"meet", ""})
      EXPECT_TRUE(ask(client, server.address(), head, payload, "machine") == payload);
  });
}

TEST(BulkCalls, JoinOnlyMembersAndOnlyTheMachineThatIsNamed) {
  const Authority authority;
  const Credentials credentials("secret", authority.files());
  const BulkServer server(kAnyPort, credentials, [](BulkCall& /*call*/) { ADD_FAILURE(); });
  BulkClient member(credentials, kPatience), stranger(Credentials("another", authority.files()), kPatience);
  EXPECT_EQ(error_of([&] { ask(member, server.address(), "", "x", "another machine"); }), ErrorKind::denied);
  EXPECT_EQ(error_of([&] { ask(stranger, server.address(), "", "x", "machine"); }), ErrorKind::denied);
}

TEST(BulkCalls, KeepTheirConnectionThroughARefusalAndARest) {
  const BulkServer server(kAnyPort, kPlain, echo);
  const Tunnel tunnel(server.address());
  BulkClient client(kPlain, kPatience);
  EXPECT_EQ(error_of([&] { ask(client, tunnel.address(), "refuse", Bytes(8 << 20, 'x')); }), ErrorKind::refused);
  EXPECT_EQ(ask(client, tunnel.address(), "", "soon"), "soon");
  std::this_thread::sleep_for(300ms);
  EXPECT_EQ(ask(client, tunnel.address(), "", "later"), "later");
  EXPECT_EQ(tunnel.accepted, 1);
}

TEST(BulkCalls, AreNotPacedAtEitherEnd) {
  const BulkServer server(kAnyPort, kPlain, echo);
  BulkClient client(kPlain, kPatience);
  ask(client, server.address(), "", "x");
  std::vector<std::string> algorithms;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int fd = std::stoi(entry.path().filename());
    sockaddr_in own{}, peer{};
    socklen_t size = sizeof own;
    if (::getsockname(fd, reinterpret_cast<sockaddr*>(&own), &size) != 0 || own.sin_family != AF_INET ||
        ::getpeername(fd, reinterpret_cast<sockaddr*>(&peer), &size) != 0 ||
        (ntohs(own.sin_port) != server.address().port && ntohs(peer.sin_port) != server.address().port))
      continue;
    std::array<char, 32> name{};
    ::getsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, name.data(), &(size = name.size() - 1));
    algorithms.emplace_back(name.data());
  }
  ASSERT_EQ(algorithms.size(), 2);
  for (const std::string& name : algorithms) EXPECT_FALSE(name.starts_with("bbr")) << name;
}

TEST(BulkCalls, FailOnAReplyOfAnotherSize) {
  const BulkServer server(kAnyPort, kPlain, echo);
  BulkClient client(kPlain, kPatience);
  Bytes reply(4, '\0');
  for (const ByteView payload : {"abc", "abcde"})
    EXPECT_EQ(error_of([&] { client.call(server.address(), "", {"", payload, reply}); }), ErrorKind::invalid);
  EXPECT_EQ(ask(client, server.address(), "", "abcd"), "abcd");
}

TEST(BulkCalls, EndAtBothEndsOnceEitherNoLongerWantsThem) {
  const StillWanted unwanted = [] { fail(ErrorKind::not_found, "it was dropped"); };
  Mailbox<std::optional<ErrorKind>> received;
  const BulkServer server(kAnyPort, kPlain, [&](BulkCall& call) {
    Bytes payload(call.payload_bytes(), '\0');
    std::optional<ErrorKind> error =
        error_of([&] { call.receive(payload, call.head() == "drop" ? unwanted : nullptr); });
    received.put(error);
    if (error) fail(*error, "it broke off");
  });
  Tunnel tunnel(server.address());
  tunnel.forward_bytes = 1000;
  BulkClient client(kPlain, kPatience);
  const Bytes payload(1 << 20, 'x');
  EXPECT_EQ(error_of([&] { client.call(tunnel.address(), "", {"drop", payload}); }), ErrorKind::unavailable);
  EXPECT_EQ(received.take(), ErrorKind::not_found);

  const size_t before = tunnel.taken_bytes;
  const StillWanted at_first = [&] { tunnel.taken_bytes > before + 10'000 ? unwanted() : void(); };
  EXPECT_EQ(error_of([&] { client.call(tunnel.address(), "", {"", payload}, at_first); }), ErrorKind::not_found);
  tunnel.closed = 2;
  EXPECT_EQ(received.take(), ErrorKind::unavailable);
}

TEST(BulkCalls, WaitForAServerThatIsBusyAndNotForOneThatIsSilent) {
  constexpr Duration kSilence = 3s;
  std::latch end(1);
  const BulkServer server(kAnyPort, kPlain, [&](BulkCall& call) {
    if (call.head() == "slow") std::this_thread::sleep_for(kSilence + 500ms);
    if (call.head() == "never") end.wait();
    echo(call);
  });
  BulkClient busy(kPlain, kSilence), silent(kPlain, kSilence);
  {
    const std::jthread others([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(100ms)) ask(busy, server.address(), "quick", "");
    });
    const std::jthread hung([&] { EXPECT_THROW(ask(silent, server.address(), "never", ""), Error); });
    EXPECT_EQ(ask(busy, server.address(), "slow", "slow"), "slow");
  }
  end.count_down();
}

TEST(BulkCalls, TakeTurnsForAFewThreadsWithoutSeemingSilent) {
  constexpr int kThreads = 128, kLate = 20;
  constexpr Duration kSilence = 1500ms;
  std::atomic<int> served = 0;
  std::latch end(1);
  const BulkServer server(kAnyPort, kPlain, [&](BulkCall& call) {
    ++served;
    end.wait();
    echo(call);
  });
  BulkClient first(kPlain, kPatience), reader(kPlain, kSilence), writer(kPlain, kSilence);
  const Bytes large = random_bytes(16 << 20);
  std::vector<std::jthread> callers;
  const auto call = [&](BulkClient& client, ByteView payload) {
    callers.emplace_back([&, payload] { EXPECT_NO_THROW(ask(client, server.address(), "", payload)); });
  };
  for (int count = 0; count < kThreads; ++count) call(first, "x");
  EXPECT_TRUE(eventually([&] { return served == kThreads; }));
  for (int count = 0; count < kLate; ++count) call(reader, "x");
  call(writer, large);
  std::this_thread::sleep_for(kSilence + 500ms);
  EXPECT_EQ(served, kThreads);
  end.count_down();
}

}  // namespace
}  // namespace loomsplit::net
