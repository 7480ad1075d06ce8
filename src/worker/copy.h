#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <new>
#include <span>

#include "base/bytes.h"
#include "worker/input_cache.h"

namespace loomsplit::worker {

/// The memory for one worker's pieces of one checkpoint. Cached inputs make room for it. It is mapped, since the
/// allocator would keep what is dropped, and the worker would hold more than the scheduler knows of. Less than a page
/// comes from the allocator.
class CheckpointCopy {
 public:
  CheckpointCopy(InputCache& cache, uint64_t bytes) : room_(cache, bytes, {}), bytes_(bytes) {
    if (bytes < kPageBytes) {
      small_.resize(bytes);
      data_ = small_.data();
      return;
    }
    data_ = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (data_ == MAP_FAILED) throw std::bad_alloc();
    mapped_bytes_ = bytes;
    madvise(data_, bytes, MADV_HUGEPAGE);  // Faults are much of its cost.
  }
  CheckpointCopy(const CheckpointCopy&) = delete;
  ~CheckpointCopy() {
    if (mapped_bytes_ > 0) munmap(data_, mapped_bytes_);
  }

  std::span<char> span() { return {static_cast<char*>(data_), bytes_}; }
  ByteView view() const { return {static_cast<const char*>(data_), bytes_}; }
  uint64_t capacity() const { return mapped_bytes_ + small_.size(); }
  /// Within its capacity.
  void resize(uint64_t bytes) { bytes_ = bytes; }

 private:
  static constexpr uint64_t kPageBytes = 4096;

  InputCache::Lease room_;
  Bytes small_;
  uint64_t mapped_bytes_ = 0;
  void* data_ = nullptr;
  uint64_t bytes_;
};

}  // namespace loomsplit::worker
