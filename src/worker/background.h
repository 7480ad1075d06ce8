#pragma once

#include <sched.h>

#include <functional>

#include "net/thread_pool.h"

namespace loomsplit::worker {

/// Threads that load and store. They use all the cores that were allowed when this was made, although a new one
/// inherits the single core of a bound compute thread that submits a job.
class Background {
 public:
  explicit Background(size_t threads = 32) : pool_(threads) { sched_getaffinity(0, sizeof cores_, &cores_); }

  void submit(std::function<void()> job) {
    pool_.submit([this, job = std::move(job)] {
      sched_setaffinity(0, sizeof cores_, &cores_);
      job();
    });
  }

 private:
  cpu_set_t cores_{};
  net::ThreadPool pool_;
};

}  // namespace loomsplit::worker
