#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <cstdint>
#include <vector>

namespace loomsplit {

constexpr size_t kHugePageBytes = size_t{2} << 20;

/// Touching a large new buffer in ordinary pages often costs more than the work on it. This is only advice.
inline void prefer_huge_pages(void* data, size_t bytes) {
  const size_t skipped = -reinterpret_cast<uintptr_t>(data) % kHugePageBytes;
  if (bytes < skipped + kHugePageBytes) return;
  ::madvise(static_cast<char*>(data) + skipped, (bytes - skipped) / kHugePageBytes * kHugePageBytes, MADV_HUGEPAGE);
}

template <class T>
void reserve_in_huge_pages(std::vector<T>& items, size_t count) {
  items.reserve(count);
  prefer_huge_pages(items.data(), items.capacity() * sizeof(T));
}

}  // namespace loomsplit
