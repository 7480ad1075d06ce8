// Pieces that are cut to the machines' lags, and what any plan takes on machines that lag.
#pragma once

#include "coordinator/scheduler/placement/lineup.h"

namespace loomsplit::coordinator {

/// Predictions aren't good enough to cut a plan anew for less.
constexpr double kLeastGainByCuts = 0.1;

/// The quickest machines first, so that a grid has alike ones in each row. `workers` come machine by machine.
std::vector<Worker*> by_pace(const WorkerPool& pool, const std::vector<Worker*>& workers, bool may_leave_out);
/// Gives each of the target's machines the share of a piece that it can keep up with.
void cut_to_lags(partition::Target& target, const std::vector<Worker*>& workers);
/// How many workers with no lag would do as much as these do with such pieces.
double capacity_of(std::span<Worker* const> workers);
/// In words: the machines that sit out, and those of `workers` that lag.
std::string describe_lags(const std::vector<Worker*>& workers, const Placement& placement);

/// The most time that a rank takes for its `Prediction::work_by_rank`.
struct Busiest {
  double as_planned = 0;
  double with_lags = 0;

  static Busiest of(const WorkerPool& pool, const CompiledPlan& plan, const std::vector<Team>& teams);
  double lag() const { return as_planned > 0 ? with_lags / as_planned : 1; }
};

/// The predicted iteration, if its busiest rank is so many times slower.
double iteration_with(const partition::Prediction& predicted, double lag);
double iteration_on(const WorkerPool& pool, const Lineup& lineup);

}  // namespace loomsplit::coordinator
