#pragma once

#include <atomic>

#include "base/time.h"
#include "cores/affinity.h"
#include "cores/patience.h"
#include "cores/scoreboard.h"
#include "transport/mesh.h"

namespace loomsplit::cores {

/// How the compute thread waits for packets. Waking a sleeper costs far more than a hop through shared memory, so it
/// polls for a moment first, giving way to others between looks. Make it on that thread.
class Waiter {
 public:
  Waiter(transport::Mesh& mesh, Scoreboard& scoreboard);

  /// In the widest of the worker's attempts that keep to this machine.
  void set_rank(LocalRank rank);
  /// It then polls only briefly.
  void leave_core_to_network(bool leaves) { leaves_core_ = leaves; }

  /// Returns once bytes have moved, `interrupt` is set, or `deadline` has passed, and perhaps sooner.
  /// Whoever sets `interrupt` must then wake the mesh.
  void wait(Instant now, Instant deadline, const std::atomic<bool>& interrupt);

  /// Any thread. Between these two, and for a moment after, this machine's workers write a checkpoint on other threads.
  /// Those take every core in turn, so a worker that left its own for them would only be slow for longer.
  void begin_own_work() { ++own_works_; }
  void end_own_work();
  bool has_own_work() const { return own_works_ > 0; }

 private:
  bool poll(Instant start, Instant deadline, const std::atomic<bool>& interrupt);
  void give_way(int core);
  void note_gap(int core, Duration gap);
  void apply_affinity();

  transport::Mesh& mesh_;
  Scoreboard& scoreboard_;
  Affinity affinity_;
  Patience patience_;
  bool leaves_core_ = false;
  uint64_t yields_ = 0;
  Instant last_look_;
  Instant last_yield_;
  Duration longest_burst_{};  ///< Of work between two waits, lately.
  std::atomic<int> own_works_ = 0;
  std::atomic<Instant> excused_until_{};
};

}  // namespace loomsplit::cores
