#pragma once

#include <absl/functional/function_ref.h>
#include <sched.h>

#include <atomic>
#include <ctime>
#include <mutex>
#include <optional>

#include "cores/shifts.h"

namespace loomsplit::cores {

/// A team's thread, on a core that another program may want too. Others wait for its work, so it gives the core up
/// between pieces of work, before the system takes it within one.
class Tenant {
 public:
  static constexpr int kAnyCore = -1;

  // For the thread itself.

  /// Its shifts count from `origin`.
  void become(Instant origin);
  void begin_work() { is_working_.store(true, std::memory_order_release); }
  void beat() { beats_.store(beats_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed); }
  /// Whether it should end its work, to go home or to offer its core.
  bool should_leave() const { return is_guest_ || Clock::now() >= next_offer_; }
  bool is_guest() const { return is_guest_; }
  void end_work();
  /// The same, but a guest stays where it is. Gives whether it was one.
  bool end_work_here();

  /// Reads the clock. The time since the last look tells whether the core is shared, unless the thread has `rested`.
  Instant look(bool rested);
  const Shifts& shifts() const { return shifts_; }

  void go_away(Instant now, auto wait) {
    away_since_.store(now, std::memory_order_relaxed);
    wait();
    away_since_.store(Instant::max(), std::memory_order_relaxed);
  }
  /// The same, but another may settle there.
  void leave_core(Instant now, auto sleep) {
    core_ = kAnyCore;
    go_away(now, sleep);
  }
  /// Does nothing until that is due, which is sooner if it has nothing to do. Gives whether the offer was taken.
  bool offer_core(Instant now, bool is_idle);
  /// If it is on one of these cores, it moves to another, unless it is bound.
  void keep_off(const cpu_set_t& taken);
  /// It is then bound there if it was bound before.
  void move_to(int core);

  // For other threads.

  bool is_working() const { return is_working_; }
  /// For how long it has given up its core. Negative if it hasn't.
  Duration time_away(Instant now) const { return now - away_since_.load(); }
  /// Whether it has had no beat for a while, nor processor time if it is at work, by this call and those before.
  bool has_stalled(Instant now);
  bool was_crowded_since(Instant since) const { return last_crowded_.load() > since; }
  int last_core() const { return core_; }
  /// If it is at work, lets it finish that on the caller's core, until the caller `has_work` itself.
  void finish_here(absl::FunctionRef<bool()> has_work);
  /// Where it returns to as a guest. The caller binds it there afterwards.
  void set_home(int core) { home_core_ = core; }

 private:
  /// Ends its work. Gives the cores that it had before, if it was a guest.
  std::optional<cpu_set_t> end_visit();

  std::atomic<pid_t> id_ = 0;
  std::atomic<clockid_t> clock_ = 0;
  std::atomic<int> core_ = kAnyCore, home_core_ = kAnyCore;
  std::atomic<bool> is_working_ = false, is_guest_ = false;
  std::atomic<int64_t> beats_ = 0, signs_of_life_ = 0;
  std::atomic<Instant> seen_alive_{}, away_since_{}, last_crowded_{};
  Instant next_offer_, held_until_, last_look_;
  Shifts shifts_;
  std::mutex moving_;
  cpu_set_t home_{};  ///< Of a guest.
};

}  // namespace loomsplit::cores
