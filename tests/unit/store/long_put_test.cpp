// Collection goes on while a put takes longer than its chunks' grace.
#include "unit/store/test_cluster.h"

namespace loomsplit::store {
namespace {

class LongPut : public testing::Test {
 protected:
  static constexpr Duration kPeriod = 500ms;

  /// One value is stored at once, and the other only after `meanwhile`.
  void put_both(const std::function<void()>& meanwhile) {
    std::atomic<int> begun = 0;
    const std::vector<Blob> blobs = client_.put_all(kValues, Grace::brief, /*claim=*/7, [&] {
      if (++begun != 2) return;
      EXPECT_TRUE(eventually([&] { return copies() == 1; }));
      meanwhile();
    });
    for (size_t i = 0; i < kValues.size(); ++i) EXPECT_EQ(client_.read(blobs.at(i)), kValues[i]);
  }

  size_t copies() const {
    return cluster_.good_copies(chunk_of(kValues[0])) + cluster_.good_copies(chunk_of(kValues[1]));
  }

  void sweep(Duration time) {
    Maintenance(client_).run([&] {
      std::this_thread::sleep_for(time);
      return std::vector<ChunkRef>();
    });
  }

  static constexpr std::array<ByteView, 2> kValues{"first", "second"};
  TestCluster cluster_{1, {.cache_bytes = 0, .brief_grace = 0s}};
  Client client_{cluster_.refs, cluster_.credentials, {.renew_every = kPeriod}};
};

TEST_F(LongPut, KeepsItsFirstChunksFromCollection) {
  put_both([&] {
    sweep(6 * kPeriod);
    EXPECT_EQ(copies(), 1);
  });
}

TEST_F(LongPut, StoresAgainWhatWasCollectedAllTheSame) {
  put_both([&] {
    EXPECT_TRUE(eventually([&] {
      sweep(0s);
      return copies() == 0;
    }));
    std::this_thread::sleep_for(3 * kPeriod);
  });
}

/// Repair knows nothing of the first value, and one of its copies leaves with each disk.
TEST(PutAll, StoresAgainWhatLeftWithReplacedDisks) {
  constexpr std::array<ByteView, 2> kValues{"first", "second"};
  for (const size_t replaced : {2, 3}) {
    TestCluster cluster(3);
    Client client(cluster.refs, cluster.credentials);
    const auto copies = [&](size_t value) { return cluster.good_copies(chunk_of(kValues[value])); };
    std::atomic<int> begun = 0;
    client.put_all(kValues, Grace::of_attempt, holder_for(1, 1), [&] {
      if (++begun != 2) return;
      EXPECT_TRUE(eventually([&] { return copies(0) + copies(1) == 3; }));
      for (size_t node = 0; node < replaced; ++node) cluster.restart_empty(node);
      EXPECT_TRUE(eventually([&] { return client.directories().size() == 3; }));
      std::this_thread::sleep_for(100ms);  // A real replacement takes longer still.
    });
    EXPECT_GE(copies(0), 2);
    EXPECT_GE(copies(1), 2);
  }
}

}  // namespace
}  // namespace loomsplit::store
