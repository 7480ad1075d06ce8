#include "transport/waiter.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace loomsplit::transport {
namespace {

using namespace std::chrono_literals;
int knob(const char* name, int otherwise) {
  const char* v = getenv(name);
  return v ? atoi(v) : otherwise;
}
const Duration kPollFor = 1us * knob("X_POLL", 1000);
const int kBind = knob("X_BIND", 0), kHog = knob("X_HOG", 0), kSlice = knob("X_SLICE", 0), kSpin = knob("X_SPIN", 0);
const Duration kLong = 1us * knob("X_LONG", 1000);

}  // namespace

Waiter::Waiter(Mesh& mesh, Seat seat) : mesh_(mesh), seat_(seat) {
  sched_getaffinity(0, sizeof allowed_, &allowed_);
  const int cores = CPU_COUNT(&allowed_);
  if (kBind) {
    cpu_set_t one;
    CPU_ZERO(&one);
    CPU_SET(kBind == 1 ? seat.index % cores : seat.index * cores / std::max<int>(seat.count, cores), &one);
    sched_setaffinity(0, sizeof one, &one);
  }
  if (kSlice) {
    struct {
      uint32_t size, policy;
      uint64_t flags;
      int32_t nice;
      uint32_t prio;
      uint64_t runtime, deadline, period;
    } a{48, 0, 0, nice(0), 0, kSlice * 1000ull};
    if (syscall(SYS_sched_setattr, 0, &a, 0)) perror("setattr");
  }
}

void Waiter::crowded(Instant now) {
  if (kHog & 1) {
    backoff_ = now - sleep_until_ < 20ms ? std::clamp<Duration>(backoff_ * 4, 4ms, 1s) : 0ms;
    sleep_until_ = now + backoff_;
  }
  if (kHog & 2) {
    cpu_set_t others = allowed_;
    CPU_CLR(sched_getcpu(), &others);
    sched_setaffinity(0, sizeof others, &others);
  }
}

void Waiter::wait(Instant start, Instant deadline, const std::atomic<bool>& interrupt) {
  Instant now = start;
  if (now >= sleep_until_ && kPollFor > 0us) {
    do {
      for (int i = 0; i < kSpin; ++i) {
        if (mesh_.poll()) return;
      }
      sched_yield();
      const Instant before = std::exchange(now, Clock::now());
      if (now - before > kLong) crowded(now);
      if (mesh_.poll() || interrupt.load(std::memory_order_relaxed)) return;
    } while (now < start + kPollFor);
  }
  mesh_.sleep(deadline - now);
}

}  // namespace loomsplit::transport
