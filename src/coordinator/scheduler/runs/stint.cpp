#include "coordinator/scheduler/runs/stint.h"

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

constexpr double kRecentSeconds = 3600;
/// Predictions aren't good enough to move for less.
constexpr double kLeastGain = 0.2;
/// What a grey machine costs has been measured.
constexpr double kLeastGainFromLeaving = 0.05;
constexpr uint32_t kLapsToBeSure = 2;
/// A return may also use up a spare machine, so it must repay its cost so many times.
constexpr double kClearlyRepaid = 2;
constexpr Duration kAgeWorthRedoing = std::chrono::minutes(1);

double seconds_to_move(const partition::Prediction& to, Duration cost) {
  return kRestartSeconds + to.set_up + to.loading + to_seconds(cost);
}

}  // namespace

/// How many times slower other runs, slow machines and its strain should make it.
double Stint::hindrance() const {
  size_t assignments = 1;
  double slowdown = 1, left = 1;
  for (const Worker* worker : crew_) {
    double others = 0;
    for (const auto& [run, assignment] : worker->assignments) others += run == record().id ? 0 : assignment.computing;
    left = std::min(left, 1 - others);
    assignments = std::max(assignments, worker->assignments.size());
    slowdown = std::max(slowdown, worker->slowdown);
  }
  // Most assignments are those of short runs, or of runs that wait for the network, which take little of the worker.
  return slowed_by_strain_ * slowdown / std::max(1 / crowding(chosen().prediction, assignments - 1), left);
}

/// A team that has shrunk computes for longer, which is no fault of its machine.
void Stint::discount_strain(Lap& lap) {
  for (size_t rank = 0; rank < teams_.size(); ++rank)
    lap.computing[rank] *= static_cast<double>(teams_[rank].size()) / attempt_.plan().ranks[rank].team;
  best_strained_iteration_ = std::min(best_strained_iteration_, lap.iteration / hindrance() * slowed_by_strain_);
  if (unstrained_iteration_) slowed_by_strain_ = std::max(1.0, best_strained_iteration_ / *unstrained_iteration_);
}

bool Stint::is_on_grey_machine() const {
  return std::ranges::any_of(crew_, [](const Worker* worker) { return worker->slowdown > 1; });
}

/// See `Corrections::learn`.
double Stint::learn(const Lap& lap) {
  planner_.width_when_slowed = is_on_grey_machine() ? crew_.size() : 0;
  // A slow machine computes nearly all the time, which would make any placement with larger shares look as slow.
  Lap of_others = is_on_grey_machine() ? lap : lags_.without_lags(lap);
  const double lagging = lap.iteration / of_others.iteration;
  least_lagging_ = std::min(least_lagging_, lagging);
  for (size_t rank = 0; rank < heads_.size(); ++rank) {
    if (heads_[rank]->slowdown > 1) of_others.computing[rank] = 0;
  }
  const double slowed = planner_.corrections.learn(attempt_.id(), chosen(), of_others, hindrance(), context_.now());
  const std::pair key(record().user, planner_.source.graph.chunks);
  context_.experience.erase(key);
  context_.experience.insert(key, std::make_shared<Corrections>(planner_.corrections), 1 + key.second.size());
  return slowed * lagging / least_lagging_;
}

bool Stint::measure() {
  Reading reading = attempt_.reading();
  const bool lags = watch_lags(reading);
  is_due_ = take_lap(std::move(reading));
  return is_due_ || lags;
}

