#include "base/pages.h"

#include <sys/mman.h>
#include <unistd.h>

#include <memory>
#include <new>

#include "base/rounding.h"

namespace loomsplit {

char* map_huge_pages(size_t bytes) {
  // Only what starts at a multiple of a huge page can be one, so it maps more, and cuts off both ends.
  const size_t kept = round_up(bytes, static_cast<size_t>(getpagesize()));
  size_t left = kept + kHugePageBytes;
  void* const mapped = mmap(nullptr, left, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) throw std::bad_alloc();
  void* start = mapped;
  char* const data = static_cast<char*>(std::align(kHugePageBytes, kept, start, left));
  if (data != mapped) munmap(mapped, data - static_cast<char*>(mapped));
  munmap(data + kept, left - kept);
  madvise(data, kept, MADV_HUGEPAGE);
  return data;
}

void give_back_pages(std::span<char> memory) {
  constexpr size_t kStepBytes = 16 << 20;
  void* step = memory.data();
  for (size_t left = memory.size(); std::align(kStepBytes, kStepBytes, step, left) != nullptr; left -= kStepBytes) {
    madvise(step, kStepBytes, MADV_DONTNEED);
    step = static_cast<char*>(step) + kStepBytes;
  }
}

}  // namespace loomsplit
