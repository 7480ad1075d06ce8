#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <new>
#include <span>

#include "base/bytes.h"
#include "worker/input_cache.h"

namespace loomsplit::worker {

/// The memory for one worker's pieces of one checkpoint. Cached inputs make room for it. It is mapped, since the
/// allocator would keep what is dropped, and the worker would hold more than the scheduler knows of.
class Copy {
 public:
  Copy(InputCache& cache, uint64_t bytes)
      : room_(cache, bytes, {}),
        mapped_bytes_(std::max<uint64_t>(bytes, 1)),
        data_(mmap(nullptr, mapped_bytes_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
        bytes_(bytes) {
    if (data_ == MAP_FAILED) throw std::bad_alloc();
    madvise(data_, mapped_bytes_, MADV_HUGEPAGE);  // It is written once, so faults are much of its cost.
  }
  Copy(const Copy&) = delete;
  ~Copy() { munmap(data_, mapped_bytes_); }

  std::span<char> span() { return {static_cast<char*>(data_), bytes_}; }
  ByteView view() const { return {static_cast<const char*>(data_), bytes_}; }
  void shorten(uint64_t bytes) { bytes_ = bytes; }

 private:
  InputCache::Lease room_;
  const uint64_t mapped_bytes_;
  void* const data_;
  uint64_t bytes_;
};

}  // namespace loomsplit::worker
