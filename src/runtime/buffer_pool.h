#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <memory>
#include <new>
#include <vector>

#include "base/bytes.h"
#include "base/pages.h"

namespace loomsplit::runtime {

struct AlignedDelete {
  void operator()(char* data) const {
    give_back_pages({data, bytes});
    ::operator delete[](data, std::align_val_t{64});
  }

  uint64_t bytes = 0;
};
using AlignedBytes = std::unique_ptr<char[], AlignedDelete>;

AlignedBytes allocate_aligned(uint64_t bytes);

/// Slots share a buffer instead of copying it. A block may overwrite one that only it can still read.
struct Buffer {
  char* data = nullptr;
  uint32_t owners = 0;
  uint32_t size_class = 0;
  Buffer* next_free = nullptr;
  AlignedBytes storage;
};

/// Hands out the last freed buffer first, so a loop touches only as many as it really has in flight.
class BufferPool {
 public:
  explicit BufferPool(const std::vector<uint64_t>& sizes) : sizes_(sizes), free_(sizes.size()) {}

  Buffer* acquire(uint32_t size_class) {
    Buffer* buffer = free_[size_class];
    if (buffer == nullptr) [[unlikely]] {
      return grow(size_class);
    }
    free_[size_class] = buffer->next_free;
    buffer->owners = 1;
    return buffer;
  }

  static Buffer* share(Buffer* buffer) {
    ++buffer->owners;
    return buffer;
  }

  void release(Buffer* buffer) {
    if (--buffer->owners > 0) return;
    buffer->next_free = free_[buffer->size_class];
    free_[buffer->size_class] = buffer;
  }

  /// Someone else's memory. That owner never lets go, so it is neither overwritten nor reused.
  Buffer* borrow(ByteView data, uint32_t size_class) {
    return &buffers_.emplace_back(
        Buffer{.data = const_cast<char*>(data.data()), .owners = 2, .size_class = size_class});
  }

  /// Borrowed buffers may overlap, so their lender says how much memory they have.
  void count_borrowed(uint64_t bytes) { bytes_ += bytes; }

  /// The buffer itself, or a copy if it is borrowed.
  Buffer* own(Buffer* buffer) {
    if (buffer->storage) return buffer;
    Buffer* copy = acquire(buffer->size_class);
    std::copy_n(buffer->data, sizes_[buffer->size_class], copy->data);
    return copy;
  }

  /// The pool never shrinks, so this is also its peak.
  uint64_t bytes() const { return bytes_; }

 private:
  Buffer* grow(uint32_t size_class) {
    AlignedBytes storage = allocate_aligned(sizes_[size_class]);
    bytes_ += sizes_[size_class];
    char* data = storage.get();
    return &buffers_.emplace_back(
        Buffer{.data = data, .owners = 1, .size_class = size_class, .storage = std::move(storage)});
  }

  const std::vector<uint64_t>& sizes_;
  std::vector<Buffer*> free_;
  std::deque<Buffer> buffers_;
  uint64_t bytes_ = 0;
};

}  // namespace loomsplit::runtime
