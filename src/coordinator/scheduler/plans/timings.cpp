#include "coordinator/scheduler/plans/timings.h"

#include <algorithm>
#include <cmath>

namespace loomsplit::coordinator {
namespace {

/// After this, a placement that disappointed gets another try.
constexpr Duration kRememberedFor = std::chrono::minutes(2);
/// So that one which is predicted to cost about the same gets a try.
constexpr double kHopeForTheUntried = 0.8;
constexpr double kWeightOfARun = 0.25;
/// One run that was held up counts as no more than so many times the last.
constexpr double kMostGrowth = 2;
constexpr uint64_t kShortOnesTrusted = 8;

/// The first few runs of a plan also link it and touch fresh memory, so a far quicker one counts nearly in full.
double steadied(double mean, double sample) {
  return std::min(std::lerp(mean, std::min(sample, kMostGrowth * mean), kWeightOfARun), (1 + kWeightOfARun) * sample);
}

}  // namespace

void Timings::note(const partition::PlacementOption& placement, const Run& run, Instant now) {
  constexpr double kLeastWork = 1e-3;
  work_ = std::max(kLeastWork, std::min(run.work, kMostGrowth * work_));
  short_in_a_row_ = run.was_short ? short_in_a_row_ + 1 : 0;
  const auto iterations = static_cast<double>(std::max<uint64_t>(run.iterations, 1));
  iterations_ = iterations_ > 0 ? std::lerp(iterations_, iterations, kWeightOfARun) : iterations;
  std::erase_if(paces_, [&](const auto& entry) { return now - entry.second.at > kRememberedFor; });
  if (!run.had_own_cores || !(run.seconds > 0 && placement.prediction.executing > 0)) return;
  Pace& pace = paces_[{placement.workers, placement.machines}];
  const double iteration = run.seconds / iterations;
  pace = {pace.iteration > 0 ? steadied(pace.iteration, iteration) : iteration, placement.prediction.executing, now};
}

bool Timings::is_always_short() const { return short_in_a_row_ >= kShortOnesTrusted; }

std::optional<double> Timings::seconds(const partition::Prediction& predicted, uint32_t workers, uint32_t machines,
                                       Instant now) const {
  std::optional<double> hoped;
  for (const auto& [shape, pace] : paces_) {
    if (now - pace.at > kRememberedFor) continue;
    const double seconds = pace.iteration * iterations_;
    if (shape == std::pair(workers, machines)) return seconds;
    hoped = std::min(hoped.value_or(HUGE_VAL), kHopeForTheUntried * seconds / pace.predicted * predicted.executing);
  }
  return hoped;
}

}  // namespace loomsplit::coordinator
