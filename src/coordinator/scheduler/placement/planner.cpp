#include "coordinator/scheduler/placement/planner.h"

#include <algorithm>

#include "coordinator/scheduler/checkpoints/copies.h"
#include "coordinator/scheduler/placement/balance.h"

namespace loomsplit::coordinator {
namespace {

/// A wider plan is taken to need at least a quarter of the memory that a narrower one needs in all.
constexpr uint64_t kMostSavedByWidth = 4;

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

/// Of a predicted run. The compiler guesses many trips where it can't tell, and most runs end far sooner.
double likely_share(const partition::Prediction& predicted) {
  constexpr double kLikelyIterations = 5000;
  return predicted.executing > 0 ? std::min(1.0, kLikelyIterations * predicted.iteration / predicted.executing) : 1;
}

}  // namespace

double crowding(const partition::Prediction& prediction, size_t sharers) {
  return 1 + (prediction.executing > 0 ? static_cast<double>(sharers) * prediction.busiest / prediction.executing : 0);
}

Planner::Planner(PlacementContext& context, RunId run, const Submission& submission, const GraphSurvey& graph)
    : source(Source::of(submission, graph)),
      holdings_key(Holdings::key_of(submission)),
      comeback(context, run),
      context_(context),
      run_(run),
      most_workers_(std::min(graph.most_workers, submission.options.workers.value_or(partition::kMaxWorkers))),
      has_own_width_(submission.options.workers.has_value()),
      team_(submission.options.team) {
  const auto earlier = context.experience.find({record().user, source.graph.chunks});
  if (earlier && context.now() - earlier->latest() < kRememberedBetweenRuns) corrections = *earlier;
}

partition::Target Planner::target_among(const partition::Target& workers, size_t width) const {
  partition::Target target = partition::first_workers(workers, width);
  target.use_every_worker = chose_its_width();
  if (!target.team) target.team = team_;
  return target;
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

std::optional<partition::Target> Planner::renew_forecast(const Placement& placement) {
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
  return target_to_forecast(*cluster, width, restarts_in_haste());
}

void Planner::set_forecast(ForecastPtr forecast, bool was_awaited) {
  outlook_.forecast = std::move(forecast);
  has_new_forecast_ = was_awaited;
}

partition::Target Planner::target_to_forecast(const partition::Target& cluster, uint32_t width, bool is_hasty) const {
  partition::Target target = target_among(cluster, width);
  if (is_hasty) {
    target = context_.plans.plan_like(source, target);
    target.is_hasty = !target.use_every_worker || !context_.plans.find_plan(source, target);
  }
  return context_.plans.forecast_like(source, target);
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

bool Planner::leaves_room_for_copies(uint64_t planned_bytes) const {
  return record().attempts == 0 || std::ranges::all_of(context_.pool.holders(run_), [&](const auto& entry) {
           const uint64_t held = bytes_of_copies(*entry.second, run_);
           return held == 0 || planned_bytes + held <= entry.second->hello.memory_bytes;
         });
}

bool Planner::gains_by(const Lineup& lineup, double to_beat, const Placement& placement) const {
  return iteration_on(context_.pool, lineup) < to_beat && will_have_room(lineup, run_, placement) &&
         leaves_room_for_copies(lineup.plan->most_memory_bytes());
}

double Planner::correction(const partition::Prediction& predicted, uint32_t workers, uint32_t machines) const {
  const Duration memory =
      record().seconds.execute < to_seconds(kRememberedInARun) ? kRememberedBetweenRuns : kRememberedInARun;
  return corrections.of(predicted, workers, machines, context_.now() - memory);
}

std::optional<double> Planner::timed_seconds(const partition::Prediction& predicted, uint32_t workers,
                                             uint32_t machines) const {
  const auto timings = context_.timings.find(source.graph.chunks);
  return timings ? timings->seconds(predicted, workers, machines, context_.now()) : std::nullopt;
}

double Planner::work_of(const partition::Prediction& predicted) const {
  const auto timings = context_.timings.find(source.graph.chunks);
  return timings ? timings->work() : predicted.work * likely_share(predicted);
}

CoreClaim Planner::claim_for(const partition::Prediction& predicted, uint32_t workers, uint32_t machines) const {
  const std::optional<double> timed = timed_seconds(predicted, workers, machines);
  const double guess = correction(predicted, workers, machines) * predicted.executing * likely_share(predicted);
  // Within a machine, workers poll while they wait. A run that has gone on for long will probably go on for as long.
  CoreClaim claim =
      coordinator::claim_for(std::max(timed.value_or(guess), record().seconds.execute), work_of(predicted),
                             machines == 1 ? 1 : busy_share(predicted), context_.now());
  constexpr Duration kLongestOnAGuess = std::chrono::seconds(8);
  if (!timed) claim.until = std::min(claim.until, claim.since + kLongestOnAGuess);
  claim.is_fleeting = is_always_short() && record().attempts == 0;
  return claim;
}

bool Planner::is_always_short() const {
  const auto timings = context_.timings.find(source.graph.chunks);
  return timings && timings->is_always_short();
}

bool Planner::is_short() const {
  return forecast() && coordinator::is_short(work_of(forecast()->candidates.front().prediction));
}

void Planner::note_timing(const partition::PlacementOption& placement, const Timings::Run& run) const {
  const auto earlier = context_.timings.find(source.graph.chunks);
  const auto timings = std::make_shared<Timings>(earlier ? *earlier : Timings());
  timings->note(placement, run, context_.now());
  context_.timings.erase(source.graph.chunks);
  context_.timings.insert(source.graph.chunks, timings, 1 + source.graph.chunks.size());
}

}  // namespace loomsplit::coordinator
