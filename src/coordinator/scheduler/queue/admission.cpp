#include "coordinator/scheduler/queue/admission.h"

#include <algorithm>

#include "coordinator/scheduler/queue/silent_heads.h"

namespace loomsplit::coordinator {
namespace {

/// A user's small run passes their first, once that has waited so long.
constexpr Duration kSmallRunsPassAfter = std::chrono::seconds(1);
/// From then on, no run that has waited less is more urgent for being wider.
constexpr Duration kLongOverdue = 2 * kOverdue;
/// Time enough for a run that has moved to have its new workers.
constexpr Duration kBetweenMoves = std::chrono::seconds(1);
constexpr Duration kReviewEvery = std::chrono::milliseconds(250);
/// Bounds a compile that began before its submission, since there is no run to cancel.
constexpr Duration kForeseenFor = std::chrono::minutes(1);

}  // namespace

void Admission::pass(std::vector<Run*> restarts) {
  std::erase_if(claims_, [&](const Claim& claim) { return !is_queued(claim.run); });
  std::erase_if(heads_, [&](const auto& entry) { return !is_queued(entry.second.run); });
  restarts_claims_.clear();
  if (restarts.empty() && context_.queue.size() == 0) return;
  favour_overdue();
  Pass pass{survey()};
  for (const Claim& claim : std::exchange(claims_, {})) {
    if (context_.registry.at(claim.run).state == RunState::running) pass.set_aside.push_back(claim);
  }
  std::ranges::stable_partition(restarts, [&](const Run* run) { return run->record().id == favoured_; });
  restart(pass, restarts);
  take_turns(pass);
  if (!pass.has_reserved) reserved_ = {};
  for (const auto& [user, head] : heads_) let_pass(pass, user, head);
}

Placement Admission::survey() {
  const RosterPtr roster = context_.pool.roster(context_.now());
  if (!ground_ || ground_->roster != roster) ground_ = std::make_shared<Ground>(context_.pool, roster);
  Placement placement(ground_, context_.policy);
  if (context_.policy.runs_per_worker == 0) placement.heed(Claims(context_));
  return placement;
}

bool Admission::is_queued(RunId id) const {
  const RunRecord* record = context_.registry.find(id);
  return record != nullptr && context_.queue.contains(*record);
}

/// Usage alone could pass a run over for ever. It still decides most turns, and at least every other one.
void Admission::favour_overdue() {
  const Instant now = context_.now();
  if (claims_.empty() || std::ranges::count(claims_, favoured_, &Claim::run) > 0) return;
  const auto urgency = [&](const Claim& claim) {
    const Duration wait = now - claim.since;
    const bool is_long_overdue = wait >= kLongOverdue;
    // The wider a run is, the less likely it is to find room by chance.
    const double weight = (is_long_overdue ? 1 : claim.demand.width) * *context_.limits_of(claim.user).share;
    return std::pair(is_long_overdue, wait < kOverdue ? 0 : weight * to_seconds(wait));
  };
  const Claim& longest = *std::ranges::max_element(claims_, {}, urgency);
  const auto [is_long_overdue, weighted_wait] = urgency(longest);
  const bool is_due = now - promoted_ >= kShortestStint || (is_long_overdue && usage_has_had_a_turn_);
  if (weighted_wait == 0 || !is_due) return;
  favoured_ = longest.run;
  promoted_ = now;
  usage_has_had_a_turn_ = false;
}

Try Admission::try_run(Pass& pass, RunId id, Standing standing) {
  Run& run = run_(id);
  Try result = run.try_to_start(pass.placement, {pass.owed[run.record().user], pass.set_aside, standing});
  if (result.lack != Lack::nothing) return result;
  std::erase_if(pass.set_aside, [&](const Claim& claim) { return claim.run == id; });
  usage_has_had_a_turn_ |= id != favoured_;
  if (id == favoured_ && !is_queued(id)) favoured_ = 0;
  return result;
}

void Admission::restart(Pass& pass, const std::vector<Run*>& restarts) {
  for (const Run* run : restarts) pass.owed[run->record().user] += run->workers_owed();
  std::vector<const Run*> unready;
  for (const Run* run : restarts) {
    uint32_t& owed = pass.owed[run->record().user];
    owed -= run->workers_owed();
    const Try result = try_run(pass, run->record().id);
    owed += std::max(run->workers_owed(), result.claim.demand.width);
    if (result.lack == Lack::room) {
      pass.placement.reserve(restarts_claims_.emplace_back(result.claim).demand);
    } else {
      unready.push_back(run);
    }
  }
  for (const Run* run : unready) run->hold_room(pass.placement);
}

Admission::Turn Admission::turn_of(const std::string& user) const {
  const RunId head = context_.queue.head(user).value();
  return {head == favoured_ ? -1 : context_.slots.usage(user) / *context_.limits_of(user).share, head, user};
}

void Admission::take_turns(Pass& pass) {
  std::set<Turn> turns;
  for (const std::string& user : context_.queue.waiting_users()) turns.insert(turn_of(user));
  const Head reserved = reserved_;
  const auto found = std::ranges::find(turns, reserved.run, &Turn::head);
  const Turn holders = found != turns.end() ? *found : Turn{};
  while (!turns.empty()) {
    Turn turn = *turns.begin();
    // A stream of narrower runs would otherwise take each worker that comes free.
    if (turns.contains(holders) && turn.head != favoured_ && heads_[turn.user].width < reserved.width) turn = holders;
    turns.erase(turn);
    if (!take_turn(pass, turn)) continue;
    if (heads_[turn.user].run == turn.head && !is_queued(turn.head)) heads_.erase(turn.user);
    if (context_.queue.head(turn.user)) turns.insert(turn_of(turn.user));
  }
}

/// Returns whether a run has left the queue.
bool Admission::take_turn(Pass& pass, const Turn& turn) {
  const Instant now = context_.now();
  Try result = try_run(pass, turn.head);
  Head& head = heads_[turn.user];
  if (head.run != turn.head || result.lack == Lack::nothing || result.lack == Lack::allowance) head = {turn.head, now};
  if (result.lack == Lack::room) head.width = result.claim.demand.width;
  head.lacks_cores = result.lack == Lack::room && result.claim.demand.cores.share > 0;
  if (result.lack == Lack::workers && now - head.since >= kOverdue) {
    for (const RunId id : context_.queue.behind_head(turn.user, /*looks_far=*/true)) {
      if (result.lack == Lack::workers) result = try_run(pass, id);
    }
  }
  if (result.lack != Lack::room) return result.lack == Lack::nothing;
  const Claim& claim = claims_.emplace_back(result.claim);
  if (now >= claim.since && !std::exchange(pass.has_reserved, true)) {
    // The queue is no less stagnant for a reservation that goes back and forth.
    reserved_ = {claim.run, is_queued(reserved_.run) ? reserved_.since : now, claim.demand.width};
    pass.placement.reserve(claim.demand);
  }
  return false;
}

/// A user's later runs can't delay their first if that has the reservation, or if they are small enough to go express.
/// Nor can short ones, if it lacks only cores.
void Admission::let_pass(Pass& pass, const std::string& user, const Head& head) {
  if (head.lacks_cores) {
    for (const RunId id : context_.queue.behind_head(user, /*looks_far=*/true))
      try_run(pass, id, Standing::passing_if_short);
    return;
  }
  const bool is_reserved = head.run == reserved_.run;
  const auto may_pass = [&] {
    return is_reserved || (context_.now() - head.since >= kSmallRunsPassAfter && context_.slots.held(user) == 0);
  };
  if (!may_pass()) return;
  for (const RunId id : context_.queue.behind_head(user, /*looks_far=*/!is_reserved)) {
    // They add to their user's usage, which mustn't cost the reserved run its turn.
    if (may_pass() &&
        try_run(pass, id, is_reserved ? Standing::passing : Standing::passing_if_small).lack == Lack::nothing &&
        is_reserved)
      favoured_ = head.run;
  }
}

void Admission::tick() {
  const Instant now = context_.now();
  if (now < next_review_) return;
  next_review_ = now + kReviewEvery;
  context_.admission_due = true;  // So whatever time alone ends needs no timer of its own.
  context_.slots.review_claims();
  std::erase_if(foreseen_, [&](const auto& entry) { return now >= entry.second.second; });
  kill_silent_heads(context_, restarts_claims_, claims_);

  std::vector<Run*> running;
  for (const Worker* worker : context_.pool.by_id()) {
    for (const auto& [run, assignment] : worker->assignments) {
      if (assignment.seat == 0) running.push_back(&run_(run));
    }
  }
  std::erase_if(running, [&](Run* run) { return run->needs_a_slot() && !run->take_a_slot(survey()); });
  foresight_.review(running);
  std::vector<Run*> due;
  std::ranges::copy_if(running, std::back_inserter(due), &Run::measure);
  // What one move does should be seen before another is weighed, but a run that is slow to stop isn't waited for.
  const auto is_about_to_stop = [&](const Run* run) { return run->tenure().told_to_stop_at > now - kStagnantAfter; };
  if (std::ranges::any_of(running, is_about_to_stop) || context_.pool.gathering()) return;
  if (due.empty() && claims_.empty() && restarts_claims_.empty()) return;
  const Placement placement = survey();
  if (make_way(running, placement) || now < moved_ + kBetweenMoves) return;
  const auto moves = [&](Run* run) {
    // It should end soon, and a move would heed none of the others' claims.
    const bool has_met_no_fault = run->record().attempts == 1 && placement.quick() == placement.usable();
    if (has_met_no_fault && context_.slots.has_claim(run->record().id) && context_.slots.claimants() > 1) return false;
    std::vector<Worker*> trusted = context_.pool.usable(now, run->record().id);
    const auto is_on_probation = [&](const Worker* worker) {
      return context_.pool.evidence().is_on_probation(worker->hello.machine, now) &&
             !worker->assignments.contains(run->record().id);
    };
    if (!std::ranges::all_of(trusted, is_on_probation)) std::erase_if(trusted, is_on_probation);
    const std::set<const Worker*> taken = run->taken_by_other_moves(placement);
    std::erase_if(trusted, [&](const Worker* worker) { return taken.contains(worker); });
    if (context_.movers.empty() && trusted.size() == placement.usable()) return run->move_if_better(placement);
    Placement held = placement;
    run->heed_other_moves(held);
    Placement without(context_.pool, std::move(trusted), context_.policy);
    without.heed_reservations_of(held);
    return run->move_if_better(without);
  };
  if (std::ranges::any_of(due, moves)) moved_ = now;
}

bool Admission::make_way(const std::vector<Run*>& running, const Placement& placement) {
  const Instant now = context_.now();
  const auto make_way_for_one = [&](const std::vector<Claim>& claims) {
    const Claim* served = set_aside_for_one(context_, claims, running, placement);
    if (served != nullptr) favoured_ = served->run;
    return served != nullptr;
  };
  for (const Claim& claim : restarts_claims_) {
    const Run* run = context_.find_run(claim.run);
    if (run != nullptr && run->restarting() && make_way_for_one({claim})) return true;
  }
  std::vector<Claim> claims = claims_;
  std::erase_if(claims, [&](const Claim& claim) { return now < claim.since || !is_queued(claim.run); });
  if (claims.empty() || claims.front().run != reserved_.run || now - reserved_.since < kStagnantAfter ||
      !make_way_for_one(claims))
    return false;
  reserved_.since = now;
  return true;
}

void Admission::foresee(const std::string& user, call::Foresee submission) {
  const auto& [cancel_scope, until] = foreseen_[user] = {CancelScope(), context_.now() + kForeseenFor};
  const Requester requester{user, cancel_scope.token()};
  context_.plans.survey(submission.graph, requester, [this, requester, submission](const Result<SurveyPtr>& result) {
    const auto* graph = std::get_if<SurveyPtr>(&result);
    if (graph == nullptr) return;
    Source source{submission.graph};
    for (const auto& [input, name] : (*graph)->inputs_worth_knowing) {
      if (!submission.inputs.contains(name)) return;
      source.indices[input] = submission.inputs.at(name);
    }
    const uint32_t width = std::min({(*graph)->most_workers, submission.workers.value_or(partition::kMaxWorkers),
                                     *context_.limits_of(requester.user).max_workers});
    const Placement placement = survey();
    if (placement.usable() == 0) return;
    partition::Target target = partition::first_workers(*placement.target(), width);
    target.use_every_worker = submission.workers.has_value();
    context_.plans.forecast(source, context_.plans.forecast_like(source, target), requester, [](const auto&) {});
  });
}

}  // namespace loomsplit::coordinator
