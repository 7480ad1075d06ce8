#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace loomsplit::store {

/// Equally long and equally spaced ranges of a chunk, such as some columns of its rows.
struct Comb {
  uint32_t offset = 0;
  uint32_t bytes = 0;
  uint32_t count = 1;
  uint32_t stride = 0;

  uint64_t end() const { return offset + uint64_t{count - 1} * stride + bytes; }
  void serialize(auto& archive) { archive(offset, bytes, count, stride); }
};

/// The range must lie after those that are there.
inline void append_range(std::vector<Comb>& combs, uint32_t offset, uint32_t bytes) {
  if (!combs.empty() && combs.back().bytes == bytes) {
    Comb& last = combs.back();
    if (last.count == 1) last.stride = offset - last.offset;
    if (last.offset + last.count * last.stride == offset) {
      ++last.count;
      return;
    }
  }
  combs.push_back({offset, bytes});
}

/// Whether the ranges are in order, apart, not empty, and within so many bytes.
inline bool fit_in(std::span<const Comb> combs, uint64_t bytes) {
  uint64_t end = 0;
  for (const Comb& comb : combs) {
    if (comb.offset < end || comb.bytes == 0 || comb.count == 0 || (comb.count > 1 && comb.stride < comb.bytes))
      return false;
    end = comb.end();
  }
  return end <= bytes;
}

inline uint64_t bytes_in(std::span<const Comb> combs) {
  uint64_t bytes = 0;
  for (const Comb& comb : combs) bytes += uint64_t{comb.count} * comb.bytes;
  return bytes;
}

/// Calls `visit(offset, bytes)` for each, in order.
void for_each_range(std::span<const Comb> combs, const auto& visit) {
  for (const Comb& comb : combs) {
    for (uint64_t tooth = 0; tooth < comb.count; ++tooth) visit(comb.offset + tooth * comb.stride, comb.bytes);
  }
}

}  // namespace loomsplit::store
