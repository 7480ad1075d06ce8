#include "worker/thread_pool.h"

#include <atomic>
#include <future>
#include <utility>

namespace loomsplit::worker {
namespace {

constexpr size_t kOverlappedCalls = 8;

}  // namespace

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  posted_.notify_all();
  threads_.clear();
}

void ThreadPool::post(std::function<void()> job) {
  {
    const std::lock_guard lock(mutex_);
    if (stopping_) return;
    if (jobs_.size() >= idle_ && threads_.size() < max_threads_) threads_.emplace_back([this] { serve(); });
    jobs_.push_back(std::move(job));
  }
  posted_.notify_one();
}

void ThreadPool::serve() {
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_;
    posted_.wait(lock, [this] { return stopping_ || !jobs_.empty(); });
    --idle_;
    if (stopping_) return;
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    std::exchange(job, nullptr)();
    lock.lock();
  }
}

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