bool Stint::take_lap(Reading reading) {
  if (reading.all_iterations > iterations_) {
    iteration_ = (age() - counted_) / static_cast<int64_t>(reading.all_iterations - iterations_);
    iterations_ = reading.all_iterations;
    counted_ = age();
  }
  std::optional<Lap> lap = timer_.add(std::move(reading));
  if (lap && is_strained()) discount_strain(*lap);
  // Laps are of the main loop, which may come late in the run.
  const bool is_established = lap || (age() >= kShortestStint && has_iterated());
  if ((is_established || planner_.last_plan.is_slow_to_tune) && !std::exchange(has_standby_, true))
    planner_.compile_standby(attempt_.plan(), crew_, requester_);
  if (!is_on_grey_machine()) sound_until_ = age();
  // It leaves as soon as a plan without that machine is ready.
  const bool is_leaving = is_on_grey_machine() && age() - sound_until_ < kShortestStint;
  if (is_leaving) planner_.width_when_slowed = crew_.size();
  const bool has_new_plan = std::exchange(has_new_plan_, false);
  if (!lap) return (is_leaving || has_new_plan || planner_.last_plan.is_makeshift) && has_iterated();
  if (attempt_.plan().target.is_hasty) return true;  // Its pace would be taken for the tuned plan's.
  const double slowed = learn(*lap);
  for (const auto& [machine, suspicion] : stragglers_.judge(*lap, slowed, context_.now())) {
    context_.host.note(fmt::format("machine {} makes run {} {:.1f} times slower, since {}", machine, record().id,
                                   suspicion.slowdown, StragglerWatch::describe(suspicion.sign)));
    context_.pool.weigh_evidence(context_.now());
    learn(*lap);
  }
  return true;
}

Want Stint::want_to_move() const {
  return {.most_workers = context_.allowance_of(record().user, crew_.size()), .has_workers = true};
}

void Stint::renew_outlook(const Placement& placement) {
  const uint32_t widest = planner_.widest(placement);
  if (widest == 0) return;
  if (const auto& cluster = placement.target(); outlook_.cluster != cluster || outlook_.width != widest) {
    // The last one serves meanwhile, since timing a suspect's link changes the cluster's figures in each lap.
    outlook_ = {cluster, widest, outlook_.width == widest ? outlook_.forecast : nullptr};
    partition::Target target = planner_.target_among(*cluster, widest);
    // Its compile may outlast a drift.
    if (planner_.last_plan.is_makeshift) target = context_.plans.forecast_like(planner_.source, target);
    context_.plans.forecast(planner_.source, target, requester_, [=, this, stop = requester_.stop](const auto& result) {
      const auto* forecast = std::get_if<ForecastPtr>(&result);
      if (forecast && !stop.stop_requested() && outlook_.cluster == cluster && outlook_.width == widest)
        outlook_.forecast = *forecast;
    });
  }
}

/// It goes by the workers that were chosen, since the quickest and least busy may lack the room.
std::optional<Stint::Offer> Stint::offer_of(const Choice& choice, const Placement& placement) const {
  const auto* lineup = std::get_if<Lineup>(&choice);
  const auto* compile = std::get_if<Compile>(&choice);
  if (lineup == nullptr && (compile == nullptr || compile->expected == nullptr)) return std::nullopt;
  Offer offer{lineup ? lineup->plan->placement.chosen.prediction : *compile->expected, width_of(choice),
              (lineup ? lineup->plan->target : compile->target).machine_count()};
  const bool is_slowed = is_on_grey_machine();
  for (const Worker* worker : lineup ? crew_of(lineup->teams) : compile->workers) {
    // Only a run that has to leave takes a worker back from those that have borrowed it.
    offer.sharers = std::max(offer.sharers, is_slowed ? placement.staying_beside(record().id, *worker)
                                                      : worker->load() - worker->assignments.count(record().id));
    offer.slowdown = std::max(offer.slowdown, worker->slowdown);
  }
  if (placement.has_lags() && offer.machines > 1) {
    const auto lag = [](const Worker* worker) { return worker->machine->lag.times(); };
    const double there = lineup ? iteration_on(context_.pool, *lineup)
                                : iteration_with(offer.predicted, lag(std::ranges::max(compile->workers, {}, lag)));
    const double here = iteration_on(context_.pool, {attempt_.shared_plan(), teams_});
    offer.lagging = std::max(1.0, there / offer.predicted.iteration * chosen().prediction.iteration / here);
  }
  // It may have got the width that it chose after it had begun to look for fewer workers.
  const bool has_chosen = planner_.chose_its_width() || attempt_.plan().target.use_every_worker;
  const bool keeps_its_width = has_chosen && !planner_.last_plan.is_makeshift && !is_slowed;
  return keeps_its_width && offer.width < crew_.size() ? std::nullopt : std::optional(offer);
}

