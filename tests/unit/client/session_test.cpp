#include "client/session.h"

#include "net/http_server.h"
#include "unit/net/tunnel.h"

namespace loomsplit::client {
namespace {

TEST(Session, TriesAgainAfterAnUploadThatTookAllItsTime) {
  std::atomic<int> tries = 0;
  const net::HttpServer server({.address = {"127.0.0.1", 0}}, [&](net::HttpRequest& /*request*/) {
    return net::HttpResponse{.status = ++tries == 1 ? 503 : 200, .body = "stored"};
  });
  net::Tunnel tunnel(server.address());
  tunnel.forward_bytes = 200;
  Session session({.url = "http://" + to_string(tunnel.address())});
  session.give_up_after(4s);
  EXPECT_EQ(session.exchange({.method = "POST", .target = "/", .body = Bytes(1 << 20, 'x')}), "stored");
}

}  // namespace
}  // namespace loomsplit::client
