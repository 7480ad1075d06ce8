#pragma once

#include <pthread.h>

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "base/time.h"
#include "cores/local_rank.h"

namespace loomsplit::cores {

/// For the calling thread.
std::vector<int> allowed_cores();
void bind(pthread_t thread, std::span<const int> cores);

/// Decides which cores a worker's compute thread may run on, and whether it polls. It makes no system call.
///
/// The workers of an attempt that fills the machine are bound to one core each, neighbours together, since the system
/// spreads pollers unevenly. But a core that another program takes stalls every worker of the run for a time slice. So
/// a worker keeps off a core that it has lost, for longer each time, and meanwhile no worker of the machine is bound.
/// If most cores are like that, moving is no use. It then sleeps instead of polling, but only if yielding is what loses
/// the core: a program in another scheduling group takes its turn in any case.
class Affinity {
 public:
  explicit Affinity(std::vector<int> cores) : cores_(std::move(cores)) {}

  // These three return whether `allowed` may have changed.

  bool set_rank(LocalRank rank);
  /// The thread was polling on `core`, and was away for the `gap` that ended `now`. `yields` counts since the last gap.
  bool note_gap(int core, Duration gap, uint64_t yields, Instant now);
  /// Call it often, with the latest `unbinds_until` of the machine's workers.
  bool update(Instant now, Instant unbound_until);

  Instant unbinds_until() const { return unbinds_until_; }

  std::vector<int> allowed() const;
  bool is_bound() const { return home_ && avoided_.empty() && !all_are_unbound_; }
  bool may_poll(Instant now) const { return !yields_lose_ || now >= overloaded_until_; }

 private:
  struct Avoided {
    int core = 0;
    Instant until;
  };

  void lose(int core, Instant now);

  const std::vector<int> cores_;
  std::optional<int> home_;
  Instant last_gap_;
  Duration lost_lately_{};
  std::deque<Avoided> avoided_;  ///< Oldest first.
  Duration backoff_{};           ///< The latest, from one core or from all.
  Instant backoff_ends_;
  Instant overloaded_until_;
  Instant unbinds_until_;
  bool all_are_unbound_ = false;
  bool yields_lose_ = false;
};

}  // namespace loomsplit::cores