/// Plans for targets that differ may be the same.
bool Stint::has_already(const Lineup& lineup) const {
  const CompiledPlan& own = attempt_.plan();
  const std::vector<Worker*> crew = crew_of(lineup.teams);
  return lineup.plan->target.is_hasty == own.target.is_hasty && lineup.strain >= strain_ &&
         std::ranges::equal(lineup.plan->ranks, own.ranks, {}, &RankPlan::key, &RankPlan::key) &&
         crew.size() == crew_.size() &&
         std::ranges::all_of(crew, [&](const Worker* worker) { return worker->assignments.contains(record().id); });
}

/// For a run that has a makeshift plan and no checkpoints. Its length may be only a guess, so a young one goes by pace.
/// Tuning was found to pay, which predictions from two different measurements of the links can hide.
bool Stint::should_begin_again(const partition::Prediction& better) const {
  const partition::Prediction& own = chosen().prediction;
  if (!attempt_.plan().target.is_hasty && !(better.iteration < (1 - kLeastGain) * own.iteration * slowed_by_strain_))
    return false;
  const std::optional<Duration> age = attempt_.age();
  return age && (*age <= kAgeWorthRedoing || better.executing < own.executing * slowed_by_strain_ - to_seconds(*age));
}

/// Once it has lost as much time as the move takes. With little to gain, it is from now on a run like any other.
bool Stint::should_leave_makeshift(const partition::Prediction& better, Duration cost) {
  if (attempt_.plan().target.is_hasty) return true;
  const double gain = 1 - better.iteration / (chosen().prediction.iteration * slowed_by_strain_);
  if (gain >= kLeastGain) return gain * to_seconds(age()) >= seconds_to_move(better, cost);
  // Ranks that should share a machine are parted. No prediction says what that costs, so it moves once that is cheap.
  if (is_strained() && crew_.size() == attempt_.plan().width())
    return kLeastGainFromLeaving * to_seconds(age()) >= seconds_to_move(better, cost);
  planner_.last_plan.is_makeshift = false;
  return false;
}

std::optional<Lineup> Stint::way_back(const Placement& placement, Duration cost) const {
  const CompiledPlan* full = planner_.comeback.missed_plan();
  if (full == nullptr) return std::nullopt;
  const partition::PlacementOption& wanted = full->placement.chosen;
  double slowed = slowdown_by(full->width() / static_cast<double>(crew_.size()), *full);
  const auto own = planner_.corrections.iteration_of(chosen()), earlier = planner_.corrections.iteration_of(wanted);
  if (own && earlier) slowed = std::max(slowed, slowed_by_strain_ * *own / *earlier);
  const double gain = 1 - 1 / slowed;

  // It lasts as long again, or until the next loss. With the same plan, only the newcomers load.
  const double lasting = std::min(record().seconds.execute,
                                  to_seconds(context_.time_between_faults(wanted.machines).value_or(Duration::max())));
  partition::Prediction time = wanted.prediction;
  if (full == &attempt_.plan()) time.loading /= wanted.machines;
  if (gain * lasting < kClearlyRepaid * seconds_to_move(time, cost)) return std::nullopt;
  Want want = want_to_move();
  want.keeping = Keeping::full_plan;
  const Choice choice = choose(want, planner_, placement);
  const auto* lineup = std::get_if<Lineup>(&choice);
  if (lineup == nullptr || has_already(*lineup)) return std::nullopt;
  // The workers that are there again may be slow ones.
  const double here = slowed_by_strain_ * iteration_on(context_.pool, {attempt_.shared_plan(), teams_});
  if (placement.has_lags() && iteration_on(context_.pool, *lineup) > here) return std::nullopt;
  const Roster sound(context_.pool.sound(context_.now(), record().id));
  const bool is_sound = std::ranges::all_of(crew_of(lineup->teams), std::bind_front(&Roster::contains, &sound));
  return is_sound ? std::optional(*lineup) : std::nullopt;
}

