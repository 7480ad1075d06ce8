#include "api/users_version.h"

#include <gtest/gtest.h>

#include "api/users.h"
#include "coordinator/service/record_table.h"
#include "protocol/build.h"
#include "state/election.h"
#include "unit/state/etcd_server.h"

namespace loomsplit::api {
namespace {

class UsersVersionTest : public testing::Test {
 protected:
  void elect(std::string_view build) {
    etcd.put(state::kLeaderKey, fmt::format(R"({{"version":1,"name":"a","address":"a:1","build":"{}"}})", build));
  }

  bool changes_with(const std::function<void()>& action) {
    const Bytes before = version.current();
    action();
    return version.current() != before;
  }

  state::EtcdServer server;
  state::Etcd etcd{server.options()};
  UsersVersion version{etcd, /*trusted_for=*/{}};
};

TEST_F(UsersVersionTest, ChangesWithEachUserOrTokenAndWithNothingElse) {
  elect(protocol::this_build());
  coordinator::RecordTable table(etcd, /*fence=*/{}, {});
  table.open();
  EXPECT_FALSE(changes_with([&] { table.commit({.writes = {{"api/arrays/ada/1", "x"}}}); }));
  EXPECT_TRUE(changes_with([&] { table.commit({.writes = {{"api/users/ada", "x"}}}); }));
  EXPECT_TRUE(changes_with([&] { table.commit({.writes = {{"api/tokens/3f", std::nullopt}}}); }));
  EXPECT_TRUE(changes_with([&] { suspend_tokens(etcd); }));
}

TEST_F(UsersVersionTest, NeverStaysWhileAnotherBuildMayHaveScheduled) {
  EXPECT_TRUE(changes_with([] {}));
  elect("0.4.1");
  EXPECT_TRUE(changes_with([] {}));
  elect(protocol::this_build());
  EXPECT_TRUE(changes_with([&] {
    elect("0.4.1");
    elect(protocol::this_build());
  }));
}

TEST_F(UsersVersionTest, IsReadOnceForAllCallsOfAMoment) {
  UsersVersion lasting(etcd, std::chrono::hours(1));
  const Bytes first = lasting.current();
  server.kill();
  EXPECT_EQ(lasting.current(), first);
}

}  // namespace
}  // namespace loomsplit::api
