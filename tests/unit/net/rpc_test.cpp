#include "net/rpc.h"

#include <atomic>

#include "unit/net/peers.h"

namespace loomsplit::net {
namespace {

class RpcTest : public testing::Test {
 protected:
  ~RpcTest() override { release.put(0); }

  void start(RpcServerOptions options = {.address = kAnyPort}) {
    options.credentials = credentials;
    server.emplace(options, [this](ByteView request) {
      if (request == "fail") fail(ErrorKind::refused, "the queue is full");
      if (request == "block") entered.put(0), release.take();
      return "re: " + Bytes(request);
    });
  }

  void start_blocked_call(RpcClient& client) {
    client.start_call("block", kPatience, [this](RpcResult result) { results.put(std::move(result)); });
  }

  const Credentials credentials{"secret"};
  Mailbox<int> entered, release;
  Mailbox<RpcResult> results;
  std::optional<RpcServer> server;
};

TEST_F(RpcTest, MatchesRepliesToConcurrentCalls) {
  start();
  RpcClient client(server->address(), credentials);
  std::vector<std::jthread> callers;
  for (int caller = 0; caller < 8; ++caller) {
    callers.emplace_back([&, caller] {
      for (int i = 0; i < 200; ++i) {
        const Bytes request = fmt::format("{} {}", caller, i);
        ASSERT_EQ(client.call(request, kPatience), "re: " + request);
      }
    });
  }
}

TEST_F(RpcTest, CarriesTheHandlersError) {
  start();
  RpcClient client(server->address(), credentials);
  client.start_call("fail", kPatience, [this](RpcResult result) { results.put(std::move(result)); });
  const Error error = std::get<Error>(results.take());
  EXPECT_EQ(error.kind(), ErrorKind::refused);
  EXPECT_STREQ(error.what(), "the queue is full");
}

TEST_F(RpcTest, ATimeoutLeavesOtherCallsAlone) {
  start();
  RpcClient client(server->address(), credentials);
  start_blocked_call(client);
  entered.take();
  EXPECT_EQ(error_of([&] { client.call("block", 20ms); }), ErrorKind::unavailable);
  EXPECT_EQ(client.call("quick", kPatience), "re: quick");
  release.put(0);
  release.put(0);
  EXPECT_EQ(std::get<Bytes>(results.take()), "re: block");
}

TEST_F(RpcTest, ReconnectsToARestartedServer) {
  start();
  RpcClient client(server->address(), credentials);
  EXPECT_EQ(client.call("a", kPatience), "re: a");
  server.reset();
  EXPECT_EQ(error_of([&] { client.call("b", kPatience); }), ErrorKind::unavailable);
  start({.address = client.address()});
  EXPECT_EQ(client.call("c", kPatience), "re: c");
}

TEST_F(RpcTest, TurnsAwayCallsPastItsBacklog) {
  start({.address = kAnyPort, .max_threads = 1, .max_waiting = 1});
  RpcClient client(server->address(), credentials);
  start_blocked_call(client);
  entered.take();
  client.start_call("waits", kPatience, [](const RpcResult&) {});
  EXPECT_EQ(error_of([&] { client.call("too many", kPatience); }), ErrorKind::unavailable);
}

TEST_F(RpcTest, ADestroyedClientFailsItsCalls) {
  start();
  {
    RpcClient client(server->address(), credentials);
    start_blocked_call(client);
  }
  EXPECT_EQ(std::get<Error>(results.take()).kind(), ErrorKind::unavailable);
}

}  // namespace
}  // namespace loomsplit::net
