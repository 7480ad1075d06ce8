#pragma once

#include <sys/mman.h>

#include <cstdint>

namespace loomsplit {

/// For memory that is about to be filled. Huge pages take far fewer faults to fill, and fewer lookups to stream
/// through. Only those that lie wholly within it are asked for, so it takes no more room.
inline void prefer_huge_pages(char* data, uint64_t bytes) {
  constexpr uint64_t kHugePage = 2 << 20;
  const uint64_t skipped = -reinterpret_cast<uintptr_t>(data) % kHugePage;
  if (bytes >= skipped + kHugePage) madvise(data + skipped, (bytes - skipped) / kHugePage * kHugePage, MADV_HUGEPAGE);
}

}  // namespace loomsplit
