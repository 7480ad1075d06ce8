#include "worker/shared_chunks.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <list>
#include <thread>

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

  void expect_to_read(SharedChunks& shared_chunks, const Bytes& chunk) {
    Bytes out(chunk.size(), '\0');
    const auto fetch = [&] {
      ++fetches_;
      std::ranges::copy(chunk, out.begin());
    };
    shared_chunks.read(store::chunk_of(chunk), out, /*may_map=*/false, fetch, [] {});
    EXPECT_TRUE(out == chunk);
  }

  struct stat status() const {
    struct stat status {};
    fstat(memory_.get(), &status);
    return status;
  }

  const Descriptor memory_ = SharedChunks::make_memory();
  std::vector<Bytes> chunks_{3};
  std::atomic<size_t> fetches_ = 0;
};

TEST_F(Siblings, FetchEachChunkOnceAndLeaveNoMemoryBehind) {
  std::list<SharedChunks> caches;
  for (int i = 0; i < 8; ++i) caches.emplace_back(memory_);
  parallel_for(caches.size(), caches.size(), [&](size_t worker) {
    for (const Bytes& chunk : chunks_)
      expect_to_read(*std::next(caches.begin(), static_cast<ptrdiff_t>(worker)), chunk);
  });
  EXPECT_EQ(fetches_, chunks_.size());
  caches.pop_back();
  EXPECT_GT(status().st_blocks, 0);
  caches.clear();
  EXPECT_EQ(status().st_blocks, 0);
}

TEST_F(Siblings, TakeNoChunkThatWasOverwritten) {
  SharedChunks first(memory_), second(memory_);
  expect_to_read(first, chunks_[0]);
  ASSERT_EQ(pwrite(memory_.get(), "overwritten", 11, status().st_size - 4096), 11);
  expect_to_read(second, chunks_[0]);
  EXPECT_EQ(fetches_, 2);
}

TEST_F(Siblings, ShareMappedPagesThatLastAsLongAsABufferDoes) {
  constexpr size_t kBytes = store::kMaxChunkBytes;
  const Bytes shared = net::random_bytes(kBytes);
  const auto memory = std::make_shared<Descriptor>(dup(memory_.get()));
  std::vector<std::shared_ptr<char[]>> buffers;
  {
    SharedChunks fetcher(memory_), taker(memory_);
    expect_to_read(fetcher, chunks_[0]);
    expect_to_read(fetcher, shared);
    for (int i = 0; i < 2; ++i) {
      buffers.push_back(SharedChunks::make_buffer(memory, kBytes));
      taker.read(
          store::chunk_of(shared), {buffers[i].get(), kBytes}, /*may_map=*/true, [] { FAIL(); }, [] {});
    }
    for (char letter = 0; letter < 80; ++letter) expect_to_read(fetcher, Bytes(kBytes, letter));
    EXPECT_LT(status().st_blocks * 512, 270 << 20);
  }
  const auto chunks_held = [&] { return status().st_blocks * 512 / kBytes; };
  for (; !buffers.empty(); buffers.pop_back()) {
    SharedChunks later(memory_);
    expect_to_read(later, net::random_bytes(kBytes));
    EXPECT_TRUE(ByteView(buffers[0].get(), kBytes) == shared);
    EXPECT_EQ(chunks_held(), 2);
  }
  EXPECT_EQ(status().st_blocks, 0);
}

TEST_F(Siblings, DontWaitAgainForOneThatWasPausedLongAgo) {
  SharedChunks paused(memory_), restarted(memory_);
  const store::ChunkRef chunk = store::chunk_of(chunks_[0]);
  Bytes out(chunks_[0].size(), '\0');
  size_t looks = 0;
  const auto fetch = [&] { ++fetches_; };
  const auto stay_paused = [&] {
    std::this_thread::sleep_for(std::chrono::seconds(3));  // Until the scheduler would have noticed.
    restarted.read(chunk, out, /*may_map=*/false, fetch, [&] { ++looks; });
  };
  paused.read(chunk, out, /*may_map=*/false, stay_paused, [] {});
  EXPECT_EQ(fetches_, 1);
  EXPECT_EQ(looks, 1);
}

TEST_F(Siblings, TakeOverFromOneThatFails) {
  SharedChunks first(memory_), second(memory_);
  Bytes out(chunks_[0].size(), '\0');
  EXPECT_THROW(
      first.read(
          store::chunk_of(chunks_[0]), out, /*may_map=*/false, [] { fail(ErrorKind::unavailable, "no"); }, [] {}),
      Error);
  expect_to_read(second, chunks_[0]);
}

}  // namespace
}  // namespace loomsplit::worker
