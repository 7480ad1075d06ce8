#pragma once

#include <array>

#include "coordinator/scheduler/compiled.h"
#include "coordinator/scheduler/pace.h"
#include "coordinator/scheduler/worker_pool.h"

namespace loomsplit::coordinator {

/// Finds the machines that hold one attempt up, lap after lap, by their processors or by their links.
class StragglerWatch {
 public:
  /// By machine: how many times slower it makes the run.
  using Slowdowns = std::map<std::string, double>;

  /// `crew` is by rank.
  StragglerWatch(WorkerPool& pool, const CompiledPlan& plan, std::vector<Worker*> crew)
      : pool_(pool), plan_(plan), crew_(std::move(crew)) {}

  /// Notes as evidence who stands out, and gives those that are thereby found slow. `slowed` compares the lap with the
  /// attempt's best. It may ask for the crew's links to be probed.
  Slowdowns judge(const Lap& lap, double slowed, Instant now);

 private:
  enum Figure : uint8_t { computing, round_trip, byte_time, time_for_core };
  /// More is worse, and 0 is unknown.
  using Figures = std::map<std::string, std::array<double, 4>>;

  static Figures relative(const Figures& figures);
  bool is_uneven() const;
  double stands_out_from_the_start(const std::string& machine) const;
  double beyond_prediction(const Lap& lap) const;
  std::set<std::string> lossy_machines(Instant now) const;

  Slowdowns by_computing(const Figures& figures, double slowed) const;
  Slowdowns by_losses(const std::set<std::string>& lossy, const Lap& lap, double slowed) const;
  Slowdowns by_probes(const Figures& figures, const Lap& lap, double slowed);
  Slowdowns by_cores(const Figures& figures, const Lap& lap, double slowed) const;
  Slowdowns by_shares(const Figures& figures, double slowed) const;
  Slowdowns suspects_alone(const std::set<std::string>& lossy, const Lap& lap, double slowed);
  Slowdowns suspects_among_others(const std::set<std::string>& lossy, const Lap& lap, double slowed) const;

  WorkerPool& pool_;
  const CompiledPlan& plan_;
  const std::vector<Worker*> crew_;
  Figures at_best_;  ///< Relative, in the best lap.
  std::set<std::string> lossy_at_best_;
  std::map<std::string, double> spells_;  ///< The laps in which a machine stood out, less half of the others.
  bool is_probing_ = false;
};

}  // namespace loomsplit::coordinator
