#include <gmock/gmock.h>

#include <atomic>
#include <list>

#include "base/sleep.h"
#include "net/http_client.h"
#include "net/http_server.h"
#include "unit/net/peers.h"
#include "unit/net/tunnel.h"

namespace loomsplit::net {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class HttpTest : public testing::Test {
 protected:
  const Address& start(HttpServerOptions options = {}) {
    if (options.address.host.empty()) options.address = kAnyPort;
    server.emplace(std::move(options), [this](HttpRequest& request) { return handle(request); });
    return server->address();
  }

  HttpResponse handle(HttpRequest& request) {
    if (request.path == "/port") return {.body = std::to_string(request.peer.port)};
    if (request.path == "/throw") throw std::runtime_error("a private detail");
    if (request.path == "/poll") {
      ++polling;
      while (!request.abandoned()) std::this_thread::sleep_for(20ms);
      --polling;
    }
    if (request.path == "/stream") {
      return {.stream =
                  [this](const BodySink& sink) {
                    for (Bytes piece = pieces.take(); piece != "end"; piece = pieces.take()) {
                      ensure(piece != "fail", "the source failed");
                      sink(piece);
                    }
                  },
              .stream_bytes = std::stoul(request.query["bytes"])};
    }
    if (request.path == "/short") return {.stream = [](const BodySink& sink) { sink("abc"); }, .stream_bytes = 4};
    if (request.segments.size() == 2)
      return {.body = request.segments[1] + request.query["q"] + request.headers["x-h"]};
    return {.body = std::move(request.body)};
  }

  Bytes answer_to(ByteView raw_request) {
    RawPeer peer(server->address());
    peer.send(raw_request);
    return peer.read_to_end();
  }

