#include <gtest/gtest.h>

#include "files/source.h"
#include "net/http_server.h"
#include "s3/client.h"

namespace loomsplit::files {
namespace {

TEST(Source, TellsThatAFetchMovesBeforeItHasEnded) {
  const Bytes body(4 << 20, 'x');
  std::atomic<bool> has_moved = false, has_answered = false;
  const net::HttpServer server({.address = {"127.0.0.1", 0}}, [&](net::HttpRequest&) {
    const bool is_second_reading = has_answered.exchange(true);
    for (int tries = 0; is_second_reading && !has_moved && tries < 1000; ++tries)
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    return net::HttpResponse{200, {{"etag", "\"1\""}}, body};
  });
  const auto link = std::make_shared<s3::Link>(s3::Server{{"http://" + to_string(server.address())}});
  Machine machine;
  machine.s3 = [&](const Access&) { return s3::Client(link, s3::signing_with(link, {"name", "secret"})); };
  machine.moved = [&] { has_moved = true; };
  Bytes fetched(body.size(), '\0');
  Source(machine, {.is_owner = true}, "s3://bucket/key", [] {}).fetch("", 0, fetched);
  EXPECT_TRUE(has_moved);
  EXPECT_TRUE(fetched == body);
}

}  // namespace
}  // namespace loomsplit::files
