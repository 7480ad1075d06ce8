#include "coordinator/service/recovery_grace.h"

#include <gtest/gtest.h>

#include "unit/state/etcd_server.h"

namespace loomsplit::coordinator {
namespace {

using namespace std::chrono_literals;

TEST(RecoveryGrace, OutlastsItsCoordinatorAndEndsAfter23Hours) {
  const state::EtcdServer server;
  state::Etcd etcd(server.options());
  RecoveryGrace first(etcd), second(etcd);
  const Instant start = Clock::now();
  EXPECT_FALSE(first.lasts(start));
  first.begin();
  for (const Duration time : {0h, 20h}) EXPECT_TRUE(first.lasts(start + time));
  for (const Duration time : {100h, 102h, 102h, 103h}) EXPECT_TRUE(second.lasts(start + time));
  EXPECT_FALSE(second.lasts(start + 103h));
}

}  // namespace
}  // namespace loomsplit::coordinator
