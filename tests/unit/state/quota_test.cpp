#include "state/quota.h"

#include <gtest/gtest.h>

#include "unit/state/etcd_server.h"

namespace loomsplit::state {
namespace {

TEST(Quota, AnAlarmIsClearedOnceTheHistoryHasMadeRoom) {
  EtcdServer server(1, {"--quota-backend-bytes=4000000"});
  Etcd etcd(server.options());
  etcd.put("kept", "value");
  EXPECT_FALSE(clear_quota_alarm(server.options()));
  const auto takes = [&](const Bytes& value) {
    try {
      return etcd.put("changing", value) > 0;
    } catch (const Error&) {
      return false;
    }
  };
  for (int round = 0; takes(Bytes(100'000, 'x')); ++round) ASSERT_LT(round, 10'000);
  ASSERT_FALSE(takes(""));

  EXPECT_TRUE(clear_quota_alarm(server.options()));
  EXPECT_TRUE(takes(Bytes(100'000, 'y')));
  EXPECT_EQ(etcd.get("kept").value().value, "value");
  EXPECT_FALSE(clear_quota_alarm(server.options()));
}

}  // namespace
}  // namespace loomsplit::state
