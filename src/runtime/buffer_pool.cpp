#include "runtime/buffer_pool.h"

#include <sys/mman.h>

namespace loomsplit::runtime {

AlignedBytes allocate_aligned(uint64_t bytes) {
  constexpr size_t kHugePageBytes = 2 << 20;
  // The allocator maps these by themselves. In small pages, touching them is most of a restart (journal/keeping-up.md).
  constexpr uint64_t kLargeBytes = 32 << 20;
  AlignedBytes memory{static_cast<char*>(::operator new[](bytes, std::align_val_t{64})), {bytes}};
  void* pages = memory.get();
  if (size_t left = bytes; bytes >= kLargeBytes && std::align(kHugePageBytes, kHugePageBytes, pages, left) != nullptr)
    madvise(pages, left - left % kHugePageBytes, MADV_HUGEPAGE);
  return memory;
}

}  // namespace loomsplit::runtime
