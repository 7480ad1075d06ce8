// Which of its forecast's candidates a run should have, and on which workers.
#include <algorithm>

#include "coordinator/scheduler/placement/chooser.h"

namespace loomsplit::coordinator {
namespace {

/// A run whose iteration is longer than this may as well take the least busy workers of any machines.
constexpr double kRoundTripsNotMinded = 50;
/// A queue may be gone long before a run ends, so a longer one counts for no more.
constexpr double kMostWaitingAWorker = 4;
constexpr double kNever = std::numeric_limits<double>::infinity();
/// Noticing it, restarting, and doing the unsaved work again.
constexpr double kSecondsLostToAFault = 5;
constexpr double kSecondsWorthOwnCuts = 2;

/// How many times longer a run takes for the faults that strike its machines.
double interruption(PlacementContext& context, uint32_t machines) {
  const std::optional<Duration> between = context.time_between_faults(machines);
  return between ? 1 + kSecondsLostToAFault / to_seconds(*between) : 1;
}

}  // namespace

Choice Chooser::best() const {
  Offer offer = cheapest();
  Demand& demand = offer.demand;
  const uint32_t preferred = want_.preferred_most;
  if (want_.slot_class == SlotClass::restart && demand.width > preferred &&
      preferred >= std::max(1U, record_.workers)) {
    const Demand narrower{preferred, planner_.needed_bytes(preferred), demand.one_machine};
    if (placement_.large_enough(narrower) >= preferred) offer = {narrower};
  }
  // While it has workers, nothing is worth compiling on the mere hope that it fits.
  if (want_.has_workers && offer.expected != nullptr)
    demand.bytes = std::max(demand.bytes, offer.expected->memory_bytes);
  if (demand.width > want_.most_workers) return Shortfall{Shortfall::Of::allowance, demand};
  if (placement_.large_enough(demand) < demand.width) return Shortfall{Shortfall::Of::size, demand};

  Workers workers = placement_.pick(demand, want_.slot_class, apart_from_, offer.holders);
  if (workers.empty() && !want_.has_workers) {
    workers = fewer_than(demand);
    offer.expected = nullptr;
  }
  if (workers.empty()) return Shortfall{Shortfall::Of::room, demand};
  partition::Target target = target_on(workers);
  if (const PlanPtr plan = context_.plans.find_plan(planner_.source, target)) {
    Lineup lineup{plan, teams_as_planned(*plan, workers)};
    if (has_room(lineup, record_.id, placement_)) return lineup;
  } else if (const Needs* tried = planner_.tried(target); want_.has_workers && tried && tried->ranks.empty()) {
    return Shortfall{Shortfall::Of::size, demand};
  }
  return Compile{std::move(target), std::move(workers), offer.expected};
}

/// A candidate costs its own time, which grows with the runs whose workers it would share, and the time that it would
/// take from those and from the runs that wait.
Chooser::Offer Chooser::cheapest() const {
  const auto workers = static_cast<double>(placement_.usable());
  const auto waiting = static_cast<double>(context_.queue.size() - (context_.queue.contains(record_) ? 1 : 0));
  const size_t most = std::min<size_t>(placement_.usable(), *context_.limits_of(record_.user).max_workers);
  std::vector<Offer> offers;
  std::vector<double> costs, costs_if_allowed, costs_if_nothing_is_lost;
  for (const partition::Candidate& candidate : want_.forecast->candidates) {
    const partition::Prediction& time = candidate.prediction;
    const uint32_t width = std::clamp<size_t>(most, 1, candidate.width());
    const uint32_t machines = candidate.target.machine_count();
    const bool minds_the_network = time.iteration < kRoundTripsNotMinded * 1e-6 * context_.pool.round_trip_us();
    Demand demand{width, planner_.needed_bytes(width), minds_the_network && machines == 1};
    if (planner_.floor_.bytes > 0) demand.bytes = std::max(demand.bytes, time.memory_bytes);
    if (placement_.large_enough(demand) < width) demand.one_machine = false;
    const bool fits = candidate.fits() && placement_.large_enough(demand) >= width;

    const size_t crowd = placement_.crowd(demand, apart_from_);
    const auto sharers = static_cast<double>(crowd);
    const double harm =
        (sharers / placement_.usual_width() + std::min(waiting / workers, kMostWaitingAWorker)) * width * time.busiest;
    const double slowdown = width > placement_.quick() ? placement_.slowdown() : 1;
    const double correction = planner_.correction(time, width, machines) * slowdown;
    Workers holders = context_.holdings.holders(planner_.holdings_key, width, context_.pool, context_.now());
    if (!placement_.are_as_good_as_any(holders, machines, crowd)) holders.clear();
    const double loading =
        holders.empty() ? context_.holdings.share_of_loading(planner_.holdings_key) * time.loading : 0;
    offers.push_back({demand, &time, std::move(holders)});
    // What it measured beside a slow machine says little against the same placement without that one.
    const bool is_much_narrower = 2 * width <= planner_.width_when_slowed;
    const double cost = time.set_up + loading + correction * (time.executing + sharers * time.busiest + harm);
    costs.push_back(fits && !is_much_narrower ? cost * interruption(context_, machines) : kNever);
    costs_if_allowed.push_back(width <= want_.preferred_most ? costs.back() : kNever);
    const bool keeps_copies = planner_.leaves_room_for_copies(std::max(demand.bytes, time.memory_bytes));
    costs_if_nothing_is_lost.push_back(keeps_copies ? costs_if_allowed.back() : kNever);
  }
  // A plan that pushes the run's own checkpoints out of memory is the last resort.
  for (const std::vector<double>* preferred : {&costs_if_nothing_is_lost, &costs_if_allowed}) {
    if (std::ranges::min(*preferred) < kNever) return offers[partition::cheapest(*preferred)];
  }
  return offers[partition::cheapest(costs)];
}

/// The best workers are full: as many as may have room now. The run can move later.
Chooser::Workers Chooser::fewer_than(const Demand& best) const {
  const bool takes_any_width = want_.settling == Settling::anything;
  if (want_.settling == Settling::never || (!takes_any_width && placement_.is_freeing_memory())) return {};
  const uint32_t fewest = takes_any_width ? 1 : std::max(1U, (record_.workers + 1) / 2);
  for (uint32_t width = best.width; width >= fewest; --width) {
    // A hopeful guess costs only a compile, which then tells the need.
    const uint64_t known = planner_.needed_bytes(width);
    const Demand demand{width, known > 0 ? known : std::max(best.bytes, best.bytes * best.width / width / 2)};
    if (Workers workers = placement_.pick(demand, want_.slot_class); !workers.empty()) return workers;
  }
  return {};
}

partition::Target Chooser::target_on(const Workers& workers) const {
  const PlanCache& plans = context_.plans;
  const Source& source = planner_.source;
  partition::Target target = partition::first_workers(context_.pool.target_for(workers), workers.size());
  target.use_every_worker = planner_.chose_its_width();
  // A plan that is compiled for machines of other speeds serves, unless its cuts would cost more than another does.
  const auto reuse = [&](const partition::Candidate& candidate) {
    const partition::Target& compiled = candidate.target;
    if (compiled.machines != target.machines) return;
    if (candidate.prediction.busiest > kSecondsWorthOwnCuts && !have_like_paces(compiled, target)) return;
    target.speeds = compiled.speeds;
    if (has_only_drifted(compiled, target)) target = compiled;
  };
  std::ranges::for_each(want_.forecast->candidates, reuse);
  if (record_.attempts == 0 || plans.find_plan(source, target)) return target;
  target = plans.plan_like(source, target);
  if (!want_.is_hasty || plans.find_plan(source, target)) return target;
  target.is_hasty = true;
  return plans.plan_like(source, target);
}

}  // namespace loomsplit::coordinator
