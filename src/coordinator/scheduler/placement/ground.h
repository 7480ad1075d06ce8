#pragma once

#include <map>
#include <memory>
#include <vector>

#include "coordinator/scheduler/fleet/worker_pool.h"

namespace loomsplit::coordinator {

/// What placing runs needs to know of a roster, whatever is booked there. Passes over the queue may share it.
class Ground {
 public:
  using Workers = std::vector<Worker*>;

  Ground(WorkerPool& pool, RosterPtr usable);

  /// Of `largest_first`. It is the same object from pass to pass, for as long as it is equal.
  const std::shared_ptr<const partition::Target>& target(uint64_t least_memory);
  /// The largest machines first, and among equals the quickest. Slow ones come last. It has only the workers with
  /// at least so much memory, or else the most that any has.
  Workers largest_first(uint64_t least_memory) const;

  const RosterPtr roster;
  const ProcessMark mark = mark_of(roster->workers);
  std::vector<Workers> machines;  ///< The quickest first, with their lags, and so are `workers`.
  Workers workers;
  uint64_t total_bytes = 0, least_bytes = UINT64_MAX, most_bytes = 0;  ///< Of the workers' memory.
  size_t quick = 0;
  size_t cores = 0;  ///< That the workers can keep busy.
  double slowdown = 1;
  bool has_lags = false;

 private:
  WorkerPool& pool_;
  std::vector<const Workers*> by_speed_;  ///< Lags change too often for a target to go by them.
  std::map<uint64_t, std::shared_ptr<const partition::Target>> targets_;
};

}  // namespace loomsplit::coordinator
