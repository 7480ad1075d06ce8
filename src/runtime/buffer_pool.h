#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <memory>
#include <new>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/pages.h"

namespace loomsplit::runtime {

struct AlignedDelete {
  void operator()(char* data) const;

  uint64_t bytes = 0;
};
using AlignedBytes = std::unique_ptr<char[], AlignedDelete>;

/// To a cache line. It is in huge pages if it fills one.
AlignedBytes allocate_aligned(uint64_t bytes);

/// Slots share a buffer instead of copying it. A block may overwrite one that only it can still read.
struct Buffer {
  char* data = nullptr;
  uint32_t owners = 0;
  uint32_t size_class = 0;
  Buffer* next_free = nullptr;
  bool is_borrowed = false;
  AlignedBytes storage;  ///< Unless it lies in the arena.
};

/// Hands out the last freed buffer first, so a loop touches only as many as it really has in flight.
class BufferPool {
 public:
  /// Buffers lie end to end in an arena of `planned_bytes`, so that those of any size share huge pages, and all pages
  /// together stay within the plan.
  BufferPool(const std::vector<uint64_t>& sizes, uint64_t planned_bytes);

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
        Buffer{.data = const_cast<char*>(data.data()), .owners = 2, .size_class = size_class, .is_borrowed = true});
  }

  /// Borrowed buffers may overlap, so their lender says how much memory they have.
  void count_borrowed(uint64_t bytes) { bytes_ += bytes, limit_ += bytes; }

  /// The buffer itself, or a copy if it is borrowed.
  Buffer* own(Buffer* buffer) {
    if (!buffer->is_borrowed) return buffer;
    Buffer* copy = acquire(buffer->size_class);
    std::copy_n(buffer->data, sizes_[buffer->size_class], copy->data);
    return copy;
  }

  /// The most that it has held.
  uint64_t bytes() const { return std::max(bytes_, peak_); }

 private:
  /// The free buffers of one size that have given their pages back.
  struct Hollow {
    Buffer* first = nullptr;
    bool was_refilled = false;  ///< Then a loop may be taking turns with this size, so it keeps its pages from now on.
  };

  Buffer* grow(uint32_t size_class);
  /// Makes room for so many more: see plan/hollow_buffers.h.
  void hollow_out(uint64_t bytes);

  const std::vector<uint64_t>& sizes_;
  std::vector<Buffer*> free_;
  std::vector<Hollow> hollow_;
  std::deque<Buffer> buffers_;
  uint64_t limit_, bytes_ = 0, peak_ = 0;
  AlignedBytes arena_;
  std::span<char> unused_;  ///< Of the arena.
};

}  // namespace loomsplit::runtime
