#include "worker/overlap.h"

#include <atomic>
#include <future>
#include <vector>

namespace loomsplit::worker {
namespace {

constexpr size_t kOverlappedCalls = 8;

}  // namespace

void overlap(size_t count, const std::function<void(size_t)>& job) {
  std::atomic<size_t> next = 0;
  const auto take_jobs = [&] {
    try {
      for (size_t index = next++; index < count; index = next++) job(index);
    } catch (...) {
      next = count;
      throw;
    }
  };
  std::vector<std::future<void>> helpers;
  while (helpers.size() + 1 < std::min(count, kOverlappedCalls)) {
    helpers.push_back(std::async(std::launch::async, take_jobs));
  }
  take_jobs();
  for (std::future<void>& helper : helpers) helper.get();
}

}  // namespace loomsplit::worker
