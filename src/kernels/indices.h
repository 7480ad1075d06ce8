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

/// Calls `make.operator()<Index>()`.
auto with_index_type(const Type& indices, auto make) {
  return indices.dtype == DType::int32 ? make.template operator()<int32_t>() : make.template operator()<int64_t>();
}

}  // namespace loomsplit::kernels
