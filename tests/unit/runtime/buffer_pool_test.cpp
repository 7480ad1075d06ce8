#include "runtime/buffer_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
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

}  // namespace
}  // namespace loomsplit::runtime
