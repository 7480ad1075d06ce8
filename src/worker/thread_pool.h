#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace loomsplit::worker {

/// Starts jobs in order, adding a thread whenever all are busy, so that a job that waits for the store holds up no
/// other. Its destructor drops the jobs that haven't started.
class ThreadPool {
 public:
  explicit ThreadPool(size_t max_threads) : max_threads_(max_threads) {}
  ~ThreadPool();

  /// The job must not throw.
  void post(std::function<void()> job);

 private:
  void serve();

  const size_t max_threads_;
  std::mutex mutex_;
  std::condition_variable posted_;
  std::deque<std::function<void()>> jobs_;
  size_t idle_ = 0;
  bool stopping_ = false;
  std::vector<std::jthread> threads_;
};

/// Calls `job` with each index below `count`, a few at a time: for calls that mostly wait. Throws what a job threw.
void overlap(size_t count, const std::function<void(size_t)>& job);

}  // namespace loomsplit::worker
