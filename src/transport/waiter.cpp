#include "transport/waiter.h"

#include <algorithm>
#include <utility>

namespace loomsplit::transport {
namespace {

using namespace std::chrono_literals;

/// With a core to itself, a worker polls through a round trip between machines. Where workers share cores, it sleeps
/// sooner, since the system moves waiting work only to a core that is idle.
constexpr Duration kPollAlone = 5ms;
constexpr Duration kPollSharing = 1ms;

constexpr Duration kLongYield = 1ms;
constexpr uint64_t kFewYields = 8;
constexpr Duration kAvoidFor = 1s;
constexpr Duration kShortestPause = 50ms;
constexpr Duration kLongestPause = 2s;

cpu_set_t allowed_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}

}  // namespace

bool Crowding::lost_core(int core, uint64_t yields, Instant now) {
  yields_lose_ = yields <= kFewYields;
  if (now < pause_until_) return false;
  const bool relapse = now < pause_until_ + kShortestPause;
  if (!relapse && avoided_.size() < max_avoided_) {
    avoided_.push_back({core, now + kAvoidFor});
    return true;
  }
  pause_ = relapse ? std::clamp(2 * pause_, kShortestPause, kLongestPause) : kShortestPause;
  pause_until_ = now + pause_;
  return !std::exchange(avoided_, {}).empty();
}

bool Crowding::expire(Instant now) {
  const bool due = !avoided_.empty() && avoided_.front().until <= now;
  if (due) avoided_.pop_front();
  return due;
}

Waiter::Waiter(Mesh& mesh, uint32_t workers)
    : mesh_(mesh),
      allowed_(allowed_cores()),
      poll_for_(std::cmp_greater(workers, CPU_COUNT(&allowed_)) ? kPollSharing : kPollAlone),
      crowding_(CPU_COUNT(&allowed_)),
      last_look_(Clock::now()) {}

void Waiter::wait(Instant now, Instant deadline, const std::atomic<bool>& interrupt) {
  longest_burst_ = std::max(now - std::exchange(last_look_, now), longest_burst_ / 2);
  if (crowding_.expire(now)) keep_off_crowded_cores();
  if (crowding_.may_poll(now) && poll(now, interrupt)) return;
  mesh_.sleep(deadline - last_look_);
  last_look_ = Clock::now();
}

/// Returns whether the wait is over.
bool Waiter::poll(Instant start, const std::atomic<bool>& interrupt) {
  while (!mesh_.poll() && !interrupt.load(std::memory_order_relaxed)) {
    if (last_look_ - start >= poll_for_) return false;
    const int core = sched_getcpu();
    sched_yield();
    ++yields_;
    const Instant before = std::exchange(last_look_, Clock::now());
    // If this worker's own kernels are as long, the core probably went to a fellow worker, and little was lost.
    const bool lost = last_look_ - before > std::max(kLongYield, 4 * longest_burst_);
    if (lost && crowding_.lost_core(core, std::exchange(yields_, 0), last_look_)) keep_off_crowded_cores();
  }
  return true;
}

void Waiter::keep_off_crowded_cores() const {
  cpu_set_t cores = allowed_;
  for (const Crowding::Avoided& avoided : crowding_.avoided()) CPU_CLR(avoided.core, &cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

}  // namespace loomsplit::transport
