// Ways to go through many chunks.
#pragma once

#include <algorithm>
#include <atomic>
#include <future>
#include <span>
#include <vector>

#include "store/requests.h"

namespace loomsplit::store {

/// Calls `work(i)` for each `i` below `count`, on up to `threads` threads, of which the caller's is one. After an
/// exception it starts no more, and passes one on.
void for_each_in_parallel(size_t count, size_t threads, const auto& work) {
  std::atomic<size_t> next = 0;
  const auto run = [&] {
    try {
      for (size_t i = next++; i < count; i = next++) work(i);
    } catch (...) {
      next = count;
      throw;
    }
  };
  std::vector<std::future<void>> others;
  for (size_t i = 1; i < std::min(count, threads); ++i) others.push_back(std::async(std::launch::async, run));
  run();
  for (std::future<void>& other : others) other.get();
}

/// Calls `work` with successive runs of at most `kBatchChunks` items.
template <class T>
void for_each_batch(std::span<const T> items, const auto& work) {
  for (size_t first = 0; first < items.size(); first += kBatchChunks) {
    work(items.subspan(first, std::min(kBatchChunks, items.size() - first)));
  }
}

}  // namespace loomsplit::store
