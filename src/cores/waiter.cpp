#include "cores/waiter.h"

#include <immintrin.h>
#include <sched.h>

#include <algorithm>
#include <utility>

#include "cores/tuning.h"

namespace loomsplit::cores {

Waiter::Waiter(transport::Mesh& mesh, Scoreboard& scoreboard)
    : mesh_(mesh), scoreboard_(scoreboard), affinity_(allowed_cores()), last_look_(Clock::now()) {}

void Waiter::set_rank(LocalRank rank) {
  if (affinity_.set_rank(rank)) apply_affinity();
}

void Waiter::wait(Instant now, Instant deadline, const std::atomic<bool>& interrupt) {
  longest_burst_ = std::max(now - std::exchange(last_look_, now), longest_burst_ / 2);
  if (affinity_.update(now, scoreboard_.unbound_until())) apply_affinity();
  if (!affinity_.may_poll(now) || !poll(now, deadline, interrupt)) {
    scoreboard_.note_idle();
    mesh_.sleep(deadline - last_look_);
    last_look_ = Clock::now();
  }
  patience_.note_wait(last_look_ - now);
  scoreboard_.note_busy();
}

/// Returns whether the wait is over.
bool Waiter::poll(Instant start, Instant deadline, const std::atomic<bool>& interrupt) {
  const bool is_brief = leaves_core_ || (patience_.expects_long_waits() && !mesh_.uses_only_rings());
  while (true) {
    // A flag that nobody reads would cost every packet one more journey between cores.
    if (mesh_.uses_only_rings() && scoreboard_.shares_core()) scoreboard_.note_idle();
    if (mesh_.poll() || interrupt.load(std::memory_order_relaxed) || last_look_ >= deadline) return true;
    if (last_look_ - start >= (is_brief ? kPollForNetwork : kLongestPoll)) return false;
    const int core = sched_getcpu();
    give_way(core);
    const Instant before = std::exchange(last_look_, Clock::now());
    // If this worker's own kernels are as long, the core probably went to a fellow worker, and little was lost.
    if (last_look_ - before > std::max(kLongGap, 4 * longest_burst_)) note_gap(core, last_look_ - before);
  }
}

void Waiter::give_way(int core) {
  if (affinity_.is_bound()) {
    scoreboard_.note_core(core);
    if (!scoreboard_.core_is_wanted() && last_look_ - last_yield_ < kLongestSpin) return _mm_pause();
  }
  sched_yield();
  ++yields_;
  last_yield_ = Clock::now();
}

void Waiter::end_own_work() {
  excused_until_ = Clock::now() + kCheckpointSkew;
  --own_works_;
}

void Waiter::note_gap(int core, Duration gap) {
  if (own_works_ > 0 || last_look_ < excused_until_.load()) return;
  if (!affinity_.note_gap(core, gap, std::exchange(yields_, 0), last_look_)) return;
  scoreboard_.unbind_until(affinity_.unbinds_until());
  apply_affinity();
}

void Waiter::apply_affinity() {
  scoreboard_.note_core(Scoreboard::kAnyCore);
  bind(pthread_self(), affinity_.allowed());
}

}  // namespace loomsplit::cores
