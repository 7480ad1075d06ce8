// How a run leaves workers that are drained or stopping. If it can't take its work elsewhere, it stays on drained
// ones until it has finished, and waits for others in the place of stopping ones.
#include <algorithm>

#include "coordinator/scheduler/runs/run.h"

namespace loomsplit::coordinator {
namespace {

/// After a move that was called off, or a plan that didn't fit.
constexpr Duration kLookAgainAfter = std::chrono::seconds(10);
/// A compile that has ended is heeded at once.
constexpr Duration kLookWhileCompiling = kCompileAwaitedByLeaver / 3;

}  // namespace

void Run::leave(const protocol::WorkerId& worker, const std::string& cause) {
  const bool has_just_begun = attempt().age().value_or(kShortestStint) < kShortestStint;
  if (has_just_begun && attempt().reading().all_iterations == 0) return set_back({worker, cause, /*strikes=*/0});
  planner_->forced_moves.insert(record().attempts);
  move(phase::Stop::Purpose::move, fmt::format("worker {} {}", worker, cause));
}

void Run::heed_notice() {
  const auto stopping = std::ranges::find_if(crew(), [](const Worker* one) { return one->stopping_since.has_value(); });
  if (stopping == crew().end()) return;
  if (in<phase::Compiling>()) return wait_again();
  if (!heeds_notice() || may_hear_of_old_checkpoint()) return;
  in<phase::Working>()->has_notice = true;
  if (in<phase::Executing>()) leave((*stopping)->hello.id, "was stopped");
}

Placement Run::sound_workers() const {
  Placement sound(context_.pool, context_.pool.sound(context_.now(), id_), context_.policy);
  heed_other_moves(sound);
  return sound;
}

/// It takes only memory that is free, since other runs may keep theirs for longer than this one needs to finish.
Want Run::want_elsewhere(const Placement& sound, bool is_hurried) const {
  Want want{.most_workers = context_.allowance_of(record().user, crew().size()),
            .has_workers = true,
            .keeping = Keeping::strained,
            .forecast = planner_->forecast_on(sound, /*is_hasty=*/false),
            .is_hurried = is_hurried};
  if (want.forecast || is_hurried) want.settling = Settling::anything;
  return want;
}

bool Run::has_lineup_elsewhere() const {
  const Placement sound = sound_workers();
  return std::holds_alternative<Lineup>(choose(want_elsewhere(sound, /*is_hurried=*/true), *planner_, sound));
}

/// Nothing while it is being compiled, or if there is none. The run computes on meanwhile.
std::optional<Lineup> Run::prepare_to_leave() {
  phase::Working& working = *in<phase::Working>();
  const Instant now = context_.now(), since = working.awaits_plan_since.value_or(now);
  const Placement sound = sound_workers();
  Choice choice = choose(want_elsewhere(sound, now - since >= kCompileAwaitedByLeaver), *planner_, sound);
  const auto* compile = std::get_if<Compile>(&choice);
  if (compile == nullptr && !lacks(choice, Shortfall::Of::forecast)) {
    working.awaits_plan_since.reset();
    working.stays_until = now + kLookAgainAfter;
    auto* lineup = std::get_if<Lineup>(&choice);
    return lineup ? std::optional(std::move(*lineup)) : std::nullopt;
  }
  working.awaits_plan_since = since;
  working.next_look = now + kLookWhileCompiling;
  // The compile outlasts this attempt if the next has to be a makeshift.
  const Requester requester{record().user, foreseen_.token()};
  const auto look_again = in_this_phase([this] {
    in<phase::Working>()->next_look = {};
    leave_drained();
  });
  compile ? planner_->try_out(*compile, requester, look_again)
          : planner_->request_forecast(sound, /*is_hasty=*/false, requester, look_again);
  return std::nullopt;
}

void Run::leave_drained() {
  const bool has_drains = !context_.registry.cluster().drained.empty();
  const auto drained = has_drains ? std::ranges::find_if(crew(), &Worker::drained) : crew().end();
  if (auto* working = in<phase::Working>(); working && drained != crew().end()) {
    working->drained_since = working->drained_since.value_or(context_.now());
  } else if (working && std::exchange(working->drained_since, std::nullopt)) {
    // The drain was undone, and the reserved lineup may be worse than the one that it has.
    working->awaits_plan_since.reset();
    const auto* stopping = in<phase::Stopping>();
    if (stopping == nullptr || stopping->stop.purpose != phase::Stop::Purpose::move || stopping->has_notice) return;
    working->stays_until = {};
    return call_off_stop();
  }
  if (drained == crew().end() || context_.pool.sound(context_.now(), id_).empty()) return;
  if (in<phase::Compiling>() && (record().attempts == 0 || has_lineup_elsewhere())) {
    falls_back_ = false;
    return wait_again();
  }
  if (!is_working() || may_hear_of_old_checkpoint()) return;
  const bool is_stuck = is_stuck_in_map(in<phase::Working>()->drained_since.value());
  if (!is_stuck && !(in<phase::Executing>() && can_checkpoint())) return;
  if (context_.now() < std::max(in<phase::Working>()->stays_until, in<phase::Working>()->next_look)) return;
  const std::optional<Lineup> lineup = prepare_to_leave();
  if (!lineup) return;
  planner_->comeback.reserve(*lineup);
  if (is_stuck) return cut_map_short(/*set_aside=*/false, fmt::format("worker {} was drained", (*drained)->hello.id));
  leave((*drained)->hello.id, "was drained");
}

bool Run::may_fall_back_on(const Worker& worker) const {
  return is_coming_back() && worker.drained && worker.last_undrained >= lost_workers_at_ &&
         context_.now() < worker.last_undrained + kLongestTurn;
}

void Run::fall_back_on_drained() {
  if (!restarting() || falls_back_ || context_.registry.cluster().drained.empty()) return;
  if (std::ranges::any_of(context_.pool.by_id(), [&](const Worker* worker) { return may_fall_back_on(*worker); }))
    context_.admission_due = falls_back_ = true;
}

std::vector<Worker*> Run::workers_to_start_on() const {
  std::vector<Worker*> workers = context_.pool.usable(context_.now(), id_);
  if (!falls_back_) return workers;
  std::ranges::copy_if(context_.pool.by_id(), std::back_inserter(workers), [&](const Worker* worker) {
    return may_fall_back_on(*worker) && context_.pool.is_fit(*worker, context_.now());
  });
  std::ranges::sort(workers, in_rank_order);
  return workers;
}

/// Other machines may have been drained or filled since it was told to stop, and it can't go back to a drained one.
bool Run::has_nowhere_to_go() const {
  if (in<phase::Working>()->has_notice) return false;
  if (std::ranges::any_of(crew(), &Worker::drained)) return !has_lineup_elsewhere();
  if (in<phase::Stopping>()->stop.purpose != phase::Stop::Purpose::move) return false;
  const Want want{.most_workers = context_.allowance_of(record().user, crew().size()), .keeping = Keeping::reserved};
  const Placement usable(context_.pool, workers_to_start_on(), context_.policy);
  return !std::holds_alternative<Lineup>(choose(want, *planner_, usable));
}

}  // namespace loomsplit::coordinator
