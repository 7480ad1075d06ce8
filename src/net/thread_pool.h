#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>

namespace loomsplit::net {

/// Runs tasks that may block. Threads start when all are busy, and end when idle. The caller bounds the backlog.
class ThreadPool {
 public:
  explicit ThreadPool(size_t max_threads) : max_threads_(max_threads) {}
  /// Drops the tasks that haven't started, and waits for the others.
  ~ThreadPool();

  /// The task must not throw.
  void submit(std::function<void()> task);

 private:
  void work();

  const size_t max_threads_;
  std::mutex mutex_;
  std::condition_variable task_added_;
  std::condition_variable thread_ended_;
  std::deque<std::function<void()>> tasks_;
  size_t threads_ = 0;
  size_t busy_ = 0;
  bool stopping_ = false;
};

}  // namespace loomsplit::net
