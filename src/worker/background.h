#pragma once

#include <sched.h>

#include <functional>

#include "net/thread_pool.h"

namespace loomsplit::worker {

/// Threads that load and store. They use all the cores that were allowed when this was made, although a new one
/// inherits the single core of a bound compute thread that submits a job.
class Background {
 public:
  Background() { sched_getaffinity(0, sizeof cores_, &cores_); }

  void submit(std::function<void()> job) {
    pool_.submit([this, job = std::move(job)] {
      sched_setaffinity(0, sizeof cores_, &cores_);
      job();
    });
  }

 private:
  static constexpr size_t kThreads = 32;

  cpu_set_t cores_{};
  net::ThreadPool pool_{kThreads};
};

}  // namespace loomsplit::worker
