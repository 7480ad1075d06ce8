#include "worker/long_block.h"

#include <pthread.h>
#include <unistd.h>

#include <tuple>
#include <utility>

namespace loomsplit::worker {

/// It keeps a sixth of a core that one other thread wants. On Linux this holds for the calling thread alone.
constexpr int kGivingWay = 7;

BlockThread::BlockThread(std::function<void()> work, std::function<void()> wake, bool gives_way)
    : thread_([this, gives_way, work = std::move(work), wake = std::move(wake)] {
        // A checkpoint takes as many cycles either way, but counts sooner (journal/keeping-up.md).
        if (gives_way) std::ignore = nice(kGivingWay);
        work();
        done_ = true;
        wake();
      }) {}

bool BlockThread::has_moved() {
  clockid_t clock{};
  if (done_ || pthread_getcpuclockid(thread_.native_handle(), &clock) != 0) return true;
  const Duration used = read_clock(clock);
  return std::exchange(used_, used) != used;
}

}  // namespace loomsplit::worker
