#include "coordinator/scheduler/offers.h"

#include <algorithm>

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
double interruption(Context& context, uint32_t machines) {
  const std::optional<Duration> between = context.time_between_faults(machines);
  return between ? 1 + kSecondsLostToAFault / to_seconds(*between) : 1;
}

}  // namespace

double crowding(const partition::Prediction& prediction, size_t sharers) {
  return 1 + (prediction.executing > 0 ? static_cast<double>(sharers) * prediction.busiest / prediction.executing : 0);
}

uint32_t widest_for(const Run& run, uint32_t wanted, const Placement& placement) {
  const size_t all = std::min<size_t>(wanted, placement.usable()), quick = std::min(all, placement.quick());
  const bool gains = static_cast<double>(quick) * placement.slowdown() > static_cast<double>(all);
  return gains && !run.chose_its_width() && !run.needs_every_worker() ? quick : all;
}

Offer best_offer(Context& context, const Run& run, const Forecast& forecast, Placement& placement, uint32_t allowance) {
  const auto workers = static_cast<double>(placement.usable());
  const auto waiting = static_cast<double>(context.queue.size() - (context.queue.contains(run.record()) ? 1 : 0));
  const auto own_assignments = run.crew().empty() ? std::nullopt : std::optional(run.record().id);
  const size_t most = std::min<size_t>(placement.usable(), *context.limits_of(run.record().user).max_workers);
  std::vector<Offer> offers;
  std::vector<double> costs, costs_if_allowed, costs_if_nothing_is_lost;
  for (const partition::Candidate& candidate : forecast.candidates) {
    const partition::Prediction& time = candidate.prediction;
    const uint32_t width = std::clamp<size_t>(most, 1, candidate.width());
    const uint32_t machines = candidate.target.machine_count();
    const bool minds_the_network = time.iteration < kRoundTripsNotMinded * 1e-6 * context.pool.round_trip_us();
    Demand demand{width, run.needed_bytes(width), minds_the_network && machines == 1};
    if (run.memory_floor().bytes > 0) demand.bytes = std::max(demand.bytes, time.memory_bytes);
    if (placement.large_enough(demand) < width) demand.one_machine = false;
    const bool fits = candidate.fits() && placement.large_enough(demand) >= width;
    const size_t crowd = placement.crowd(demand, own_assignments);
    const auto sharers = static_cast<double>(crowd);
    const double harm =
        (sharers / placement.usual_width() + std::min(waiting / workers, kMostWaitingAWorker)) * width * time.busiest;
    const double slowdown = width > placement.quick() ? placement.slowdown() : 1;
    const double correction = run.correction(time, width, machines) * slowdown;
    std::vector<Worker*> holders = context.holdings.holders(run.holdings_key(), width, context.pool, context.now());
    if (!placement.are_as_good_as_any(holders, machines, crowd)) holders.clear();
    const double loading = holders.empty() ? context.holdings.share_of_loading(run.holdings_key()) * time.loading : 0;
    offers.push_back(
        {demand, &candidate, correction * time.iteration * crowding(time, crowd), crowd, slowdown, std::move(holders)});
    // What it measured beside a slow machine says little against the same placement without that one.
    const bool is_much_narrower = 2 * width <= run.width_when_slowed();
    const double cost = time.set_up + loading + correction * (time.executing + sharers * time.busiest + harm);
    costs.push_back(fits && !is_much_narrower ? cost * interruption(context, machines) : kNever);
    costs_if_allowed.push_back(width <= allowance ? costs.back() : kNever);
    const bool keeps_copies = run.leaves_room_for_copies(std::max(demand.bytes, time.memory_bytes));
    costs_if_nothing_is_lost.push_back(keeps_copies ? costs_if_allowed.back() : kNever);
  }
  // A plan that pushes the run's own checkpoints out of memory is the last resort.
  for (const std::vector<double>* preferred : {&costs_if_nothing_is_lost, &costs_if_allowed}) {
    if (std::ranges::min(*preferred) < kNever) return offers[partition::cheapest(*preferred)];
  }
  return offers[partition::cheapest(costs)];
}

}  // namespace loomsplit::coordinator
