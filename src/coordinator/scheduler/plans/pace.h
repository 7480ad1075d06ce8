// How quickly a run really goes, and how that compares with what was predicted.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/time.h"
#include "partition/placement_report.h"
#include "protocol/to_scheduler.h"

namespace loomsplit::coordinator {

/// Of a plan's time, that in which its busiest core is occupied.
double busy_share(const partition::Prediction& predicted);

/// An attempt's running totals.
struct Reading {
  uint64_t iterations = 0;  ///< Of the loop with the most work.
  double elapsed = 0;       ///< By the clock of that loop's leader.
  std::vector<protocol::Effort> efforts;
  uint64_t all_iterations = 0;               ///< Of every loop.
  std::vector<uint64_t> iterations_by_rank;  ///< Of the loop with the most work.
};

/// What happened between two readings.
struct Lap {
  double iteration = 0;           ///< In seconds.
  std::vector<double> computing;  ///< By rank, as a share of the time.
  double seconds = 0;
};

/// Cuts one attempt into laps of a few seconds and iterations. Loading the inputs is in none.
class LapTimer {
 public:
  std::optional<Lap> add(Reading reading);

 private:
  std::optional<Reading> start_;
};

/// After this, a run that is under way may try again a placement that disappointed.
constexpr Duration kRememberedInARun = std::chrono::minutes(10);
/// For so long, a user's later runs of the same graph start from what the last one measured.
constexpr Duration kRememberedBetweenRuns = std::chrono::hours(6);

/// By how much a run's predictions were off. Each attempt counts by its best lap, so that noise moves nothing.
class Corrections {
 public:
  /// `hindrance` is how many times slower other runs and slow machines should have made the lap. Returns how many
  /// times slower than the attempt's best it was, apart from that.
  double learn(protocol::AttemptId attempt, const partition::PlacementOption& placement, const Lap& lap,
               double hindrance, Instant now);
  /// What to multiply a predicted time by. A placement counts as measured if that was after `since`.
  double of(const partition::Prediction& predicted, uint32_t workers, uint32_t machines, Instant since) const;
  /// In seconds and unhindered, if it was ever measured.
  std::optional<double> iteration_of(const partition::PlacementOption& placement) const;
  /// When it last learnt anything.
  Instant latest() const { return latest_; }
  /// The share of the latest attempt's time in which its busiest worker computed.
  double busy() const { return busy_; }

 private:
  struct Measured {
    protocol::AttemptId attempt;
    double iteration = 0;  ///< Unhindered.
    Instant at;
  };

  std::map<std::pair<uint32_t, uint32_t>, Measured> measured_;  ///< By workers and machines.
  /// From the latest attempt, for placements that haven't been tried.
  double overall_ = 1, computing_ = 1, waiting_ = 1;
  double busy_ = 1;
  Instant latest_;
  bool spanned_machines_ = false;
};

}  // namespace loomsplit::coordinator
