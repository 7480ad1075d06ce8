#pragma once

#include <array>

#include "coordinator/scheduler/pace.h"
#include "coordinator/scheduler/worker_pool.h"

namespace loomsplit::coordinator {

/// Finds the machine that holds one attempt up, lap after lap, by its processors or by its link.
class StragglerWatch {
 public:
  struct Verdict {
    std::string machine;
    double slowdown = 1;  ///< Of the run.
  };

  /// `slowed` compares the lap with the attempt's best. `uneven` says that the plan itself loads its workers unequally.
  /// It may ask for the crew's links to be probed.
  std::optional<Verdict> judge(const std::vector<Worker*>& crew, const Lap& lap, double slowed, bool uneven);

 private:
  enum Figure : uint8_t { computing, round_trip, byte_time };
  /// More is worse, and 0 is unknown.
  using Figures = std::map<std::string, std::array<double, 3>>;

  static Figures relative(const Figures& figures);
  std::optional<Verdict> suspect(const Figures& figures, double slowed, bool uneven) const;

  static std::optional<Verdict> suspect_among_others(const std::vector<Worker*>& crew, const Lap& lap);
  std::optional<Verdict> suspect_alone(const std::vector<Worker*>& crew, const Lap& lap, double slowed, bool uneven);

  Figures at_best_;  ///< Relative, in the best lap.
  std::map<std::string, uint32_t>
      suspicion_;  ///< The laps in which a machine was suspected, less those in which it wasn't.
  bool is_slowed_ = false;
};

}  // namespace loomsplit::coordinator
