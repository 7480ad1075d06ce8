#include "runtime/buffer_pool.h"

#include <sys/mman.h>
#include <unistd.h>

#include <utility>

#include "base/rounding.h"
#include "plan/hollow_buffers.h"

namespace loomsplit::runtime {
namespace {

constexpr uint64_t kLineBytes = 64;
/// A smaller pool keeps all its pages.
constexpr uint64_t kRoomyBytes = 32 << 20;

std::span<char> whole_pages_of(const Buffer& buffer, size_t bytes) {
  const auto page = static_cast<size_t>(getpagesize());
  void* first = buffer.data;
  std::align(page, page, first, bytes);
  return {static_cast<char*>(first), bytes / page * page};
}

}  // namespace

AlignedBytes allocate_aligned(uint64_t bytes) {
  if (bytes >= kHugePageBytes) return {map_huge_pages(bytes), {bytes}};
  return {static_cast<char*>(::operator new[](bytes, std::align_val_t{kLineBytes})), {bytes}};
}

void AlignedDelete::operator()(char* data) const {
  if (bytes < kHugePageBytes) return ::operator delete[](data, std::align_val_t{kLineBytes});
  give_back_pages({data, bytes});
  munmap(data, bytes);
}

BufferPool::BufferPool(const std::vector<uint64_t>& sizes, uint64_t planned_bytes)
    : sizes_(sizes), free_(sizes.size()), hollow_(sizes.size()), limit_(planned_bytes) {
  if (planned_bytes < kHugePageBytes) return;
  arena_ = allocate_aligned(planned_bytes);
  unused_ = {arena_.get(), planned_bytes};
}

void BufferPool::hollow_out(uint64_t bytes) {
  peak_ = std::max(peak_, bytes_);
  // Pages are dear to get again, so only as many go as would make a new peak. At the plan's limit all go, and then
  // the loop that is running gets back only its own.
  const bool is_full = bytes_ + bytes > limit_;
  const uint64_t most = is_full ? 0 : std::max(peak_, kRoomyBytes);
  for (size_t other = 0; other < sizes_.size() && bytes_ + bytes > most; ++other) {
    if (sizes_[other] < plan::kLeastHollowBytes || (hollow_[other].was_refilled && !is_full)) continue;
    while (free_[other] != nullptr && bytes_ + bytes > most) {
      Buffer* const buffer = std::exchange(free_[other], free_[other]->next_free);
      buffer->next_free = std::exchange(hollow_[other].first, buffer);
      const std::span<char> pages = whole_pages_of(*buffer, sizes_[other]);
      madvise(pages.data(), pages.size(), MADV_DONTNEED);
      bytes_ -= pages.size();
    }
  }
}

Buffer* BufferPool::grow(uint32_t size_class) {
  const uint64_t bytes = sizes_[size_class];
  if (bytes >= plan::kLeastHollowBytes || bytes_ + bytes > limit_) hollow_out(bytes);
  if (Hollow& hollow = hollow_[size_class]; hollow.first != nullptr) {
    Buffer* const buffer = std::exchange(hollow.first, hollow.first->next_free);
    hollow.was_refilled = true;
    buffer->owners = 1;
    bytes_ += whole_pages_of(*buffer, bytes).size();
    return buffer;
  }
  Buffer buffer{.owners = 1, .size_class = size_class};
  if (arena_ && bytes <= unused_.size()) {
    buffer.data = unused_.data();
    unused_ = unused_.subspan(std::min(round_up(bytes, kLineBytes), unused_.size()));
  } else {
    buffer.storage = allocate_aligned(bytes);
    buffer.data = buffer.storage.get();
  }
  bytes_ += bytes;
  return &buffers_.emplace_back(std::move(buffer));
}

}  // namespace loomsplit::runtime
