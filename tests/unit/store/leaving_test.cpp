#include <gmock/gmock.h>

#include "store/node_watch.h"
#include "unit/store/test_cluster.h"

namespace loomsplit::store {
namespace {

using namespace std::chrono_literals;

class LeavingNode : public testing::Test {
 protected:
  ScratchDirectory directory_;
  const net::Credentials credentials_{"secret"};
  StoreNode node_{{.address = {"127.0.0.1", 0}, .directory = directory_.path(), .credentials = credentials_}};
  const std::vector<NodeRef> refs_{{"node", node_.address()}};
};

TEST_F(LeavingNode, GoesAtOnceIfItServesNobody) { EXPECT_TRUE(node_.may_leave(1h)); }

TEST_F(LeavingNode, StaysUntilItIsLetGo) {
  NodeWatch watch(refs_, credentials_);
  ASSERT_TRUE(eventually([&] { return watch.doubtful() == 0; }));
  EXPECT_FALSE(node_.may_leave(1h));
  ASSERT_TRUE(eventually([&] { return !watch.leavers().empty(); }));
  EXPECT_FALSE(node_.may_leave(1h));
  watch.tell_leaver(watch.leavers().at(0), /*is_needed=*/false);
  EXPECT_TRUE(eventually([&] { return node_.may_leave(1h); }));
}

TEST_F(LeavingNode, IsNotKeptByCoordinatorsThatOnlyPing) {
  const NodeWatch watch(refs_, credentials_);
  ASSERT_TRUE(eventually([&] { return watch.doubtful() == 0; }));
  EXPECT_TRUE(eventually([&] { return node_.may_leave(600ms); }));
}

}  // namespace
}  // namespace loomsplit::store
