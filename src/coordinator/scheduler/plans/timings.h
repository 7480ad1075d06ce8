// What a graph's latest whole runs took. Trips are guesses, and no prediction knows who else uses a machine's caches.
#pragma once

#include <cmath>
#include <map>
#include <optional>

#include "base/time.h"
#include "partition/placement_report.h"

namespace loomsplit::coordinator {

/// Of one graph, for all users.
class Timings {
 public:
  struct Run {
    double seconds = 0;  ///< For which it held its workers.
    double work = 0;     ///< Of all its cores together.
    uint64_t iterations = 0;
    bool had_own_cores = false;
    bool was_short = false;
  };

  void note(const partition::PlacementOption& placement, const Run& run, Instant now);
  /// Where runs differ, it is near the least.
  double work() const { return work_; }
  /// One short run may be a trial of a graph whose others take hours.
  bool is_always_short() const;
  /// A placement that hasn't been timed lately is hoped to keep to its prediction as well as any has, and so gets a
  /// try.
  std::optional<double> seconds(const partition::Prediction& predicted, uint32_t workers, uint32_t machines,
                                Instant now) const;

 private:
  struct Pace {
    double iteration = 0;
    double predicted = 0;  ///< For a whole run.
    Instant at;
  };

  std::map<std::pair<uint32_t, uint32_t>, Pace> paces_;  ///< By workers and machines.
  double iterations_ = 0;
  double work_ = HUGE_VAL;
  uint64_t short_in_a_row_ = 0;
};

}  // namespace loomsplit::coordinator
