#include <gtest/gtest.h>

#include <latch>
#include <thread>

#include "worker/connections.h"

namespace loomsplit::worker {
namespace {

using namespace std::chrono_literals;

TEST(ShelfClients, WaitForAShelfThatIsBusyAndNotForOneThatIsSilent) {
  std::latch end(1);
  const net::Credentials credentials("a secret that the test shares");
  const net::RpcServer server({.address = {"127.0.0.1", 0}, .credentials = credentials}, [&](ByteView request) {
    if (request == "slow") std::this_thread::sleep_for(protocol::kSilenceTimeout + 500ms);
    if (request == "never") end.wait();
    return Bytes(request);
  });
  const protocol::ShelfPass shelf{.address = server.address()};
  ShelfClients busy(credentials), silent(credentials);
  {
    const std::jthread others([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(100ms)) busy.call(shelf, "quick");
    });
    const std::jthread hung([&] { EXPECT_THROW(silent.call(shelf, "never"), Error); });
    EXPECT_EQ(busy.call(shelf, "slow"), "slow");
  }
  end.count_down();
}

}  // namespace
}  // namespace loomsplit::worker
