#include "worker/depot.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <list>

#include "base/error.h"
#include "base/parallel.h"
#include "net/credentials.h"
#include "store/digest.h"

namespace loomsplit::worker {
namespace {

class Siblings : public testing::Test {
 protected:
  Siblings() {
    for (Bytes& chunk : chunks_) chunk = net::random_bytes(100'000);
  }

  void expect_to_read(Depot& depot, const Bytes& chunk) {
    Bytes out(chunk.size(), '\0');
    const auto fetch = [&] {
      ++fetches_;
      std::ranges::copy(chunk, out.begin());
    };
    depot.read(store::chunk_of(chunk), out, fetch, [] {});
    EXPECT_TRUE(out == chunk);
  }

  struct stat status() const {
    struct stat status {};
    fstat(memory_.get(), &status);
    return status;
  }

  const Descriptor memory_ = Depot::make_memory();
  std::vector<Bytes> chunks_{3};
  std::atomic<size_t> fetches_ = 0;
};

TEST_F(Siblings, FetchEachChunkOnceAndLeaveNoMemoryBehind) {
  std::list<Depot> depots;
  for (int i = 0; i < 8; ++i) depots.emplace_back(memory_);
  parallel_for(depots.size(), depots.size(), [&](size_t worker) {
    for (const Bytes& chunk : chunks_)
      expect_to_read(*std::next(depots.begin(), static_cast<ptrdiff_t>(worker)), chunk);
  });
  EXPECT_EQ(fetches_, chunks_.size());
  depots.pop_back();
  EXPECT_GT(status().st_blocks, 0);
  depots.clear();
  EXPECT_EQ(status().st_blocks, 0);
}

TEST_F(Siblings, TakeNoChunkThatWasOverwritten) {
  Depot first(memory_), second(memory_);
  expect_to_read(first, chunks_[0]);
  ASSERT_EQ(pwrite(memory_.get(), "overwritten", 11, status().st_size - 11), 11);
  expect_to_read(second, chunks_[0]);
  EXPECT_EQ(fetches_, 2);
}

TEST_F(Siblings, TakeOverFromOneThatFails) {
  Depot first(memory_), second(memory_);
  Bytes out(chunks_[0].size(), '\0');
  EXPECT_THROW(first.read(
                   store::chunk_of(chunks_[0]), out, [] { fail(ErrorKind::unavailable, "no"); }, [] {}),
               Error);
  expect_to_read(second, chunks_[0]);
}

}  // namespace
}  // namespace loomsplit::worker
