#include "coordinator/scheduler/plans/pace.h"

#include <algorithm>

#include "coordinator/scheduler/plans/effort.h"

namespace loomsplit::coordinator {
namespace {

/// Four heartbeats, less their jitter.
constexpr double kLapSeconds = 1.9;
constexpr uint64_t kLapIterations = 3;

}  // namespace

double busy_share(const partition::Prediction& predicted) {
  return predicted.executing > 0 ? std::min(1.0, predicted.busiest / predicted.executing) : 1;
}

std::optional<Lap> LapTimer::add(Reading reading) {
  if (!start_ && reading.iterations > 0) start_ = reading;
  if (!start_ || reading.iterations < start_->iterations + kLapIterations) return std::nullopt;
  const double seconds = reading.elapsed - start_->elapsed;
  if (!(seconds >= kLapSeconds)) return std::nullopt;
  Lap lap{.iteration = seconds / static_cast<double>(reading.iterations - start_->iterations), .seconds = seconds};
  for (size_t rank = 0; rank < reading.efforts.size(); ++rank) {
    const protocol::Effort &from = start_->efforts[rank], &to = reading.efforts[rank];
    lap.computing.push_back(EffortHistory::share_of({to.computing - from.computing, to.elapsed - from.elapsed}));
  }
  start_ = std::move(reading);
  return lap;
}

double Corrections::learn(protocol::AttemptId attempt, const partition::PlacementOption& placement, const Lap& lap,
                          double hindrance, Instant now) {
  const partition::Prediction& predicted = placement.prediction;
  if (!(predicted.iteration > 0 && predicted.busiest > 0)) return 1;
  const double iteration = lap.iteration / hindrance;
  Measured& best = measured_[{placement.workers, placement.machines}];
  latest_ = best.at = now;
  if (best.attempt == attempt && iteration > best.iteration) return iteration / best.iteration;
  best = {attempt, iteration, now};

  overall_ = computing_ = waiting_ = iteration / predicted.iteration;
  spanned_machines_ = placement.machines > 1;
  busy_ = std::min(1.0, std::ranges::max(lap.computing) * hindrance);
  const double expected = busy_share(predicted);
  if (busy_ > 0) computing_ *= busy_ / expected;
  if (busy_ > expected) waiting_ *= (1 - busy_) / (1 - expected);
  return 1;
}

std::optional<double> Corrections::iteration_of(const partition::PlacementOption& placement) const {
  const auto found = measured_.find({placement.workers, placement.machines});
  return found == measured_.end() ? std::nullopt : std::optional(found->second.iteration);
}

double Corrections::of(const partition::Prediction& predicted, uint32_t workers, uint32_t machines,
                       Instant since) const {
  if (!(predicted.iteration > 0)) return 1;
  const auto found = measured_.find({workers, machines});
  if (found != measured_.end() && found->second.at > since) return found->second.iteration / predicted.iteration;
  if (spanned_machines_ && machines == 1) return computing_;
  // Waits that nothing predicted are taken to come along.
  return busy_share(predicted) * std::max(computing_, overall_) + (1 - busy_share(predicted)) * waiting_;
}

}  // namespace loomsplit::coordinator
