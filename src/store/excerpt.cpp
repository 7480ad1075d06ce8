#include "store/excerpt.h"

#include <algorithm>

#include "base/error.h"

namespace loomsplit::store {

BlobIndex::BlobIndex(const Blob& blob) : blob_(blob), starts_{0} {
  for (const ChunkRef& chunk : blob.chunks) starts_.push_back(starts_.back() + chunk.bytes);
}

Excerpt BlobIndex::excerpt(uint64_t from, uint64_t bytes, uint64_t origin) const {
  if (bytes == 0) return {.from = from};
  const uint64_t begin = origin + from;
  require(begin <= starts_.back() && bytes <= starts_.back() - begin, "a blob of {} bytes has no {} at offset {}",
          starts_.back(), bytes, begin);
  const auto first = std::ranges::upper_bound(starts_, begin) - starts_.begin() - 1;
  const auto last = std::ranges::lower_bound(starts_, begin + bytes) - starts_.begin();
  return {{{blob_.chunks.begin() + first, blob_.chunks.begin() + last}}, begin - starts_[first], from, bytes};
}

}  // namespace loomsplit::store
