#include "net/thread_pool.h"

#include <thread>

namespace loomsplit::net {

constexpr auto kIdleLifetime = std::chrono::seconds(10);

ThreadPool::~ThreadPool() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  task_added_.notify_all();
  thread_ended_.wait(lock, [this] { return threads_ == 0; });
}

void ThreadPool::submit(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  if (busy_ + tasks_.size() >= threads_ && threads_ < max_threads_) {
    std::thread(&ThreadPool::work, this).detach();
    ++threads_;
  }
  tasks_.push_back(std::move(task));
  task_added_.notify_one();
}

void ThreadPool::work() {
  pthread_setname_np(pthread_self(), "handler");
  std::unique_lock lock(mutex_);
  while (task_added_.wait_for(lock, kIdleLifetime, [this] { return stopping_ || !tasks_.empty(); }) && !stopping_) {
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    ++busy_;
    lock.unlock();
    task();
    task = nullptr;
    lock.lock();
    --busy_;
  }
  --threads_;
  thread_ended_.notify_all();
}

}  // namespace loomsplit::net
