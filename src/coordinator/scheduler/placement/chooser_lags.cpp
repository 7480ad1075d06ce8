// Whether a run should have pieces that are cut to its machines' lags.
#include <algorithm>

#include "coordinator/scheduler/placement/balance.h"
#include "coordinator/scheduler/placement/chooser.h"
#include "coordinator/scheduler/placement/swaps.h"

namespace loomsplit::coordinator {
namespace {

/// The runs of one graph differ in their trips.
constexpr double kTimesTheLastRun = 3;

/// Where links are the limit, larger pieces only load some of them more. An exchange costs far more than predicted.
bool goes_by_pieces(const partition::Prediction& time) {
  return time.is_work_sure && time.limit != partition::Limit::bandwidth && time.limit != partition::Limit::messages;
}

}  // namespace

Lineup Chooser::suited_to_lags(const Lineup& lineup) const {
  // Only a run that has had its turn may take other workers than those that were picked for it.
  if (want_.slot_class != SlotClass::restart) return lineup;
  const std::optional<Lineup> swapped = with_swaps(context_.pool, lineup, record_.id, placement_);
  return swapped && has_room(*swapped, record_.id, placement_) ? *swapped : lineup;
}

/// Such a plan serves hardly more than one run, and its workers have none of the inputs that others may hold.
bool Chooser::repays_own_cuts(const Offer& offer, const PlanPtr& even, double gain) const {
  if (want_.has_workers) return true;  // The move is weighed as a whole.
  const partition::Prediction& time = *offer.expected;
  const std::optional<double> timed = planner_.timed_seconds(time, time.workers, time.ranks);
  const double seconds =
      std::min({time.executing, kLeastLikelySeconds, timed.value_or(kLeastLikelySeconds) * kTimesTheLastRun});
  return gain / (1 - gain) * seconds >
         (even ? even->seconds_to_compile : 0) + (offer.holders.empty() ? 0 : time.loading);
}

std::optional<Choice> Chooser::cut_to_lags(const Offer& offer, const Workers& workers, const PlanPtr& even) const {
  if (!want_.heeds_lags || !placement_.has_lags() || planner_.recuts.is_futile || offer.expected == nullptr)
    return std::nullopt;
  const partition::Prediction& time = even ? even->placement.chosen.prediction : *offer.expected;
  if (!goes_by_pieces(time)) return std::nullopt;
  // Beside other runs, its workers' pace is theirs to tell.
  const auto is_shared = [&](const Worker* one) {
    return one->assignments.size() > one->assignments.count(record_.id);
  };
  if (std::ranges::any_of(workers, is_shared)) return std::nullopt;

  const auto lag = [](const Worker* worker) { return worker->machine->lag.times(); };
  const double as_it_is = even ? iteration_on(context_.pool, {even, teams_as_planned(*even, workers)})
                               : iteration_with(time, lag(std::ranges::max(workers, {}, lag)));
  Workers chosen = by_pace(context_.pool, workers, /*may_leave_out=*/!planner_.chose_its_width());
  const double gain = 1 - iteration_with(time, static_cast<double>(workers.size()) / capacity_of(chosen)) / as_it_is;
  if (!(gain >= kLeastGainByCuts)) return std::nullopt;

  partition::Target target = planner_.target_among(context_.pool.target_for(chosen), chosen.size());
  coordinator::cut_to_lags(target, chosen);
  const double to_beat = (1 - kLeastGainByCuts / 2) * as_it_is;
  if (const PlanPtr plan = context_.plans.find_plan(planner_.source, target)) {
    Lineup lineup{plan, teams_as_planned(*plan, chosen)};
    const bool serves = planner_.gains_by(lineup, to_beat, placement_) && has_room(lineup, record_.id, placement_);
    return serves ? std::optional<Choice>(std::move(lineup)) : std::nullopt;
  }
  if (!repays_own_cuts(offer, even, gain)) return std::nullopt;
  return Compile{std::move(target), std::move(chosen), offer.expected, to_beat};
}

}  // namespace loomsplit::coordinator
