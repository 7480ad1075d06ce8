#pragma once

#include <sys/mman.h>

#include <memory>
#include <span>

#include "base/bytes.h"
#include "runtime/buffer_pool.h"
#include "worker/input_cache.h"

namespace loomsplit::worker {

/// The memory for one worker's pieces of one checkpoint. Cached inputs make room for it.
class Copy {
 public:
  Copy(InputCache& cache, uint64_t bytes)
      : room_(cache, bytes, {}), data_(runtime::allocate_aligned(bytes)), bytes_(bytes) {
    // With small pages, the faults take several times as long as the copying.
    void* start = data_.get();
    if (std::align(kHugePage, kHugePage, start, bytes)) madvise(start, bytes / kHugePage * kHugePage, MADV_HUGEPAGE);
  }

  std::span<char> span() { return {data_.get(), bytes_}; }
  ByteView view() const { return {data_.get(), bytes_}; }
  void shorten(uint64_t bytes) { bytes_ = bytes; }

 private:
  static constexpr size_t kHugePage = 2 << 20;

  InputCache::Lease room_;
  runtime::AlignedBytes data_;
  uint64_t bytes_;
};

}  // namespace loomsplit::worker
