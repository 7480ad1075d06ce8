#include "runtime/buffer_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <fstream>
#include <thread>

namespace loomsplit::runtime {
namespace {

bool is_resident(char* address) {
  unsigned char resident = 0;
  return mincore(address - reinterpret_cast<uintptr_t>(address) % getpagesize(), 1, &resident) == 0 && resident % 2;
}

/// Whether this thread could map and unmap while half of the buffer was gone.
bool maps_in_the_middle_of_freeing() {
  constexpr size_t kBytes = 256 << 20;
  AlignedBytes buffer = allocate_aligned(kBytes);
  char *early = buffer.get() + kBytes / 8, *late = buffer.get() + kBytes - kBytes / 8;
  std::fill_n(buffer.get(), kBytes, 1);
  std::atomic<bool> is_freed = false;
  const std::jthread freeing([&] {
    buffer.reset();
    is_freed = true;
  });
  while (!is_freed && is_resident(early)) continue;
  munmap(mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1);
  return is_resident(late);
}

TEST(AlignedBytes, HoldUpNoOtherThreadWhileTheyAreFreed) {
  for (int tries = 100; !maps_in_the_middle_of_freeing(); --tries) ASSERT_GT(tries, 0);
}

/// The mapping around the address, if the system has been asked to give it huge pages.
std::span<char> huge_mapping_at(char* address) {
  std::ifstream maps("/proc/self/smaps");
  char *begin = nullptr, *end = nullptr;
  for (std::string line; std::getline(maps, line);) {
    if (void* from = nullptr, *to = nullptr; sscanf(line.c_str(), "%p-%p ", &from, &to) == 2)
      begin = static_cast<char*>(from), end = static_cast<char*>(to);
    if (line.starts_with("VmFlags:") && begin <= address && address < end && line.find(" hg") != std::string::npos)
      return {begin, end};
  }
  return {};
}

TEST(BufferPool, SmallBuffersShareHugePagesWithinThePlannedBytes) {
  if (!std::filesystem::exists("/sys/kernel/mm/transparent_hugepage")) GTEST_SKIP() << "this system has no huge pages";
  constexpr uint64_t kBytes = 128 << 10, kCount = 25;
  const std::vector<uint64_t> sizes = {kBytes};
  BufferPool pool(sizes, kCount * kBytes);
  char* const first = pool.acquire(0)->data;
  EXPECT_EQ(reinterpret_cast<uintptr_t>(first) % kHugePageBytes, 0);
  EXPECT_EQ(huge_mapping_at(first).size(), kCount * kBytes);
  for (uint64_t index = 1; index < kCount; ++index) EXPECT_EQ(pool.acquire(0)->data, first + index * kBytes);

  Buffer* const unplanned = pool.acquire(0);
  EXPECT_TRUE(unplanned->data + kBytes <= first || unplanned->data >= first + kCount * kBytes);
  EXPECT_EQ(pool.own(unplanned), unplanned);
  EXPECT_EQ(pool.bytes(), (kCount + 1) * kBytes);
}

TEST(BufferPool, CopiesOnlyWhatItHasBorrowed) {
  const std::vector<uint64_t> sizes = {4};
  BufferPool pool(sizes, kHugePageBytes);
  Buffer *const made = pool.acquire(0), *const borrowed = pool.borrow("lent", 0), *const copy = pool.own(borrowed);
  EXPECT_EQ(pool.own(made), made);
  EXPECT_NE(copy->data, borrowed->data);
  EXPECT_EQ(ByteView(copy->data, 4), "lent");
}

}  // namespace
}  // namespace loomsplit::runtime
