// Decides when another coordinator would make a better scheduler.
//
// The election needs only etcd, so a scheduler can keep its place while it is cut off from the workers or the store.
// It can't tell that from their being gone, but the other coordinators can: a worker without a scheduler keeps calling
// them all. Each handover goes to one that is seen to reach more, so while the cuts stay the same none is undone.
#pragma once

#include <map>

#include "coordinator/scheduler/fleet/worker_pool.h"

namespace loomsplit::coordinator {

/// How often each coordinator tells the scheduler what it reaches.
constexpr Duration kReachPeriod = std::chrono::milliseconds(250);

/// On a coordinator that isn't elected: the workers that keep calling it.
class Callers {
 public:
  void hear(const protocol::Hello& hello, Instant now);
  void hear(const protocol::WorkerId& id, const std::string& machine, uint64_t incarnation, Instant now);
  /// Leaves out those that have called only once, as any worker does when it starts.
  std::vector<StrandedWorker> stranded(Instant now);

 private:
  struct Calls {
    std::string machine;
    uint64_t incarnation = 0;
    Instant first;
    Instant last;
  };

  std::map<protocol::WorkerId, Calls> calls_;
};

class Handover {
 public:
  explicit Handover(WorkerPool& pool) : pool_(pool) {}

  /// Gives the scheduler's own coordinator a successor, once one has been better for a while.
  std::optional<Successor> hear(call::Reach reach, Instant now);

  /// That machine's name is being kept for another, so it has a reason to call the other coordinators.
  void note_waiting(const std::string& machine, Instant now) { waiting_[machine] = now; }

  /// Whether another coordinator hears this worker look for a scheduler.
  bool is_stranded(const protocol::WorkerId& worker, Instant now) const;
  /// Whether one hears more such workers than the scheduler has.
  bool most_are_stranded(Instant now) const;
  /// Fills in `outdone` and `problems`.
  void describe(Census& census, Instant now) const;

 private:
  struct Rival {
    call::Reach reach;
    Instant heard;
    std::optional<Instant> better_since;

    bool is_fresh(Instant now) const;
  };

  /// Why it would do better, if it would.
  std::optional<std::string> advantage_of(const call::Reach& rival, Instant now) const;
  std::optional<std::string> outnumbering(const call::Reach& rival, Instant now) const;

  WorkerPool& pool_;
  call::Reach own_;
  std::map<std::string, Rival> rivals_;
  std::map<std::string, Instant> waiting_;  ///< By machine, when it was last turned away.
};

}  // namespace loomsplit::coordinator
