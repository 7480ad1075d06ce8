#pragma once

#include "coordinator/scheduler/placement/balance.h"
#include "coordinator/scheduler/plans/pace.h"

namespace loomsplit::coordinator {

/// Measures the lags of one attempt's machines, by their time for the work that its plan gives them.
class LagWatch {
 public:
  LagWatch(WorkerPool& pool, const CompiledPlan& plan, const std::vector<Team>& teams);

  void note(const Reading& reading, Instant now);
  /// Whether all its machines are measured. The rest needs that.
  bool knows_all() const { return knows_all_; }
  /// Lately, in seconds.
  double iteration() const { return iteration_; }

  // These two give an iteration's time as a share of that.
  double time_with(const Lineup& lineup) const;
  /// If the work could be cut exactly to their lags.
  double time_at_best(std::span<Worker* const> workers) const;

  /// As it would have been if no machine lagged. Any other lap stays as it is.
  Lap without_lags(Lap lap) const;

 private:
  /// One rank's totals, and its recent time. That begins once it is in its stride, and has its machine to itself.
  struct History {
    std::optional<protocol::Effort> total;
    uint64_t iterations = 0;
    protocol::Effort recent;
    double recent_iterations = 0;
    double recent_breaks = 0;  ///< Each may miscount some.
    double watched = 0;        ///< In seconds.

    void add(const protocol::Effort& effort, uint64_t iterations_now);
    bool is_known() const;
    double share() const { return recent.computing / recent.elapsed; }
    double iteration() const { return recent.elapsed / recent_iterations; }
  };

  double planned_time(size_t rank) const;
  bool is_disturbed(Instant now);
  bool take_samples(const Reading& reading, Instant now);
  std::map<size_t, double> measure_shares();

  WorkerPool& pool_;
  const CompiledPlan& plan_;
  const std::vector<Team>& teams_;
  const std::vector<float>& work_ = plan_.placement.chosen.prediction.work_by_rank;
  std::map<const Machine*, size_t> members_;
  std::map<size_t, History> histories_;  ///< By rank, of those that have enough work.
  std::optional<Instant> saving_since_;
  bool knows_all_ = false;
  double iteration_ = 0;
  double busiest_ = 0;       ///< The largest share of the time in which a rank computes.
  double share_a_work_ = 0;  ///< That of the median machine, for each unit of `planned_time`.
};

}  // namespace loomsplit::coordinator
