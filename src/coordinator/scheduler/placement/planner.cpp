#include "coordinator/scheduler/placement/planner.h"

#include <algorithm>
#include <ranges>

#include "coordinator/scheduler/checkpoints/copies.h"

namespace loomsplit::coordinator {
namespace {

/// A wider plan is taken to need at least a quarter of the memory that a narrower one needs in all.
constexpr uint64_t kMostSavedByWidth = 4;
constexpr double kSecondsWorthOwnCuts = 2;

/// The least that any of a run's plans needs.
struct LeastNeed {
  uint64_t on_each = 0;
  uint64_t in_all = 0;
};

LeastNeed least_need(const Forecast& forecast, const Demand& demand) {
  LeastNeed least{demand.bytes, demand.bytes * demand.width};
  for (const partition::Candidate& candidate : forecast.candidates) {
    if (!candidate.compiled) continue;
    least.on_each = std::min(least.on_each, candidate.prediction.memory_bytes);
    least.in_all = std::min(least.in_all, candidate.prediction.memory_bytes * candidate.width());
  }
  return least;
}

/// Whether each team would lie on one machine.
bool keeps_teams_whole(const CompiledPlan& plan, std::span<Worker* const> workers) {
  for (const RankPlan& rank : plan.ranks) {
    if (workers.front()->machine != workers[rank.team - 1]->machine) return false;
    workers = workers.subspan(rank.team);
  }
  return true;
}

}  // namespace

Planner::Planner(PlacementContext& context, RunId run, const Submission& submission, const GraphSurvey& graph)
    : source(Source::of(submission, graph)),
      holdings_key(Holdings::key_of(submission)),
      comeback(context, run),
      context_(context),
      run_(run),
      most_workers_(std::min(graph.most_workers, submission.options.workers.value_or(partition::kMaxWorkers))),
      has_own_width_(submission.options.workers.has_value()) {
  const auto earlier = context.experience.find({record().user, source.graph.chunks});
  if (earlier && context.now() - earlier->latest() < kRememberedBetweenRuns) corrections = *earlier;
}

uint32_t Planner::widest(const Placement& placement) const {
  const size_t all = std::min<size_t>(wanted(), placement.usable()), quick = std::min(all, placement.quick());
  const bool gains = static_cast<double>(quick) * placement.slowdown() > static_cast<double>(all);
  const bool insists = chose_its_width() && record().attempts == 0;
  return gains && !insists && !needs_slow_machines_ ? quick : all;
}

/// A run that has lost a few of its workers needs one plan at most, and no new search.
bool Planner::keeps_forecast_for(uint32_t width) const {
  return forecast() && width <= outlook_.width && 4 * width >= 3 * outlook_.width;
}

void Planner::start_search_again(MemoryFloor floor) {
  floor_ = floor;
  set_forecast(nullptr, /*was_awaited=*/false);
}

std::optional<partition::Target> Planner::renew_forecast(Placement& placement) {
  if (std::exchange(known_among_, placement.mark()) != placement.mark()) {
    known_needs_.clear();
    const bool has_grown = floor_.bytes > 0 && placement.total_memory() > floor_.cluster_bytes;
    if (std::exchange(tries_fewer_workers_, false) || has_grown) start_search_again({});
  }
  // One that has just come is used even if it is out of date, or a cluster that keeps changing would start nothing.
  if (std::exchange(has_new_forecast_, false)) return std::nullopt;
  const auto& cluster = placement.target(floor_.bytes);
  const uint32_t width = std::min<size_t>(widest(placement), cluster->machines.size());
  const bool serves = (outlook_.cluster == cluster && outlook_.width == width) ||
                      (keeps_forecast_for(width) && !record().takes_turns() && !record().has_just_moved());
  if (serves && forecast() && (restarts_in_haste() || !forecast()->candidates.back().target.is_hasty))
    return std::nullopt;
  outlook_ = {cluster, width};
  return target_to_forecast(*cluster, width);
}

void Planner::set_forecast(ForecastPtr forecast, bool was_awaited) {
  outlook_.forecast = std::move(forecast);
  has_new_forecast_ = was_awaited;
}

partition::Target Planner::target_to_forecast(const partition::Target& cluster, uint32_t width) const {
  partition::Target target = partition::first_workers(cluster, width);
  target.use_every_worker = chose_its_width();
  if (restarts_in_haste()) {
    target = context_.plans.plan_like(source, target);
    target.is_hasty = !target.use_every_worker || !context_.plans.has_plan(source, target);
  }
  return context_.plans.forecast_like(source, target);
}

partition::Target Planner::target_on(const std::vector<Worker*>& workers, const Forecast& forecast) const {
  partition::Target target = partition::first_workers(context_.pool.target_for(workers), workers.size());
  target.use_every_worker = chose_its_width();
  // A plan that is compiled for machines of other speeds serves, unless its cuts would cost more than another does.
  const auto reuse = [&](const partition::Candidate& candidate) {
    const partition::Target& compiled = candidate.target;
    if (compiled.machines != target.machines) return;
    if (candidate.prediction.busiest > kSecondsWorthOwnCuts && !have_like_paces(compiled, target)) return;
    target.speeds = compiled.speeds;
    if (has_only_drifted(compiled, target)) target = compiled;
  };
  std::ranges::for_each(forecast.candidates, reuse);
  if (record().attempts == 0 || context_.plans.has_plan(source, target)) return target;
  target = context_.plans.plan_like(source, target);
  if (!restarts_in_haste() || context_.plans.has_plan(source, target)) return target;
  target.is_hasty = true;
  return context_.plans.plan_like(source, target);
}

bool Planner::lower_demands(const Demand& demand, const Placement& placement) {
  // A plan is made for the memory of its smallest worker.
  const auto [smallest, largest] = std::ranges::minmax(placement.largest_first(floor_.bytes), {},
                                                       [](const Worker* worker) { return worker->hello.memory_bytes; });
  const uint64_t next_floor = std::max(least_need(*forecast(), demand).on_each, smallest->hello.memory_bytes + 1);
  MemoryFloor floor;
  if (Evidence& evidence = context_.pool.evidence(); !evidence.avoided_by(run_, context_.now()).empty()) {
    evidence.overlook_mishaps(run_);
  } else if (widest(placement) < std::min<size_t>(wanted(), placement.usable())) {
    needs_slow_machines_ = true;
  } else if (next_floor <= largest->hello.memory_bytes) {
    floor = {next_floor, floor_.bytes > 0 ? floor_.cluster_bytes : placement.total_memory()};
  } else if (floor_.bytes == 0 || floor_.cluster_bytes == placement.total_memory()) {
    // A plan that gathers can need more on each of many workers than on few.
    if (!chose_its_width() || demand.width == 1) return false;
    tries_fewer_workers_ = true;
    known_needs_.clear();
  }
  start_search_again(floor);
  return true;
}

bool Planner::may_fit_with_strangers(const Demand& demand) const {
  const WorkerPool& pool = context_.pool;
  const uint64_t known = pool.known_bytes(context_.now());
  return pool.gathering() ||
         (pool.memory_bytes() < known && least_need(*forecast(), demand).in_all / kMostSavedByWidth <= known);
}

Planner::Workers Planner::make_do(const Demand& best, Placement& placement, bool takes_any_width) const {
  if (!takes_any_width && placement.is_freeing_memory()) return {};
  const uint32_t fewest = takes_any_width ? 1 : std::max(1U, (record().workers + 1) / 2);
  for (uint32_t width = best.width; width >= fewest; --width) {
    // A hopeful guess costs only a compile, which then tells the need.
    const uint64_t known = needed_bytes(width);
    const Demand demand{width, known > 0 ? known : std::max(best.bytes, best.bytes * best.width / width / 2)};
    if (auto workers = placement.choose(demand, SlotClass::restart); !workers.empty()) return workers;
  }
  return {};
}

/// A plan is right on any workers, unless they have to share a machine's memory.
std::optional<Lineup> Planner::plan_at_hand(Placement& placement, size_t booked) const {
  const size_t had = record().workers, most = std::min<size_t>(had, context_.allowance_of(record().user, booked));
  std::optional<Lineup> own = comeback.lineup(placement, context_.allowance_of(record().user, booked));
  if (own && !has_room(*own, run_, placement)) own.reset();
  const double own_worth = own ? own->plan->width() / slowdown_by(own->strain, *own->plan) : 0;
  std::vector<PlanPtr> plans = context_.plans.plans_of(source);
  std::ranges::stable_sort(plans, std::greater{},
                           [](const PlanPtr& plan) { return std::pair(plan->width(), !plan->target.is_hasty); });
  for (const PlanPtr& plan : plans) {
    const Demand demand{plan->width(), plan->most_memory_bytes(), plan->target.machine_count() == 1};
    if (demand.width > most || size_t{2} * demand.width < had || !leaves_room_for_copies(demand.bytes)) continue;
    if (own && (plan == own->plan || demand.width <= own_worth)) continue;
    const Workers workers = placement.choose(demand, SlotClass::restart);
    if (workers.empty() || !keeps_teams_whole(*plan, workers)) continue;
    if (!context_.pool.can_post(plan->target, workers)) continue;
    const std::vector<Team> teams = teams_as_planned(*plan, workers);
    return Lineup{plan, teams, strain_of(*plan, teams)};
  }
  return own;
}

/// Another plan has all workers load their inputs again. Under strain it can put that off until it has lost as much
/// time, in the hope that the workers come back. But it has its unsaved work to redo first.
bool Planner::is_worth_keeping(const Lineup& lineup) const {
  const CompiledPlan& plan = *lineup.plan;
  const double narrowing = plan.width() / static_cast<double>(crew_of(lineup.teams).size());
  const double lost = (slowdown_by(lineup.strain, plan) - slowdown_by(narrowing, plan)) *
                      (record().to_redo + to_seconds(kShortestStint));
  return lost + kRestartSeconds < plan.placement.chosen.prediction.loading;
}

void Planner::foresee_restart(Placement& placement, const std::stop_token& stop) const {
  const Requester requester{record().user, stop, /*is_restart=*/true};
  if (kept_lineup(placement, wanted(), /*bears_strain=*/true)) return;
  const uint32_t width = widest(placement);
  const auto found = std::make_shared<ForecastPtr>(keeps_forecast_for(width) ? forecast() : nullptr);
  if (!*found) {
    context_.plans.forecast(source, target_to_forecast(*placement.target(), width), requester,
                            [found](const auto& result) {
                              if (const auto* made = std::get_if<ForecastPtr>(&result)) *found = *made;
                            });
  }
  if (!*found) return;  // A later call finds it.
  const Offer offer = best_offer(**found, placement, /*has_workers=*/true);
  const Workers workers = placement.choose(offer.demand, SlotClass::restart, offer.holders);
  if (!workers.empty())
    context_.plans.plan(source, target_on(workers, **found), requester, [](const auto& /*plan*/) {});
}

/// A run that has all the machines, or all the workers, can only get narrower when one fails. It then needn't wait for
/// its plan. If that is slow to tune, a hasty one comes first.
void Planner::compile_standby(const CompiledPlan& own, const Workers& crew, const Requester& requester) const {
  // Fewer are compiled in a moment, and more would push other plans out of the cache.
  constexpr size_t kFewestNodes = 10'000, kMostNodes = 1'000'000;
  const auto compile = [this, requester](const partition::Target& target, Done<PlanPtr> then) {
    if (!requester.stop.stop_requested())
      context_.plans.plan(source, context_.plans.plan_like(source, target), requester, std::move(then));
  };
  const auto compile_for = [&](const Workers& survivors) {
    partition::Target target = partition::first_workers(context_.pool.target_for(survivors), survivors.size());
    target.use_every_worker = chose_its_width();
    const auto tune = [compile, target, is_next = !last_plan.is_makeshift](const Result<PlanPtr>& /*hasty*/) {
      if (is_next) compile(target, [](const Result<PlanPtr>& /*plan*/) {});
    };
    target.is_hasty = last_plan.is_slow_to_tune;
    compile(target, tune);
  };
  const bool has_all_workers = crew.size() > 1 && crew.size() >= context_.pool.connected();
  const size_t machines = context_.pool.roster(context_.now())->by_machine.size();
  const bool has_all_machines = own.target.machine_count() >= std::max<size_t>(2, machines);
  if (!has_all_workers && !has_all_machines) return;
  // In the order that a restart would give them, which a lineup may have left.
  Workers survivors = Ground(context_.pool, std::make_shared<Roster>(context_.pool.ordered())).largest_first(0);
  std::erase_if(survivors, [&](const Worker* worker) { return !worker->assignments.contains(run_); });
  if (has_all_workers && own.names.nodes >= kFewestNodes && own.names.nodes <= kMostNodes)
    compile_for({survivors.begin(), survivors.end() - 1});
  if (!has_all_machines) return;
  // Whichever is lost, no other then gets a share that was cut for a quicker one.
  const auto pace = [this](const Worker* worker) { return context_.pool.quickness_of(*worker).first; };
  const Machine* quickest = std::ranges::max(crew | std::views::reverse, {}, pace)->machine;
  std::erase_if(survivors, [&](const Worker* worker) { return worker->machine == quickest; });
  if (!survivors.empty()) compile_for(survivors);  // A makeshift plan for several machines may be on one.
}

bool Planner::leaves_room_for_copies(uint64_t planned_bytes) const {
  return record().attempts == 0 || std::ranges::all_of(context_.pool.holders(run_), [&](const auto& entry) {
           const uint64_t held = bytes_of_copies(*entry.second, run_);
           return held == 0 || planned_bytes + held <= entry.second->hello.memory_bytes;
         });
}

double Planner::correction(const partition::Prediction& predicted, uint32_t workers, uint32_t machines) const {
  const Duration memory =
      record().seconds.execute < to_seconds(kRememberedInARun) ? kRememberedBetweenRuns : kRememberedInARun;
  return corrections.of(predicted, workers, machines, context_.now() - memory);
}

}  // namespace loomsplit::coordinator
