// Which of its candidates a run should have, on the cluster as it is now.
#include <algorithm>

#include "coordinator/scheduler/placement/planner.h"

namespace loomsplit::coordinator {
namespace {

/// A run whose iteration is longer than this may as well take the least busy workers of any machines.
constexpr double kRoundTripsNotMinded = 50;
/// A queue may be gone long before a run ends, so a longer one counts for no more.
constexpr double kMostWaitingAWorker = 4;
constexpr double kNever = std::numeric_limits<double>::infinity();
/// Noticing it, restarting, and doing the unsaved work again.
constexpr double kSecondsLostToAFault = 5;

/// How many times longer a run takes for the faults that strike its machines.
double interruption(PlacementContext& context, uint32_t machines) {
  const std::optional<Duration> between = context.time_between_faults(machines);
  return between ? 1 + kSecondsLostToAFault / to_seconds(*between) : 1;
}

}  // namespace

double crowding(const partition::Prediction& prediction, size_t sharers) {
  return 1 + (prediction.executing > 0 ? static_cast<double>(sharers) * prediction.busiest / prediction.executing : 0);
}

Offer Planner::best_offer(const Forecast& forecast, Placement& placement, bool has_workers, uint32_t allowance) const {
  const auto workers = static_cast<double>(placement.usable());
  const auto waiting = static_cast<double>(context_.queue.size() - (context_.queue.contains(record()) ? 1 : 0));
  const auto own_assignments = has_workers ? std::optional(run_) : std::nullopt;
  const size_t most = std::min<size_t>(placement.usable(), *context_.limits_of(record().user).max_workers);
  std::vector<Offer> offers;
  std::vector<double> costs, costs_if_allowed, costs_if_nothing_is_lost;
  for (const partition::Candidate& candidate : forecast.candidates) {
    const partition::Prediction& time = candidate.prediction;
    const uint32_t width = std::clamp<size_t>(most, 1, candidate.width());
    const uint32_t machines = candidate.target.machine_count();
    const bool minds_the_network = time.iteration < kRoundTripsNotMinded * 1e-6 * context_.pool.round_trip_us();
    Demand demand{width, needed_bytes(width), minds_the_network && machines == 1};
    if (floor_.bytes > 0) demand.bytes = std::max(demand.bytes, time.memory_bytes);
    if (placement.large_enough(demand) < width) demand.one_machine = false;
    const bool fits = candidate.fits() && placement.large_enough(demand) >= width;
    const size_t crowd = placement.crowd(demand, own_assignments);
    const auto sharers = static_cast<double>(crowd);
    const double harm =
        (sharers / placement.usual_width() + std::min(waiting / workers, kMostWaitingAWorker)) * width * time.busiest;
    const double slowdown = width > placement.quick() ? placement.slowdown() : 1;
    const double correction = this->correction(time, width, machines) * slowdown;
    std::vector<Worker*> holders = context_.holdings.holders(holdings_key, width, context_.pool, context_.now());
    if (!placement.are_as_good_as_any(holders, machines, crowd)) holders.clear();
    const double loading = holders.empty() ? context_.holdings.share_of_loading(holdings_key) * time.loading : 0;
    offers.push_back(
        {demand, &candidate, correction * time.iteration * crowding(time, crowd), crowd, slowdown, std::move(holders)});
    // What it measured beside a slow machine says little against the same placement without that one.
    const bool is_much_narrower = 2 * width <= width_when_slowed;
    const double cost = time.set_up + loading + correction * (time.executing + sharers * time.busiest + harm);
    costs.push_back(fits && !is_much_narrower ? cost * interruption(context_, machines) : kNever);
    costs_if_allowed.push_back(width <= allowance ? costs.back() : kNever);
    const bool keeps_copies = leaves_room_for_copies(std::max(demand.bytes, time.memory_bytes));
    costs_if_nothing_is_lost.push_back(keeps_copies ? costs_if_allowed.back() : kNever);
  }
  // A plan that pushes the run's own checkpoints out of memory is the last resort.
  for (const std::vector<double>* preferred : {&costs_if_nothing_is_lost, &costs_if_allowed}) {
    if (std::ranges::min(*preferred) < kNever) return offers[partition::cheapest(*preferred)];
  }
  return offers[partition::cheapest(costs)];
}

}  // namespace loomsplit::coordinator
