#pragma once

#include <atomic>
#include <deque>
#include <optional>
#include <vector>

#include "base/time.h"
#include "transport/board.h"
#include "transport/mesh.h"
#include "transport/seat.h"

namespace loomsplit::transport {

/// Decides what a polling thread does about cores on which other programs are busy. A yield to another poller comes
/// back in microseconds; a yield to such a program costs a whole time slice, and stalls every worker of the run.
/// So the thread keeps off that core, for longer each time. If most cores are like that, it gives up moving for a
/// while. It then sleeps instead of polling, but only if yielding is what loses the core: a program in another
/// scheduling group takes its turn in any case.
class Crowding {
 public:
  explicit Crowding(size_t cores) : max_avoided_(cores / 2) {}

  /// These two return whether `avoided` or `is_calm` has changed. `yields` counts since the last loss.
  bool lost_core(int core, uint64_t yields, Instant now);
  bool expire(Instant now);

  /// Whether no core has been lost lately.
  bool is_calm() const { return avoided_.empty() && !pausing_; }
  bool may_poll(Instant now) const { return !yields_lose_ || now >= pause_until_; }

  struct Avoided {
    int core = 0;
    Instant until;
  };
  const std::deque<Avoided>& avoided() const { return avoided_; }

 private:
  size_t max_avoided_;
  std::deque<Avoided> avoided_;  ///< Oldest first.
  Duration absence_{};           ///< The latest. It grows while losses follow one another.
  Instant absent_until_;
  Instant pause_until_;
  bool pausing_ = false;
  bool yields_lose_ = false;
  Duration pause_{};
};

/// How the compute thread waits for packets. Waking a sleeper costs far more than a hop through shared memory, so it
/// polls for a moment first, giving way to others between looks. Make it on that thread.
class Waiter {
 public:
  /// `workers` is how many there are on this machine.
  Waiter(Mesh& mesh, Board& board, uint32_t workers);

  /// The workers of an attempt that fills the machine keep to one core each, neighbours together, since the system
  /// spreads pollers unevenly. They leave a core that another program takes.
  void take_seat(Seat seat);

  /// Returns once bytes have moved, `interrupt` is set, or `deadline` has passed, and perhaps sooner.
  /// Whoever sets `interrupt` must then wake the mesh.
  void wait(Instant now, Instant deadline, const std::atomic<bool>& interrupt);

  /// Any thread. Between these two, and for a moment after, this machine's workers write a checkpoint on other threads.
  /// Those take every core in turn, so a worker that left its own for them would only be slow for longer.
  void begin_own_work() { ++own_works_; }
  void end_own_work();

 private:
  bool poll(Instant start, Instant deadline, const std::atomic<bool>& interrupt);
  void give_way(int core);
  void note_gap(int core, Duration gap);
  void choose_cores() const;

  Mesh& mesh_;
  Board& board_;
  const std::vector<int> cores_;  ///< Those that it may use.
  const bool oversubscribed_;
  Seat seat_;
  std::optional<int> home_;
  Crowding crowding_;
  uint64_t yields_ = 0;
  Instant last_look_;
  Instant last_yield_;
  Instant last_gap_;
  Duration lost_lately_{};
  Duration longest_burst_{};  ///< Of work between two waits, lately.
  std::atomic<int> own_works_ = 0;
  std::atomic<Instant> excused_until_{};
};

}  // namespace loomsplit::transport
