#include "transport/waiter.h"

#include <sched.h>

#include <algorithm>
#include <utility>

#include "base/system.h"

namespace loomsplit::transport {
namespace {

using namespace std::chrono_literals;

/// With a core of its own, a worker polls through a round trip between machines. Where workers compete for cores, it
/// sleeps sooner, since the system moves waiting work only to a core that is idle.
constexpr Duration kPollSettled = 10ms;
constexpr Duration kPollCompeting = 1ms;
/// The board knows nothing of other threads, so they get their chance this often.
constexpr Duration kLongestTurn = 20us;
/// Starting a run takes a core for less than this. A busy program takes it for more.
constexpr Duration kLossToLeaveHome = 10ms;

constexpr Duration kOthersFinishWithin = 400ms;

constexpr Duration kLongYield = 1ms;
constexpr uint64_t kFewYields = 8;
/// Most intruders are soon gone, and while a worker keeps off a core, the whole run waits for the one that it crowds.
constexpr Duration kShortestAbsence = 25ms;
constexpr Duration kLongestAbsence = 1s;
constexpr Duration kShortestPause = 50ms;
constexpr Duration kLongestPause = 2s;

/// Leaves the core to its other hardware thread for a moment.
void relax() {
#ifdef __x86_64__
  __builtin_ia32_pause();
#endif
}

std::vector<int> allowed_cores() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

}  // namespace

bool Crowding::lost_core(int core, uint64_t yields, Instant now) {
  yields_lose_ = yields <= kFewYields;
  if (now < pause_until_) return false;
  const bool relapse = now < pause_until_ + kShortestPause;
  if (!relapse && avoided_.size() < max_avoided_) {
    const bool persists = now < absent_until_ + kLongestAbsence;
    absence_ = persists ? std::clamp(4 * absence_, kShortestAbsence, kLongestAbsence) : kShortestAbsence;
    absent_until_ = now + absence_;
    avoided_.push_back({core, absent_until_});
    return true;
  }
  pause_ = relapse ? std::clamp(2 * pause_, kShortestPause, kLongestPause) : kShortestPause;
  pause_until_ = now + pause_;
  pausing_ = true;
  avoided_.clear();
  return true;
}

bool Crowding::expire(Instant now) {
  const bool due = !avoided_.empty() && avoided_.front().until <= now;
  if (due) avoided_.pop_front();
  const bool calmed = pausing_ && now >= pause_until_ + kLongestAbsence;
  if (calmed) pausing_ = false;
  return due || calmed;
}

Waiter::Waiter(Mesh& mesh, Board& board, uint32_t workers)
    : mesh_(mesh),
      board_(board),
      cores_(allowed_cores()),
      oversubscribed_(workers > processor_count()),
      crowding_(cores_.size()),
      last_look_(Clock::now()) {}

void Waiter::take_seat(Seat seat) {
  if (std::exchange(seat_, seat) == seat) return;
  board_.note_core(-1);
  const bool fills_machine = seat.count > 1 && seat.count >= cores_.size();
  const auto home = fills_machine ? std::optional(cores_.at(seat.index * cores_.size() / seat.count)) : std::nullopt;
  if (std::exchange(home_, home) != home) choose_cores();
}

void Waiter::wait(Instant now, Instant deadline, const std::atomic<bool>& interrupt) {
  longest_burst_ = std::max(now - std::exchange(last_look_, now), longest_burst_ / 2);
  if (crowding_.expire(now)) choose_cores();
  if (!crowding_.may_poll(now) || !poll(now, deadline, interrupt)) {
    board_.note_idle();
    mesh_.sleep(deadline - last_look_);
    last_look_ = Clock::now();
  }
  board_.note_busy();
}

/// Returns whether the wait is over.
bool Waiter::poll(Instant start, Instant deadline, const std::atomic<bool>& interrupt) {
  const Duration poll_for = oversubscribed_ && !home_ ? kPollCompeting : kPollSettled;
  while (true) {
    // A flag that nobody reads would cost every packet one more journey between cores.
    if (mesh_.uses_only_rings() && board_.shares_core()) board_.note_idle();
    if (mesh_.poll() || interrupt.load(std::memory_order_relaxed) || last_look_ >= deadline) return true;
    if (last_look_ - start >= poll_for) return false;
    const int core = sched_getcpu();
    give_way(core);
    const Instant before = std::exchange(last_look_, Clock::now());
    // If this worker's own kernels are as long, the core probably went to a fellow worker, and little was lost.
    if (last_look_ - before > std::max(kLongYield, 4 * longest_burst_)) note_gap(core, last_look_ - before);
  }
}

void Waiter::give_way(int core) {
  if (home_) {
    board_.note_core(core);
    if (!board_.core_is_wanted() && last_look_ - last_yield_ < kLongestTurn) return relax();
  }
  sched_yield();
  ++yields_;
  last_yield_ = Clock::now();
}

void Waiter::end_own_work() {
  excused_until_ = Clock::now() + kOthersFinishWithin;
  --own_works_;
}

void Waiter::note_gap(int core, Duration gap) {
  if (own_works_ > 0 || last_look_ < excused_until_.load()) return;
  const bool lately = last_look_ - gap - std::exchange(last_gap_, last_look_) < kLossToLeaveHome;
  lost_lately_ = (lately ? lost_lately_ : Duration()) + std::min(gap, kLossToLeaveHome / 2);
  const uint64_t yields = std::exchange(yields_, 0);
  if (core == home_ && lost_lately_ < kLossToLeaveHome) return;
  if (crowding_.lost_core(core, yields, last_look_)) choose_cores();
}

void Waiter::choose_cores() const {
  const bool at_home = home_ && crowding_.is_calm();
  cpu_set_t chosen{};
  for (const int core : cores_) {
    if (!at_home || core == home_) CPU_SET(core, &chosen);
  }
  for (const Crowding::Avoided& avoided : crowding_.avoided()) CPU_CLR(avoided.core, &chosen);
  sched_setaffinity(0, sizeof chosen, &chosen);
}

}  // namespace loomsplit::transport
