// Reading computed indices, and failing the run for one that is out of range.
#pragma once

#include <cstdint>
#include <span>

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
  const int64_t position = index < 0 ? index + size : index;
  if (static_cast<uint64_t>(position) >= static_cast<uint64_t>(size)) out_of_range(index, size);
  return position;
}

inline std::span<const int64_t> indices_at(const void* data, int64_t count) {
  return {static_cast<const int64_t*>(data), static_cast<size_t>(count)};
}

}  // namespace loomsplit::kernels
