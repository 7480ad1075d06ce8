// Which of its forecast's candidates a run should have, and on which workers.
#include <algorithm>

#include "coordinator/scheduler/placement/balance.h"
#include "coordinator/scheduler/placement/chooser.h"

namespace loomsplit::coordinator {
namespace {

/// A run whose iteration is longer than this may as well take the least busy workers of any machines.
constexpr double kRoundTripsNotMinded = 50;
/// A queue may be gone long before a run ends, so a longer one counts for no more.
constexpr double kMostWaitingAWorker = 4;
constexpr double kLeastCompany = 0.25, kNewcomers = 4;
constexpr double kNever = std::numeric_limits<double>::infinity();
/// Noticing it, restarting, and doing the unsaved work again.
constexpr double kSecondsLostToAFault = 5;
constexpr double kSecondsWorthOwnCuts = 2;

/// How many times longer a run takes for the faults that strike its machines.
double interruption(PlacementContext& context, uint32_t machines) {
  const std::optional<Duration> between = context.time_between_faults(machines);
  return between ? 1 + kSecondsLostToAFault / to_seconds(*between) : 1;
}

/// How many times longer it takes while all of its machine's other cores have runs like it. Their data may fit the
/// caches only if few run at once. Timings can't show that, since any width is slow beside runs that overflow them.
double crowding_of_caches(const Forecast& forecast, uint32_t width) {
  constexpr double kBearableOverflow = 2, kMostSlowdown = 6;
  double bytes = kNever;
  const partition::Target* machine = nullptr;
  for (const partition::Candidate& candidate : forecast.candidates) {
    if (candidate.target.machine_count() > 1) continue;
    machine = &candidate.target;
    if (candidate.compiled) bytes = std::min(bytes, candidate.prediction.working_bytes);
  }
  if (machine == nullptr) return 1;
  const partition::MachineSpeed speed = machine->speed_of(0);
  const double cores = std::min(speed.cores, machine->workers_on(0));
  const double caches = speed.shared_cache_bytes + cores * speed.core_cache_bytes;
  if (bytes > caches) return 1;
  const double overflow = bytes * cores / width / (kBearableOverflow * caches);
  return std::clamp(overflow * overflow, 1.0, kMostSlowdown);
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
  if (workers.empty()) {
    // Cores come free soon, so none are held for a run that also lacks something else.
    if (demand.cores.share > 0 && !placement_.has_room_for(demand, want_.slot_class)) demand.cores = {};
    return Shortfall{Shortfall::Of::room, demand};
  }
  partition::Target target = target_on(workers);
  const PlanPtr plan = context_.plans.find_plan(planner_.source, target);
  if (std::optional<Choice> uneven = cut_to_lags(offer, workers, plan)) return *std::move(uneven);
  if (plan) {
    Lineup lineup{plan, teams_as_planned(*plan, workers)};
    if (has_room(lineup, record_.id, placement_)) return suited_to_lags(lineup);
  } else if (const Needs* tried = planner_.tried(target); want_.has_workers && tried && tried->ranks.empty()) {
    return Shortfall{Shortfall::Of::size, demand};
  }
  return Compile{std::move(target), std::move(workers), offer.expected};
}

double Chooser::others_waiting() const {
  return static_cast<double>(context_.queue.size() - (context_.queue.contains(record_) ? 1 : 0));
}

/// How many other runs want cores now, or have lately. It is 0 on a cluster that is as good as idle.
double Chooser::company() const {
  const Slots& slots = context_.slots;
  const auto others = static_cast<double>(slots.claimants() - (slots.has_claim(record_.id) ? 1 : 0));
  // Where each run takes all the cores, there is no claim between two of them.
  const bool is_busy = others > 0 || (others_waiting() > 1 && context_.timings.find(planner_.source.graph.chunks));
  const double company = std::max(is_busy ? others + others_waiting() : 0, slots.usual_company());
  return company < kLeastCompany ? 0 : company;
}

/// Its own time, which grows with the `crowd` whose workers it would share, and what it would take from other runs.
double Chooser::seconds_with(const Offer& offer, uint32_t machines, size_t crowd) const {
  const partition::Prediction& time = *offer.expected;
  const uint32_t width = offer.demand.width;
  const double others = company(), sharers = static_cast<double>(crowd),
               cores = static_cast<double>(placement_.cores());
  double correction = planner_.correction(time, width, machines);
  if (const auto timed = others > 0 ? planner_.timed_seconds(time, width, machines) : std::nullopt)
    correction = time.executing > 0 ? *timed / time.executing : correction;
  if (width > placement_.quick()) correction *= placement_.slowdown();
  if (placement_.has_lags() && machines > 1)
    correction *= 1 + busy_share(time) * (width / capacity_of(placement_.quickest(width)) - 1);
  if (others > 1) correction *= crowding_of_caches(*want_.forecast, width);

  // A second of all cores delays the whole company, and those who come before the cluster is next idle.
  const double delayed =
      std::max(others_waiting() / static_cast<double>(placement_.usable()), others * (1 + others) / cores);
  const double price = std::min(delayed, kMostWaitingAWorker);
  // What it leaves of an even share of the cores, with room for a few more runs, nobody needs.
  const double charged = others > 0 ? std::max<double>(width, cores / (kNewcomers + others)) : width;
  const double held = offer.demand.cores.share > 0 ? offer.demand.cores.share * time.executing : time.busiest;
  const double harm = sharers / placement_.usual_width() * width * time.busiest + price * charged * held;
  const double seconds = correction * (time.executing + sharers * time.busiest + harm);
  if (offer.demand.cores.share == 0) return seconds;
  // The cores that are free stay idle while it waits for the rest. Those behind it then get them together.
  const auto free = static_cast<double>(std::min<size_t>(placement_.with_cores(offer.demand), width));
  if (free == width) return seconds;
  const Slots& slots = context_.slots;
  const double claimed = static_cast<double>(slots.claimants()) * placement_.usual_width();
  const double wait = slots.claimed_seconds() * width / std::max<double>(width, claimed);
  // Claims go by fewer trips than predictions do.
  const double scale = correction * time.executing / planner_.claim_for(time, width, machines).seconds;
  return seconds + scale * wait * (1 + price * free / (1 + others_waiting()));
}

Chooser::Offer Chooser::cheapest() const {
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

    if (const double share = want_.cores ? planner_.claim_for(time, width, machines).share : 0; share > 0)
      (demand.cores = *want_.cores).share = share;

    const size_t crowd = placement_.crowd(demand, apart_from_);
    Workers holders = context_.holdings.holders(planner_.holdings_key, width, context_.pool, context_.now());
    if (!placement_.are_as_good_as_any(holders, machines, crowd)) holders.clear();
    const double loading =
        holders.empty() ? context_.holdings.share_of_loading(planner_.holdings_key) * time.loading : 0;
    offers.push_back({demand, &time, std::move(holders)});
    // What it measured beside a slow machine says little against the same placement without that one.
    const bool is_much_narrower = 2 * width <= planner_.width_when_slowed;
    const double cost = time.set_up + loading + seconds_with(offers.back(), machines, crowd);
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
  partition::Target target = planner_.target_among(context_.pool.target_for(workers), workers.size());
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
