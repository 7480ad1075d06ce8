// Which of its candidates a run should have, on the cluster as it is now.
#pragma once

#include "coordinator/scheduler/run.h"

namespace loomsplit::coordinator {

struct Offer {
  Demand demand;
  const partition::Candidate* candidate = nullptr;
  double iteration = 0;  ///< In seconds, beside the other runs, and corrected by what the run has measured.
  size_t sharers = 0;
  double slowdown = 1;           ///< By the slow machines that it can't do without.
  std::vector<Worker*> holders;  ///< Workers that hold the run's inputs, if they are as good as any others.
};

/// How many times longer it takes on workers that have so many other runs.
double crowding(const partition::Prediction& prediction, size_t sharers);

/// The workers that candidates are drawn from, for a run that wants so many. Slow machines are left out if that gains.
uint32_t widest_for(const Run& run, uint32_t wanted, const Placement& placement);

/// A candidate costs its own time, which grows with the runs whose workers it would share, and the time that it would
/// take from those and from the runs that wait. The run's own assignments, if it has any, count as free. It is wider
/// than `allowance` only if no other fits.
Offer best_offer(Context& context, const Run& run, const Forecast& forecast, Placement& placement,
                 uint32_t allowance = partition::kMaxWorkers);

}  // namespace loomsplit::coordinator
