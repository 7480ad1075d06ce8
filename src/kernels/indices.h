// Reading computed indices, and failing the run for one that is out of range.
#pragma once

#include <cstdint>
#include <span>

#include "graph/type.h"
#include "kernels/cutoff.h"

namespace loomsplit::kernels {

[[noreturn]] inline void out_of_range(int64_t index, int64_t size) {
  fail_run("index {} is out of range for an axis of size {}", index, size);
}

inline int64_t checked(int64_t index, int64_t size) {
  if (static_cast<uint64_t>(index) >= static_cast<uint64_t>(size)) out_of_range(index, size);
  return index;
}

inline int64_t checked_from_either_end(int64_t index, int64_t size) {
  if (static_cast<uint64_t>(index) < static_cast<uint64_t>(size)) [[likely]]
    return index;
  if (index >= 0 || index < -size) out_of_range(index, size);
  return index + size;
}

inline int64_t from_either_end(int64_t index, int64_t size) { return index < 0 ? index + size : index; }

template <class Index>
std::span<const Index> indices_at(const void* data, int64_t count) {
  return {static_cast<const Index*>(data), static_cast<size_t>(count)};
}

/// The row needn't exist.
[[gnu::always_inline]] inline void prefetch_row(const void* table, uint64_t row, uint64_t row_bytes) {
  constexpr uint64_t kLineBytes = 64, kMostBytes = 8 * kLineBytes;
  const uintptr_t start = reinterpret_cast<uintptr_t>(table) + row * row_bytes;
  for (uint64_t at = 0; at < row_bytes && at < kMostBytes; at += kLineBytes)
    __builtin_prefetch(reinterpret_cast<const void*>(start + at));  // NOLINT(performance-no-int-to-ptr)
}

/// Visits indices in order. Where their table is too large for a core's cache, it calls `fetch` for each some way
/// ahead.
template <class Index>
[[gnu::always_inline]] inline void for_each_index(std::span<const Index> indices, uint64_t table_bytes, auto fetch,
                                                  auto visit) {
  constexpr uint64_t kCachedBytes = 512 << 10, kAhead = 32;
  const size_t count = indices.size();
  size_t i = 0;
  if (table_bytes > kCachedBytes) {
    for (; i + kAhead < count; ++i) {
      fetch(indices[i + kAhead]);
      visit(indices[i]);
    }
  }
#pragma GCC unroll 4
  for (; i < count; ++i) visit(indices[i]);
}

/// Calls `make.operator()<Index>()`.
auto with_index_type(const Type& indices, auto make) {
  return indices.dtype == DType::int32 ? make.template operator()<int32_t>() : make.template operator()<int64_t>();
}

}  // namespace loomsplit::kernels
