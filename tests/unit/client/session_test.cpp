#include "client/session.h"

#include "base/parallel.h"
#include "client/transfer.h"
#include "net/http_server.h"
#include "unit/net/tunnel.h"

namespace loomsplit::client {
namespace {

TEST(Session, TriesAgainAfterAnUploadThatTookAllItsTime) {
  std::atomic<int> tries = 0;
  const net::HttpServer server({.address = {"127.0.0.1", 0}}, [&](net::HttpRequest& request) {
    if (request.method == "GET") return net::HttpResponse{};
    return net::HttpResponse{.status = ++tries == 1 ? 503 : 200, .body = "stored"};
  });
  net::Tunnel tunnel(server.address());
  tunnel.forward_bytes = 200;
  Session session({.url = "http://" + to_string(tunnel.address())});
  session.give_up_after(4s);
  EXPECT_EQ(session.exchange({.method = "POST", .target = "/", .body = Bytes(1 << 20, 'x')}), "stored");
}

TEST(Session, GivesUpASlowUploadToAClusterThatIsAway) {
  const net::HttpServer server({.address = {"127.0.0.1", 0}},
                               [](net::HttpRequest& /*request*/) { return net::HttpResponse{.status = 503}; });
  net::Tunnel tunnel(server.address());
  tunnel.forward_bytes = 100;  // One try would take over 40 s.
  Session session({.url = "http://" + to_string(tunnel.address())});
  session.give_up_after(2s);
  const Instant start = Clock::now();
  EXPECT_THROW(session.exchange({.method = "POST", .target = "/", .body = Bytes(4 << 20, 'x')}), Error);
  EXPECT_LT(Clock::now() - start, 20s);
}

TEST(Session, WaitsForAnUploadThatAHealthyClusterIsSlowToStore) {
  const net::HttpServer server({.address = {"127.0.0.1", 0}}, [](net::HttpRequest& request) {
    if (request.method == "POST") std::this_thread::sleep_for(4s);
    return net::HttpResponse{.body = "stored"};
  });
  Session session({.url = "http://" + to_string(server.address())});
  session.give_up_after(2s);
  EXPECT_EQ(session.exchange({.method = "POST", .target = "/", .body = Bytes(1 << 20, 'x')}), "stored");
}

TEST(Session, WaitsForAnUploadThatHoldsUpItsProbes) {
  const Instant unclogged = Clock::now() + 5s;
  const net::HttpServer server({.address = {"127.0.0.1", 0}}, [&](net::HttpRequest& /*request*/) {
    std::this_thread::sleep_until(unclogged);
    return net::HttpResponse{.body = "stored"};
  });
  Session session({.url = "http://" + to_string(server.address())});
  session.give_up_after(2s);
  EXPECT_EQ(session.exchange({.method = "POST", .target = "/", .body = Bytes(4 << 20, 'x')}), "stored");
}

TEST(Session, WaitsForItsTurnAtABusyCoordinatorWhichHasLostNoTry) {
  std::atomic<int> tries = 0;
  const net::HttpServer server({.address = {"127.0.0.1", 0}}, [&](net::HttpRequest& request) {
    if (request.headers["loomsplit-lease"].empty())
      return net::HttpResponse{.status = 412, .headers = {{"Loomsplit-Lease", "1"}}};
    if (++tries < 3) return net::HttpResponse{.status = 503, .headers = {{"Loomsplit-Busy", "1"}}};
    return net::HttpResponse{.body = "first lease: " + request.headers["loomsplit-first-lease"]};
  });
  Session session({.url = "http://" + to_string(server.address())});
  session.give_up_after(50ms);
  EXPECT_EQ(session.change({.method = "POST", .target = "/"}), "first lease: ");
}

TEST(Session, OnlyTwoUploadsAtATimeKeepAskingABusyCoordinator) {
  constexpr size_t kUploads = 8;
  std::mutex mutex;
  std::map<std::string, size_t> refusals;
  bool has_room = false;
  const net::HttpServer server({.address = {"127.0.0.1", 0}}, [&](net::HttpRequest& request) {
    const std::lock_guard lock(mutex);
    if (has_room || request.method == "GET") return net::HttpResponse{.body = "stored"};
    has_room = ++refusals[request.path] == 4;
    return net::HttpResponse{.status = 503, .headers = {{"Loomsplit-Busy", "1"}}};
  });
  Session session({.url = "http://" + to_string(server.address())});
  parallel_for(kUploads, kUploads, [&](size_t i) {
    EXPECT_EQ(session.exchange({.method = "POST", .target = fmt::format("/{}", i), .body = Bytes(1 << 20, 'x')}),
              "stored");
  });
  const std::lock_guard lock(mutex);
  EXPECT_LE(std::ranges::count_if(refusals, [](const auto& upload) { return upload.second > 1; }), 2);
}

TEST(Session, ManyThreadsDownloadThroughFewConnections) {
  std::mutex mutex;
  std::set<uint16_t> ports;
  const Bytes part(300 << 10, 'x');
  const net::HttpServer server({.address = {"127.0.0.1", 0}}, [&](net::HttpRequest& request) {
    std::this_thread::sleep_for(300ms);
    const std::lock_guard lock(mutex);
    ports.insert(request.peer.port);
    return net::HttpResponse{.body = part};
  });
  Session session({.url = "http://" + to_string(server.address())});
  parallel_for(2 * Turns::kAtOnce, 2 * Turns::kAtOnce, [&](size_t) {
    Bytes memory(part.size(), '\0');
    download_parts(session, "/?", memory, {});
    EXPECT_TRUE(memory == part);
  });
  const std::lock_guard lock(mutex);
  EXPECT_LE(ports.size(), Turns::kAtOnce);
}

}  // namespace
}  // namespace loomsplit::client
