#pragma once

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

namespace loomsplit::api {

/// Calls `work(i)` for each i below `count`, on up to `threads` threads. The first exception stops it, and passes on.
template <class Work>
void in_parallel(size_t count, size_t threads, const Work& work) {
  std::atomic<size_t> next = 0;
  const auto drain = [&] {
    try {
      for (size_t index = next++; index < count; index = next++) work(index);
    } catch (...) {
      next = count;
      throw;
    }
  };
  std::vector<std::future<void>> helpers;
  for (size_t thread = 1; thread < std::min(count, threads); ++thread) {
    helpers.push_back(std::async(std::launch::async, drain));
  }
  drain();
  for (auto& helper : helpers) helper.get();
}

}  // namespace loomsplit::api
