#include "partition/placement_report.h"

#include "base/rounding.h"
#include "partition/explain/gathers.h"

namespace loomsplit::partition {
namespace {

PlacementOption option_of(const Candidate& candidate) {
  return {candidate.width(),    candidate.target.machine_count(),
          candidate.prediction, candidate.compiled,
          candidate.fits(),     candidate.compiled ? divide_up(candidate.width(), candidate.prediction.ranks) : 0};
}

}  // namespace

void PlacementReport::add_alternatives(std::span<const Candidate> candidates) {
  for (const Candidate& candidate : candidates) {
    if (candidate.width() != chosen.workers) alternatives.push_back(option_of(candidate));
  }
}

PlacementReport report_placement(const plan::Plan& plan, const Target& target, const Prediction& prediction) {
  PlacementOption chosen = option_of({target, prediction, /*compiled=*/true});
  chosen.team = plan.largest_team();
  return {.chosen = std::move(chosen),
          .requested = target.use_every_worker,
          .gathers = find_gathers(plan, in_teams(target, plan.largest_team()))};
}

}  // namespace loomsplit::partition
