#include "worker/roll_call.h"

#include <gmock/gmock.h>

#include "net/socket.h"

namespace loomsplit::worker {
namespace {

using ::testing::ElementsAre;

TEST(RollCall, NamesTheMachinesThatTakeNoConnectionAndSparesOneStorageNodeOfThree) {
  const net::Listener listener = net::listen_on({"127.0.0.1", 0});
  const net::Address up = listener.address, down{"127.0.0.2", up.port};

  const protocol::RollCalled answer = call_roll({7, {up, down, up}}, {{"a", up}, {"b", down}, {"c", up}});
  EXPECT_EQ(answer.number, 7);
  EXPECT_THAT(answer.unreached, ElementsAre(1));
  EXPECT_TRUE(answer.reaches_store);
  EXPECT_FALSE(call_roll({8, {up}}, {{"a", up}, {"b", down}, {"c", down}}).reaches_store);
}

}  // namespace
}  // namespace loomsplit::worker
