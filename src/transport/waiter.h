#pragma once

#include <sched.h>

#include <atomic>
#include <deque>

#include "base/time.h"
#include "transport/mesh.h"

namespace loomsplit::transport {

/// Decides what a polling thread does about cores on which other programs are busy. A yield to another poller comes
/// back in microseconds; a yield to such a program costs a whole time slice, and stalls every worker of the run.
/// So the thread keeps off that core for a while. If most cores are like that, it gives up moving for a
/// while. It then sleeps instead of polling, but only if yielding is what loses the core: a program in another
/// scheduling group takes its turn in any case.
class Crowding {
 public:
  explicit Crowding(size_t cores) : max_avoided_(cores / 2) {}

  /// These two return whether `avoided` has changed. `yields` counts since the last loss.
  bool lost_core(int core, uint64_t yields, Instant now);
  bool expire(Instant now);

  bool may_poll(Instant now) const { return !yields_lose_ || now >= pause_until_; }

  struct Avoided {
    int core = 0;
    Instant until;
  };
  const std::deque<Avoided>& avoided() const { return avoided_; }

 private:
  size_t max_avoided_;
  std::deque<Avoided> avoided_;  ///< Oldest first.
  Instant pause_until_;
  bool yields_lose_ = false;
  Duration pause_{};
};

/// How the compute thread waits for packets. Waking a sleeper costs far more than a hop through shared memory, so it
/// polls for a moment first, yielding its core between looks. Make it on that thread.
class Waiter {
 public:
  /// `workers` is how many there are on this machine.
  Waiter(Mesh& mesh, uint32_t workers);

  /// Returns once bytes have moved, `interrupt` is set, or `deadline` has passed, and perhaps sooner.
  /// Whoever sets `interrupt` must then wake the mesh.
  void wait(Instant now, Instant deadline, const std::atomic<bool>& interrupt);

 private:
  bool poll(Instant start, const std::atomic<bool>& interrupt);
  void keep_off_crowded_cores() const;

  Mesh& mesh_;
  const cpu_set_t allowed_;
  const Duration poll_for_;
  Crowding crowding_;
  uint64_t yields_ = 0;
  Instant last_look_;
  Duration longest_burst_{};  ///< Of work between two waits, lately.
};

}  // namespace loomsplit::transport