  std::atomic<int> polling = 0;
  Mailbox<Bytes> pieces;
  std::optional<HttpServer> server;
};

TEST_F(HttpTest, CarriesBodiesOnOneConnection) {
  const Authority authority;
  for (const auto& tls : {std::optional<TlsFiles>(), std::optional(authority.files())}) {
    HttpClient client({.address = start({.tls = tls}), .tls = tls});
    const Bytes port = client.call({.target = "/port"}).body;
    for (const size_t size : {0, 1, 16'384, 16'385, 5'000'000}) {
      const Bytes body = random_bytes(size);
      EXPECT_TRUE(client.call({.method = "PUT", .body = body}).body == body) << size;
    }
    EXPECT_EQ(client.call({.method = "HEAD", .target = "/port"}).body, "");
    EXPECT_EQ(client.call({.target = "/port"}).body, port);
  }
}

TEST_F(HttpTest, DecodesTheRequest) {
  HttpClient client({.address = start()});
  EXPECT_EQ(client.call({.target = "/v1/a%2Fb?x&q=%26+c", .headers = {{"X-H", "!"}}}).body, "a/b& c!");
  EXPECT_EQ(client.call({.target = "/v1/%zz"}).status, 400);
  EXPECT_EQ(error_of([&] { client.call({.headers = {{"x", "a\r\nb: c"}}}); }), ErrorKind::invalid);
  EXPECT_THAT(answer_to("PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n"
                        "2\r\nab\r\n1\r\nc\r\n0\r\n\r\nGET /v1/second HTTP/1.1\r\nConnection: close\r\n\r\n"),
              testing::AllOf(StartsWith("HTTP/1.1 100"), HasSubstr("\r\n\r\nabcHTTP"), testing::EndsWith("second")));
}

TEST_F(HttpTest, ChecksTheServersCertificate) {
  const Authority ours;
  const Authority theirs;
  const Address address = start({.tls = ours.files()});
  const auto error_for = [&](const char* host, const Authority& trusted) {
    return error_of([&] { HttpClient({{host, address.port}, TlsFiles{.ca = trusted.files().ca}}).call({}); });
  };
  EXPECT_EQ(error_for("127.0.0.1", ours), std::nullopt);
  EXPECT_EQ(error_for("localhost", ours), ErrorKind::denied);
  EXPECT_EQ(error_for("127.0.0.1", theirs), ErrorKind::denied);
  EXPECT_EQ(error_of([&] { HttpClient({address}).call({}); }), ErrorKind::unavailable);
}

TEST_F(HttpTest, ListensBeyondLoopbackOnlyWithTls) {
  EXPECT_EQ(error_of([&] { start({.address = {"0.0.0.0", 0}}); }), ErrorKind::invalid);
}

TEST_F(HttpTest, OnlyAPatientCallOutlastsItsTimeoutWhilePiecesArrive) {
  HttpClient client({.address = start()});
  const std::jthread source([this](const std::stop_token& stop) {
    for (int i = 0; i < 100; ++i, std::this_thread::sleep_for(12ms)) pieces.put("a");
    pieces.put("end");
    while (sleep_for(12ms, stop)) pieces.put("b");
    pieces.put("end");
  });
  EXPECT_EQ(client.call({.target = "/stream?bytes=100", .timeout = 1s, .is_patient = true}).body, Bytes(100, 'a'));
  EXPECT_EQ(error_of([&] { client.call({.target = "/stream?bytes=100000", .timeout = 50ms}); }),
            ErrorKind::unavailable);
}

TEST_F(HttpTest, APatientUploadOutlastsItsTimeoutInATunnelThatTakesItAtOnce) {
  Tunnel tunnel(start());
  tunnel.swallows = true;
  tunnel.forward_bytes = 250;
  const Bytes body(1 << 20, 'x');
  HttpClient client({.address = tunnel.address()});
  EXPECT_TRUE(client.call({.method = "POST", .body = body, .timeout = 3s, .is_patient = true}).body == body);
}

TEST_F(HttpTest, APatientCallWaitsWhileAnotherFillsTheLink) {
  Tunnel tunnel(start());
  tunnel.stalled = 1;
  tunnel.backward_bytes = 1000;
  HttpClient client({.address = tunnel.address()});
  const std::jthread starved(
      [&] { EXPECT_EQ(error_of([&] { client.call({.timeout = 3s, .is_patient = true}); }), std::nullopt); });
  ASSERT_TRUE(eventually([&] { return tunnel.accepted > 0; }));
  client.call({.method = "POST", .body = Bytes(4 << 20, 'x'), .is_patient = true});
  tunnel.stalled = 0;
}

TEST_F(HttpTest, OnlyAReplyOfTheExpectedSizeGoesIntoTheCallersMemory) {
  HttpClient client({.address = start()});
  const Bytes body = random_bytes(4 << 20);
  Bytes memory(body.size(), 'x');
  EXPECT_EQ(client.call({.method = "PUT", .body = body + "!", .into = memory}).body.size(), body.size() + 1);
  EXPECT_TRUE(memory == Bytes(body.size(), 'x'));
  EXPECT_TRUE(client.call({.method = "PUT", .body = body, .into = memory}).body.empty());
  EXPECT_TRUE(memory == body);
  EXPECT_EQ(client.call({.method = "PUT", .body = "next"}).body, "next");
}

TEST_F(HttpTest, RefusesAReplyOverItsLimit) {
  HttpClient client({.address = start(), .max_body_bytes = 100});
  EXPECT_EQ(client.call({.method = "PUT", .body = Bytes(100, 'x')}).body, Bytes(100, 'x'));
  EXPECT_EQ(error_of([&] { client.call({.method = "PUT", .body = Bytes(101, 'x')}); }), ErrorKind::unavailable);
}

TEST_F(HttpTest, APartIsNeverTakenForTheWhole) {
  HttpClient client({.address = start()});
  pieces.put("a");
  pieces.put("fail");
  EXPECT_EQ(error_of([&] { client.call({.target = "/stream?bytes=2"}); }), ErrorKind::unavailable);
  EXPECT_EQ(error_of([&] { client.call({.target = "/short"}); }), ErrorKind::unavailable);
}

TEST_F(HttpTest, HoldsHundredsOfLongPollsUntilTheyAreCancelled) {
  HttpClient client({.address = start(), .connect_timeout = kPatience});
  std::vector<std::jthread> pollers;
  for (int i = 0; i < 300; ++i) {
    pollers.emplace_back([&](const std::stop_token& stop) {
      EXPECT_EQ(error_of([&] { client.call({.target = "/poll", .timeout = 1h, .stop = stop}); }),
                ErrorKind::unavailable);
    });
  }
  ASSERT_TRUE(eventually([&] { return polling == 300; }));
  EXPECT_EQ(client.call({}).status, 200);
  pollers.clear();
  EXPECT_TRUE(eventually([&] { return polling == 0; }));
}

TEST_F(HttpTest, ACallEndsAtItsDeadline) {
  HttpClient client({.address = start()});
  EXPECT_EQ(error_of([&] { client.call({.target = "/poll", .timeout = 50ms}); }), ErrorKind::unavailable);
}

TEST_F(HttpTest, StoppingEndsLongPollsAndClientsReconnect) {
  HttpClient client({.address = start()});
  RawPeer poller(client.address());
  poller.send("GET /poll HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(eventually([&] { return polling == 1; }));
  EXPECT_EQ(client.call({}).status, 200);
  start({.address = client.address()});
  EXPECT_EQ(polling, 0);
  EXPECT_EQ(client.call({}).status, 200);
}

TEST_F(HttpTest, EnforcesItsLimits) {
  HttpClient client({.address = start({.max_body_bytes = 2000, .max_buffered_bytes = 1000})});
  EXPECT_EQ(client.call({.method = "PUT", .body = Bytes(8'000'000, 'x')}).status, 413);
  EXPECT_EQ(client.call({.method = "PUT", .body = Bytes(1500, 'x')}).status, 503);
  EXPECT_EQ(client.call({.method = "PUT", .body = Bytes(1000, 'x')}).status, 200);
  EXPECT_EQ(client.call({.headers = {{"x", Bytes(20'000, 'x')}}}).status, 431);
  EXPECT_THAT(answer_to("PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nfff\r\n" + Bytes(0xfff, 'x')),
              testing::AnyOf(StartsWith("HTTP/1.1 413"), StartsWith("HTTP/1.1 503")));
}

TEST_F(HttpTest, LimitsAHeadThatComesInPieces) {
  RawPeer peer(start());
  peer.send("GET / HTTP/1.1\r\nConnection: close\r\nx");
  for (int piece = 0; piece < 40; ++piece) {
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
    peer.send(": " + Bytes(1000, 'x') + "\r\nx");
  }
  peer.send(": x\r\n\r\n");
  EXPECT_THAT(peer.read_to_end(), StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpTest, SendsNoInterimReplyInTheOldProtocol) {
  start();
  EXPECT_THAT(answer_to("PUT / HTTP/1.0\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\nx"),
              StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpTest, ARejectedUploadHoldsNoBufferWhileItsClientLingers) {
  HttpClient client({.address = start({.max_buffered_bytes = 1000})});
  RawPeer lingering(client.address());
  lingering.send("PUT / HTTP/1.1\r\nContent-Length: 5000\r\n\r\n" + Bytes(1500, 'x'));
  EXPECT_THAT(lingering.read_to_end(), StartsWith("HTTP/1.1 503"));
  EXPECT_EQ(client.call({.method = "PUT", .body = Bytes(1000, 'x')}).status, 200);
}

TEST_F(HttpTest, ScreensARequestBeforeItsBody) {
  start({.screen = [](const HttpRequest&) { return HttpResponse{.status = 401}; }});
  EXPECT_THAT(answer_to("PUT / HTTP/1.1\r\nContent-Length: 1000\r\n\r\n"), StartsWith("HTTP/1.1 401"));
}

TEST_F(HttpTest, CallsARequestThatStallsOrIsCutShortWorthRepeating) {
  for (const char* part : {"PUT / HTTP/1.1\r\nContent-Le", "PUT / HTTP/1.1\r\nContent-Length: 9\r\n\r\nabc"}) {
    for (const bool is_cut : {false, true}) {
      RawPeer peer(start({.io_timeout = 1s}));
      peer.send(part);
      if (is_cut) peer.stop_sending();
      EXPECT_THAT(peer.read_to_end(), StartsWith("HTTP/1.1 503")) << part;
    }
  }
}

TEST_F(HttpTest, SurvivesMalformedRequestsAndFailedHandlers) {
  HttpClient client({.address = start()});
  for (const char* request : {"\x16\x03\x01\x02\r\n\r\n", "GET\r\n\r\n", "GET / HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
                              "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"}) {
    EXPECT_THAT(answer_to(request), StartsWith("HTTP/1.1 400")) << request;
  }
  EXPECT_THAT(
      answer_to("PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nX: " + Bytes(70'000, 'x') + "\r\n\r\n"),
      StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(
      answer_to(
          "PUT / HTTP/1.1\r\nTransfer-Encoding: gzip\r\n\r\nGET /v1/hidden HTTP/1.1\r\nConnection: close\r\n\r\n"),
      testing::AllOf(StartsWith("HTTP/1.1 400"), testing::Not(HasSubstr("hidden"))));
  const HttpReply reply = client.call({.target = "/throw"});
  EXPECT_EQ(reply.status, 500);
  EXPECT_THAT(reply.body, testing::Not(HasSubstr("private")));
}

TEST_F(HttpTest, HangsUpOnSilence) {
  start({.idle_timeout = 50ms, .io_timeout = 50ms});
  EXPECT_EQ(answer_to(""), "");
  EXPECT_THAT(answer_to("GET / HT"), testing::Not(HasSubstr("200")));
}

TEST_F(HttpTest, AConnectionThatWasTurnedAwayMakesRoomFirst) {
  const auto screen = [](const HttpRequest& request) {
    return request.path == "/busy" ? std::optional(HttpResponse{.status = 503}) : std::nullopt;
  };
  HttpClient client({.address = start({.max_connections = 8, .screen = screen})});
  const Bytes port = client.call({.target = "/port"}).body;
  std::list<HttpClient> crowd;
  for (int i = 0; i < 20; ++i)
    EXPECT_EQ(crowd.emplace_back(HttpClientOptions{.address = client.address()}).call({.target = "/busy"}).status, 503);
  EXPECT_EQ(client.call({.target = "/port"}).body, port);
}

TEST_F(HttpTest, IdleConnectionsMakeRoomForNewOnes) {
  HttpClient client({.address = start({.max_connections = 4})});
  std::list<RawPeer> idle;
  for (int i = 0; i < 10; ++i) idle.emplace_back(client.address());
  EXPECT_EQ(client.call({}).status, 200);
  EXPECT_EQ(idle.front().read_to_end(), "");
}

}  // namespace
}  // namespace loomsplit::net
