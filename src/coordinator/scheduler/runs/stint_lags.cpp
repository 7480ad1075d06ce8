// When a run goes to pieces that are cut to its machines' lags, and by which way. See journal/lagging-machines.md.
#include <algorithm>

#include "coordinator/scheduler/placement/swaps.h"
#include "coordinator/scheduler/runs/stint.h"

namespace loomsplit::coordinator {
namespace {

/// Some of what a second or two show is noise.
constexpr double kLeastGain = 0.2;
/// A lag says nothing of a later time.
constexpr double kMostSecondsForeseen = 300;
/// No guess at a run's length is worth giving up more work for.
constexpr double kMostSecondsRedone = 10, kSecondsOfYouth = 15;
/// The time that a state takes to travel is a hopeful guess.
constexpr double kDoubtOfTravel = 2;
constexpr double kMostOfTheTimeCompiling = 0.1;
constexpr uint32_t kMostDoublings = 10;
/// Swaps need no compile, and move less. Other cuts come first only if swaps leave much of what is to be gained.
constexpr double kEnoughOfTheGain = 0.75;

/// In seconds, between two counts of a loop that goes on.
double longest_gap(double iteration) { return 2 * (iteration + to_seconds(protocol::kHeartbeatPeriod)); }

/// Of the ranks.
double moved_share(const std::vector<Team>& before, const std::vector<Team>& after) {
  double moved = 0;
  for (size_t rank = 0; rank < before.size(); ++rank)
    moved += before[rank].front()->machine == after[rank].front()->machine ? 0 : 1;
  return moved / static_cast<double>(before.size());
}

/// With the same plan, only the ranks that move load anything. A few of them have the network to themselves.
void discount(double moved_share, partition::Prediction& predicted, Stint::Fares& fares) {
  const double travel = std::max(1 / kDoubtOfTravel, std::sqrt(moved_share));
  predicted.loading *= moved_share;
  fares.reading *= travel;
  if (fares.moving) *fares.moving *= travel;
}

}  // namespace

/// Returns whether other cuts are worth a thought.
bool Stint::watch_lags(const Reading& reading) {
  lags_.note(reading, context_.now());
  const Duration watched_from = lags_watched_until_;
  // The leader may be a window ahead, and count nothing while the others catch up.
  const auto is_behind = [&](uint64_t own) { return own > 0 && own < reading.iterations; };
  if (reading.iterations > std::exchange(main_iterations_, reading.iterations) ||
      std::ranges::any_of(reading.iterations_by_rank, is_behind))
    lags_watched_until_ = age();
  if (!lags_.knows_all()) return false;
  const double seconds = std::min(to_seconds(lags_watched_until_ - watched_from), longest_gap(lags_.iteration()));
  const double gain = 1 - lags_.time_at_best(crew_);
  lost_to_lags_ = std::max(0.0, lost_to_lags_ + (gain - kLeastGainByCuts) * seconds);
  return proposal_ || (gain >= kLeastGain && context_.now() >= next_proposal_);
}

/// At its present pace. It goes on for as long again, unless it is young, or its predicted trips are nearly done.
double Stint::likely_seconds_left() const {
  const double executed = record().seconds.execute;
  const double guess = std::min(std::max(executed, kLeastLikelySeconds - executed), kMostSecondsForeseen);
  const partition::Prediction& predicted = chosen().prediction;
  const double trips = predicted.executing / predicted.iteration - static_cast<double>(main_iterations_);
  return trips > -1 ? std::min(guess, trips * lags_.iteration()) : guess;
}

double Stint::mean_iteration() const {
  return to_seconds(age()) / static_cast<double>(std::max<uint64_t>(main_iterations_, 1));
}

/// Lags that come and go, or work that was taken for a lag, make a move vain. Each doubles what the next must promise.
uint32_t Stint::vain_recuts() const {
  const Planner::Recuts& recuts = planner_.recuts;
  if (recuts.attempt + 1 != attempt_.id().number || recuts.attempt == 0) return recuts.vain;
  return mean_iteration() > (1 - kLeastGainByCuts) * recuts.iteration ? std::min(recuts.vain + 1, kMostDoublings) : 0;
}

/// `time` is that of an iteration there, as a share of one here.
std::optional<Stint::Way> Stint::way_to(double time, const partition::Prediction& predicted, const Fares& fares) const {
  if (!(time <= 1 - kLeastGain)) return std::nullopt;
  const double gained = (1 - time) * likely_seconds_left(), doubt = 1 << vain_recuts();
  const double starting = kRestartSeconds + predicted.set_up + predicted.loading;
  // Its iterations get quicker, and whatever came before them doesn't.
  const double iterating = lags_.iteration() / mean_iteration();
  const double redoing =
      starting + fares.unsaved * std::min(1.0, std::max(time * iterating, 1 - (1 - time) * iterating));
  const bool is_young = record().seconds.execute < kSecondsOfYouth;
  // An older run first waits until it has lost as much, so that short spells cost it at most twice what they must.
  const auto price = [&](double seconds, double travel) {
    const bool has_waited = is_young || lost_to_lags_ >= doubt * (seconds + travel);
    return has_waited ? doubt * (seconds + kDoubtOfTravel * travel) : HUGE_VAL;
  };
  const double at_once = fares.unsaved > kMostSecondsRedone ? HUGE_VAL : price(redoing, fares.reading);
  // A pause for a checkpoint has no bound, and a young run would never make up for a long one.
  const double at_checkpoint = fares.moving && !is_young ? price(starting, *fares.moving) : HUGE_VAL;
  if (gained < std::min(at_once, at_checkpoint)) return std::nullopt;
  return at_once < at_checkpoint ? Way::at_once : Way::at_checkpoint;
}

/// Lags change with each pulse, so the plan is weighed for the workers that it was asked for.
void Stint::propose(const Compile& compile) {
  std::vector<protocol::WorkerId> workers;
  for (const Worker* worker : compile.workers) workers.push_back(worker->hello.id);
  next_proposal_ = Instant::max();
  const auto keep = [this, workers, asked = context_.now()](const Result<PlanPtr>& result) {
    const Duration took = context_.now() - asked;
    next_proposal_ = context_.now() +
                     std::max({kShortestStint, age() / 4, from_seconds(to_seconds(took) / kMostOfTheTimeCompiling)});
    if (const auto* plan = std::get_if<PlanPtr>(&result)) proposal_ = {*plan, workers};
  };
  context_.plans.plan(planner_.source, compile.target, requester_, keep);
}

std::optional<Lineup> Stint::take_proposal(const Placement& placement) {
  const Proposal proposal = std::exchange(proposal_, std::nullopt).value();
  std::vector<Worker*> workers;
  for (const protocol::WorkerId& id : proposal.workers) {
    if (!placement.offers(workers.emplace_back(context_.pool.find(id)))) return std::nullopt;
  }
  if (context_.pool.target_for(workers).machines != proposal.plan->target.machines) return std::nullopt;
  // One machine that has turned slow meanwhile would otherwise spoil it all.
  const Lineup lineup{proposal.plan, teams_as_planned(*proposal.plan, workers)};
  return with_swaps(context_.pool, lineup, record().id, placement).value_or(lineup);
}

std::optional<Lineup> Stint::lineup_for_lags(const Placement& placement, const Fares& fares) {
  if (proposal_) return take_proposal(placement);
  // Its pieces may suit lags that are over, or that another scheduler had measured.
  const auto is_even = [&] { return have_like_paces(attempt_.plan().target, context_.pool.target_for(crew_)); };
  if (context_.now() < next_proposal_ || (!placement.has_lags() && is_even())) return std::nullopt;
  if (!planner_.forecast()) renew_outlook(placement);
  Want want = want_to_move();
  want.heeds_lags = true;
  want.forecast = outlook_.forecast ? outlook_.forecast : planner_.forecast();
  Choice choice = choose(want, planner_, placement);
  if (auto* lineup = std::get_if<Lineup>(&choice)) return std::move(*lineup);
  const auto* compile = std::get_if<Compile>(&choice);
  if (compile == nullptr || compile->expected == nullptr) return std::nullopt;
  Fares later = fares;
  later.unsaved += attempt_.plan().seconds_to_compile;
  if (way_to(lags_.time_at_best(compile->workers), *compile->expected, later)) propose(*compile);
  return std::nullopt;
}

std::optional<Stint::Recut> Stint::better_cuts(const Placement& placement, const Fares& fares) {
  // Once its main loop is over, nothing is left that other pieces are known to speed up.
  const bool iterates = to_seconds(age() - lags_watched_until_) <= longest_gap(lags_.iteration());
  if (!lags_.knows_all() || !iterates || planner_.last_plan.is_makeshift) return std::nullopt;
  const auto is_hindered = [&](const Worker* worker) {
    return worker->slowdown > 1 || worker->assignments.size() > worker->assignments.count(record().id);
  };
  const auto weigh = [&](const std::optional<Lineup>& lineup) -> std::optional<Recut> {
    if (!lineup || lineup->plan->placement.chosen.prediction.work_by_rank.empty()) return std::nullopt;
    const std::vector<Worker*> crew = crew_of(lineup->teams);
    if (std::ranges::any_of(crew, is_hindered) || crew.size() > want_to_move().most_workers ||
        !planner_.gains_by(*lineup, HUGE_VAL, placement))
      return std::nullopt;
    partition::Prediction predicted = lineup->plan->placement.chosen.prediction;
    Fares due = fares;
    if (lineup->plan == attempt_.shared_plan()) discount(moved_share(teams_, lineup->teams), predicted, due);
    const std::optional<Way> way = way_to(lags_.time_with(*lineup), predicted, due);
    return way ? std::optional(Recut{{*lineup, ""}, *way}) : std::nullopt;
  };

  std::optional<Recut> recut =
      weigh(with_swaps(context_.pool, {attempt_.shared_plan(), teams_}, record().id, placement));
  const double most_gain = 1 - lags_.time_at_best(placement.quickest(crew_.size()));
  if (!recut || 1 - lags_.time_with(recut->to.lineup) < kEnoughOfTheGain * most_gain) {
    const bool is_proposed = proposal_.has_value();
    std::optional<Recut> other = weigh(lineup_for_lags(placement, fares));
    if (is_proposed && !other)
      context_.host.note(fmt::format("run {} declines new cuts, which wouldn't fit or repay the change", record().id));
    if (other || proposal_ || next_proposal_ == Instant::max()) recut = std::move(other);
  }
  if (!recut) return std::nullopt;
  planner_.recuts = {.attempt = attempt_.id().number, .iteration = lags_.iteration(), .vain = vain_recuts()};
  lost_to_lags_ = 0;
  const std::vector<Worker*> crew = crew_of(recut->to.lineup.teams);
  context_.host.note(fmt::format("run {} goes to {}", record().id, describe_lags(crew, placement)));
  recut->to.reason = fmt::format("{}, and it should be {:.1f} times quicker on {} workers with pieces to suit them",
                                 kForLags, 1 / lags_.time_with(recut->to.lineup), crew.size());
  return recut;
}

}  // namespace loomsplit::coordinator
