#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <future>
#include <thread>
#include <vector>

namespace loomsplit {

/// Calls `work(index)` for each index below `count`, on the calling thread and at most `extra_threads` more.
void parallel_for(size_t count, size_t extra_threads, auto&& work) {
  std::atomic<size_t> next = 0;
  const auto drain = [&] {
    for (size_t index = next++; index < count; index = next++) work(index);
  };
  std::vector<std::future<void>> threads(std::min<size_t>({extra_threads, count, std::thread::hardware_concurrency()}));
  for (auto& thread : threads) thread = std::async(std::launch::async, drain);
  drain();
  for (auto& thread : threads) thread.get();
}

}  // namespace loomsplit