/// Of its iteration with the offer to that now.
double Stint::time_ratio(const Offer& offer) const {
  const double correction = planner_.correction(chosen().prediction, chosen().workers, chosen().machines);
  const double iteration = planner_.correction(offer.predicted, offer.width, offer.machines) * offer.slowdown *
                           offer.predicted.iteration * crowding(offer.predicted, offer.sharers);
  const double predicted = iteration / (correction * chosen().prediction.iteration * hindrance());
  const double alike = crowding(chosen().prediction, offer.sharers) * offer.slowdown / hindrance();
  // The placement without a slow machine is worth a try if it would gain with even shares, whatever is predicted.
  if (offer.width < planner_.width_when_slowed) {
    return std::min(predicted, alike * planner_.width_when_slowed / offer.width);
  }
  if (offer.width != crew_.size()) return predicted;
  // At one width it has the same work. It saves its waits only if it is to leave the network behind.
  const bool leaves_network = offer.machines == 1 && chosen().machines > 1;
  return leaves_network ? std::max(predicted, alike * planner_.corrections.busy()) : alike;
}

/// Each recent move of its own accord doubles the time until the next, unless slow machines are known to come and go.
bool Stint::has_settled() const {
  if (is_on_grey_machine() && context_.pool.evidence().spells_last(context_.pool.machines().size(), context_.now()))
    return age() >= kShortestStint;
  const auto recent = std::ranges::count_if(record().moves, [&](const Move& move) {
    return !move.set_aside && !move.reason.starts_with(kForLags) && !planner_.forced_moves.contains(move.attempt) &&
           context_.host.date() - move.date < kRecentSeconds;
  });
  return age() >= kShortestStint * (1 << recent);
}

std::optional<Stint::Destination> Stint::better_place(const Placement& placement, std::optional<Duration> cost) {
  const uint32_t promising_laps = std::exchange(promising_laps_, 0);
  const bool is_makeshift = planner_.last_plan.is_makeshift;
  if (!cost && !is_makeshift) return std::nullopt;
  renew_outlook(placement);
  Want want = want_to_move();
  want.forecast = outlook_.forecast;
  want.heeds_lags = is_strained();  // It measures none, so they stay as they are while a plan is compiled.
  if (is_makeshift || is_strained()) want.keeping = Keeping::full_plan;
  if (is_on_grey_machine() && !attempt_.plan().target.is_hasty) want.keeping = Keeping::last_plan;
  Choice choice = choose(want, planner_, placement);
  const std::optional<Offer> offer = offer_of(choice, placement);
  std::string reason = offer ? reason_to_move(*offer, cost, promising_laps) : "";
  if (reason.empty()) return std::nullopt;
  if (const auto* compile = std::get_if<Compile>(&choice)) {
    planner_.try_out(*compile, requester_, [this] { has_new_plan_ = true; });
    return std::nullopt;
  }
  auto& lineup = std::get<Lineup>(choice);
  if (has_already(lineup)) return std::nullopt;
  if (outlook_.forecast) planner_.set_outlook(outlook_);
  return Destination{std::move(lineup), std::move(reason)};
}

/// Empty if there is none.
std::string Stint::reason_to_move(const Offer& offer, std::optional<Duration> cost, uint32_t promising_laps) {
  const partition::Prediction& predicted = offer.predicted;
  if (planner_.last_plan.is_makeshift) {
    const bool moves = cost ? should_leave_makeshift(predicted, *cost) : should_begin_again(predicted);
    return moves ? "it restarted with a makeshift plan, and a better one is ready" : "";
  }

  const double gain = 1 - time_ratio(offer) * offer.lagging;
  // Nobody knows how long it will go on. The best guess is as long again.
  const double seconds = seconds_to_move(predicted, cost.value());
  const double least_gain = planner_.width_when_slowed > 0 && offer.slowdown == 1 ? kLeastGainFromLeaving : kLeastGain;
  if (!(gain >= least_gain) || gain * record().seconds.execute < seconds) return "";
  promising_laps_ = promising_laps + 1;
  const Worker& slowest = **std::ranges::max_element(crew_, {}, &Worker::slowdown);
  if ((slowest.slowdown == 1 && promising_laps_ < kLapsToBeSure) || !has_settled()) return "";
  return slowest.slowdown > 1
             ? fmt::format("machine {} made it {:.1f} times slower", slowest.hello.machine, slowest.slowdown)
             : fmt::format("it should be {:.1f} times quicker on {} workers", 1 / (1 - gain), offer.width);
}

}  // namespace loomsplit::coordinator
