#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <future>
#include <thread>
#include <vector>

#include "base/system.h"

namespace loomsplit {

/// Calls `work(i)` for each `i` below `count`, on up to `threads` threads, of which the caller's is one. After an
/// exception it starts no more, and passes one on.
void parallel_for(size_t count, size_t threads, const auto& work) {
  std::atomic<size_t> next = 0;
  const auto drain = [&] {
    try {
      for (size_t i = next++; i < count; i = next++) work(i);
    } catch (...) {
      next = count;
      throw;
    }
  };
  std::vector<std::future<void>> others;
  for (size_t i = 1; i < std::min(count, threads); ++i) others.push_back(std::async(std::launch::async, drain));
  drain();
  for (std::future<void>& other : others) other.get();
}

/// The threads for work that computes instead of waiting: the caller's, and one for each whole `share` of the `total`,
/// as far as there are processors.
inline size_t threads_for(size_t total, size_t share) {
  return total < share ? 1 : 1 + std::min<size_t>(total / share, processor_count());
}

}  // namespace loomsplit
