#include "runtime/buffer_pool.h"

#include <sys/mman.h>

#include "base/rounding.h"

namespace loomsplit::runtime {
namespace {

constexpr uint64_t kLineBytes = 64;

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
    : sizes_(sizes), free_(sizes.size()) {
  if (planned_bytes < kHugePageBytes) return;
  arena_ = allocate_aligned(planned_bytes);
  unused_ = {arena_.get(), planned_bytes};
}

Buffer* BufferPool::grow(uint32_t size_class) {
  const uint64_t bytes = sizes_[size_class];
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
