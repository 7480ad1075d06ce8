// The store of five coordinators, here with one further node.
#include <gmock/gmock.h>

#include "store/node_watch.h"
#include "store/requests.h"
#include "unit/store/test_cluster.h"

namespace loomsplit::store {
namespace {

class FiveCoordinators : public testing::Test {
 protected:
  void SetUp() override {
    for (size_t node = 0; node < 5; ++node) cluster_.refs[node].is_coordinator = true;
  }

  void put_some(const std::vector<NodeRef>& nodes) {
    Client& client = writer_.emplace(nodes, cluster_.credentials);
    for (char i = 0; i < 16; ++i) chunks_.push_back(client.put_chunk(Bytes(i % 2 == 0 ? kLargeBytes : 100, i)));
  }
  MaintenanceReport pass(const std::vector<NodeRef>& nodes) const {
    Client client(nodes, cluster_.credentials);
    return Maintenance(client).run([&] { return chunks_; });
  }
  size_t fewest_copies() const {
    size_t fewest = SIZE_MAX;
    for (const ChunkRef& chunk : chunks_) fewest = std::min(fewest, cluster_.good_copies(chunk));
    return fewest;
  }

  TestCluster cluster_{6};
  const std::vector<NodeRef> as_release_040_saw_them_ = cluster_.refs;
  std::vector<ChunkRef> chunks_;
  std::optional<Client> writer_;  ///< It may still be sending the copies that it doesn't wait for.
};

TEST_F(FiveCoordinators, ConfirmThreeCopiesAndPassOnTwoMore) {
  cluster_.introduce();
  put_some(cluster_.refs);
  EXPECT_GE(fewest_copies(), 3);
  EXPECT_TRUE(eventually([&] { return fewest_copies() == 5; }));
}

TEST_F(FiveCoordinators, TakeWritesWithoutTwo) {
  cluster_.stop(0);
  cluster_.stop(1);
  put_some(cluster_.refs);
  EXPECT_GE(fewest_copies(), 3);
  EXPECT_THAT(Client(cluster_.refs, cluster_.credentials).missing(chunks_), testing::IsEmpty());
  const NodeWatch watch(cluster_.refs, cluster_.credentials);
  EXPECT_EQ(watch.shortfall(2), 0);
  EXPECT_EQ(watch.shortfall(3), 1);
}

TEST_F(FiveCoordinators, AddNoFurtherCopiesWhereThoseWouldLeaveNoRoom) {
  put_some(as_release_040_saw_them_);
  ASSERT_TRUE(eventually([&] { return pass(as_release_040_saw_them_).short_of_copies == 0; }));
  for (size_t node = 0; node < cluster_.refs.size(); ++node) {
    uint64_t held = 0;
    for (const ChunkRef& chunk : chunks_) held += exists(cluster_.file(node, chunk)) ? chunk.bytes : 0;
    cluster_.start(node, /*capacity_bytes=*/held + held / 2 + kLargeBytes / 2);
  }
  EXPECT_TRUE(eventually([&] { return pass(cluster_.refs).short_of_copies == 0; }));
  EXPECT_EQ(cluster_.good_copies(chunks_[0]), 3);
}

TEST_F(FiveCoordinators, FindChunksThatHaveThreeCopiesAndAddTwo) {
  put_some(as_release_040_saw_them_);
  ASSERT_TRUE(eventually([&] { return pass(as_release_040_saw_them_).short_of_copies == 0; }));
  EXPECT_THAT(Client(cluster_.refs, cluster_.credentials).missing(chunks_), testing::IsEmpty());
  EXPECT_TRUE(eventually([&] { return pass(cluster_.refs).short_of_copies == 0; }));
  EXPECT_EQ(fewest_copies(), 5);
}

}  // namespace
}  // namespace loomsplit::store
