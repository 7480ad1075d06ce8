#include "transport/waiter.h"

#include <sched.h>

namespace loomsplit::transport {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollFor = 1ms;

}  // namespace

void Waiter::wait(Instant start, Instant deadline, const std::atomic<bool>& interrupt) {
  do {
    sched_yield();
    if (mesh_.poll() || interrupt.load(std::memory_order_relaxed)) return;
  } while (Clock::now() < start + kPollFor);
  mesh_.sleep(deadline - Clock::now());
}

}  // namespace loomsplit::transport
