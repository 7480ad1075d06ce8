#pragma once

#include <array>
#include <deque>

#include "coordinator/scheduler/fleet/worker_pool.h"
#include "coordinator/scheduler/plans/pace.h"
#include "coordinator/scheduler/records/compiled.h"

namespace loomsplit::coordinator {

/// Finds the machines that hold one attempt up, lap after lap, by their processors or by their links.
class StragglerWatch {
 public:
  enum class Sign : uint8_t { computing, losses, cores, probes, pauses };
  struct Suspicion {
    Sign sign = Sign::computing;
    double slowdown = 1;  ///< How many times slower it makes the run.
  };
  /// By machine.
  using Slowdowns = std::map<std::string, Suspicion>;

  static std::string_view describe(Sign sign);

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

  /// What speaks against one machine.
  struct Dossier {
    double laps = 0;           ///< In which it stood out, less half of the others.
    double lost = 0;           ///< The seconds that it has lately cost, beyond what is tolerated.
    std::deque<double> usual;  ///< An iteration's time, in the latest laps in which it didn't stand out.
  };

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
  double gain_without(const std::string& machine, const Slowdowns& suspects, const Lap& lap) const;
  void keep_dossiers(Slowdowns& suspects, const Lap& lap);

  WorkerPool& pool_;
  const CompiledPlan& plan_;
  const std::vector<Worker*> crew_;
  Figures at_best_;  ///< Relative, in the best lap.
  std::set<std::string> lossy_at_best_;
  std::map<std::string, Dossier> dossiers_;
  bool is_probing_ = false;
};

}  // namespace loomsplit::coordinator
