#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace loomsplit::store {

/// Equally long and equally spaced ranges of a chunk, such as some columns of its rows.
struct StridedRange {
  uint32_t offset = 0;
  uint32_t bytes = 0;
  uint32_t count = 1;
  uint32_t stride = 0;

  uint64_t end() const { return offset + uint64_t{count - 1} * stride + bytes; }
  void serialize(auto& archive) { archive(offset, bytes, count, stride); }
};

/// The range must lie after those that are there.
inline void append_range(std::vector<StridedRange>& ranges, uint32_t offset, uint32_t bytes) {
  if (!ranges.empty() && ranges.back().bytes == bytes) {
    StridedRange& last = ranges.back();
    if (last.count == 1) last.stride = offset - last.offset;
    if (last.offset + last.count * last.stride == offset) {
      ++last.count;
      return;
    }
  }
  ranges.push_back({offset, bytes});
}

/// Whether the ranges are in order, apart, not empty, and within so many bytes.
inline bool fit_in(std::span<const StridedRange> ranges, uint64_t bytes) {
  uint64_t end = 0;
  for (const StridedRange& strided : ranges) {
    if (strided.offset < end || strided.bytes == 0 || strided.count == 0 ||
        (strided.count > 1 && strided.stride < strided.bytes))
      return false;
    end = strided.end();
  }
  return end <= bytes;
}

inline uint64_t bytes_in(std::span<const StridedRange> ranges) {
  uint64_t bytes = 0;
  for (const StridedRange& strided : ranges) bytes += uint64_t{strided.count} * strided.bytes;
  return bytes;
}

/// Calls `visit(offset, bytes)` for each, in order.
void for_each_range(std::span<const StridedRange> ranges, const auto& visit) {
  for (const StridedRange& strided : ranges) {
    for (uint64_t index = 0; index < strided.count; ++index)
      visit(strided.offset + index * strided.stride, strided.bytes);
  }
}

}  // namespace loomsplit::store
