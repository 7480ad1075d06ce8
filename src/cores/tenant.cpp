#include "cores/tenant.h"

#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>
#include <utility>

#include "base/ticks.h"
#include "cores/tuning.h"

namespace loomsplit::cores {
namespace {

void bind_to(pid_t thread, int core) {
  cpu_set_t only{};
  CPU_SET(core, &only);
  sched_setaffinity(thread, sizeof only, &only);
}

/// Since Linux 6.12, a thread that wakes up takes a busy core at once only if it asks for shorter turns than others.
void ask_for_short_turns() {
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice, priority;
    uint64_t runtime, deadline, period;
  } wishes{};
  if (syscall(SYS_sched_getattr, 0, &wishes, sizeof wishes, 0) != 0 || wishes.policy != SCHED_OTHER) return;
  wishes.runtime = kTurnOfAShift.count();
  syscall(SYS_sched_setattr, 0, &wishes, 0);
}

}  // namespace

void Tenant::become(Instant origin) {
  thread_local const pid_t kId = gettid();
  if (id_ == kId) return;
  clockid_t clock{};
  pthread_getcpuclockid(pthread_self(), &clock);
  clock_ = clock;
  id_ = kId;
  away_since_ = Instant::max();
  last_crowded_ = Instant();
  shifts_ = Shifts(origin);
}

std::optional<cpu_set_t> Tenant::end_visit() {
  is_working_ = false;
  if (!is_guest_) return std::nullopt;
  const std::lock_guard lock(moving_);
  return is_guest_.exchange(false) ? std::optional(home_) : std::nullopt;
}

bool Tenant::end_work_here() {
  const std::optional<cpu_set_t> home = end_visit();
  if (!home) return false;
  core_ = sched_getcpu();
  if (CPU_COUNT(&*home) > 1) sched_setaffinity(0, sizeof *home, &*home);
  return true;
}

void Tenant::end_work() {
  const std::optional<cpu_set_t> home = end_visit();
  if (!home) return;
  go_away(/*long ago*/ {}, [&] {
    if (home_core_ == kAnyCore) sched_setaffinity(0, sizeof *home, &*home);
    for (int core = kAnyCore; core != home_core_ && (core = home_core_) != kAnyCore;) bind_to(0, core);
  });
}

Instant Tenant::look(bool rested) {
  const Instant now = Clock::now(), before = std::exchange(last_look_, now);
  if (!rested) shifts_.note_span(now - before);
  if (!shifts_.is_review_due()) return now;
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  shifts_.review(now, {read_clock(clock_), usage.ru_nivcsw});
  if (shifts_.is_crowded(now) && last_crowded_.exchange(now) == Instant()) ask_for_short_turns();
  return now;
}

bool Tenant::offer_core(Instant now, bool is_idle) {
  if (now < (is_idle ? held_until_ : next_offer_)) return false;
  core_ = sched_getcpu();
  if (!shifts_.is_crowded(now)) go_away(now, sched_yield);  // Others have the time between shifts.
  const Instant back = Clock::now();
  held_until_ = back + std::min(back - now, kLongestHold);
  next_offer_ = next_tick(held_until_, kOfferEvery);
  return back - now > kLongestSpin / 4;
}

void Tenant::keep_off(const cpu_set_t& taken) {
  cpu_set_t allowed{}, free{};
  if (!CPU_ISSET(core_ = sched_getcpu(), &taken) || sched_getaffinity(0, sizeof allowed, &allowed) != 0) return;
  CPU_AND(&free, &allowed, &taken);
  CPU_XOR(&free, &free, &allowed);
  if (CPU_COUNT(&free) == 0) return;
  sched_setaffinity(0, sizeof free, &free);
  sched_setaffinity(0, sizeof allowed, &allowed);
  core_ = sched_getcpu();
}

void Tenant::move_to(int core) {
  cpu_set_t allowed{};
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0) return;
  bind_to(0, core_ = core);
  shifts_.end();
  if (CPU_COUNT(&allowed) > 1) sched_setaffinity(0, sizeof allowed, &allowed);
}

bool Tenant::has_stalled(Instant now) {
  const int64_t signs = beats_ + (is_working_ ? read_clock(clock_).count() : 0);
  if (signs_of_life_.exchange(signs) != signs) seen_alive_ = now;
  return now - seen_alive_.load() >= kStall;
}

void Tenant::finish_here(absl::FunctionRef<bool()> has_work) {
  {
    const std::unique_lock lock(moving_, std::try_to_lock);
    if (!lock || is_guest_.exchange(true)) return;
    // From here on it can't end its work unnoticed, so it lasts, and it will go home.
    if (!is_working_ || sched_getaffinity(id_, sizeof home_, &home_) != 0) return is_guest_.store(false);
    bind_to(id_, sched_getcpu());
  }
  for (const Instant start = Clock::now(); is_guest_ && !has_work();)
    Clock::now() - start < kLongGap ? std::this_thread::yield() : std::this_thread::sleep_for(kNapOfAMember);
}

}  // namespace loomsplit::cores
