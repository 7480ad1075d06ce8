// How a run gets its workers, from a try until its attempt executes.
#include <algorithm>

#include "coordinator/scheduler/placement/swaps.h"
#include "coordinator/scheduler/runs/run.h"

namespace loomsplit::coordinator {
namespace {

/// A worker tells of its copies just after it has joined.
constexpr Duration kForNewsOfCopies = std::chrono::milliseconds(500);
constexpr std::string_view kBehindOwn = "another of its user's runs is ahead of it";

/// Whether a restart gains clearly by giving up its own plan. It would otherwise have to move soon, with all its state.
bool should_cut_anew(const Lineup& own, Want want, const Planner& planner, const Placement& placement,
                     const WorkerPool& pool) {
  if (!want.heeds_lags || planner.comeback.reserved_plan() || !needs_other_cuts(pool, own)) return false;
  want.keeping = Keeping::nothing;
  want.forecast = planner.forecast();
  const Choice choice = choose(want, planner, placement);
  if (const auto* compile = std::get_if<Compile>(&choice)) return compile->to_beat.has_value();
  const auto* other = std::get_if<Lineup>(&choice);
  return other != nullptr && iteration_on(pool, *other) < (1 - kLeastGainByCuts) * iteration_on(pool, own);
}

}  // namespace

Try Run::try_to_start(const Placement& placement, const Terms& terms) {
  const InHand in_hand(context_.host, id_);
  std::optional<Placement> elsewhere;
  if (falls_back_ || !context_.pool.evidence().avoided_by(id_, context_.now()).empty()) {
    elsewhere.emplace(context_.pool, workers_to_start_on(), context_.policy);
    elsewhere->heed_reservations_of(placement);
  }
  const Placement& where = elsewhere ? *elsewhere : placement;
  if (is_held_up_by_compiler() && !may_hear_of_holders() && restart_in_a_hurry(where)) return {Lack::nothing};
  Try result = in<phase::Waiting>() && prepare() ? try_on(where, terms) : Try{};
  if (auto* waiting = in<phase::Waiting>(); waiting && !result.reason.empty()) waiting->reason = result.reason;
  if (where.usable() == 0 || result.lack == Lack::workers) fall_back_on_drained();
  return has_ended(record().state) ? Try{Lack::nothing} : result;
}

/// Starting now would give up a quick checkpoint. It can be compiled meanwhile.
bool Run::may_hear_of_holders() const { return context_.pool.gathering() && checkpoints_->lacks_holders(); }

Try Run::try_on(const Placement& placement, const Terms& terms) {
  if (context_.suspects.must_wait(id_, context_.now()))
    return {.reason = "its workers keep failing, and another of their runs is being tried without it"};
  const uint32_t widest = planner_->widest(placement);
  if (widest == 0) return {.reason = "no worker is available"};
  const bool may_get_more = restarting() ? context_.pool.misses_known_workers() : context_.pool.gathering();
  if (may_get_more && widest < planner_->wanted()) return {.reason = "workers are still joining"};

  Want want = want_to_start(placement, terms);
  if (const std::optional<Try> result = try_to_come_back(want, placement)) return *result;
  if (!fetch_forecast(placement)) return {};
  if (may_hear_of_holders()) return {.reason = "workers are still joining"};
  if (terms.standing == Standing::passing_if_short && !planner_->is_short()) return {.reason = std::string(kBehindOwn)};
  want.forecast = planner_->forecast();
  Choice choice = choose(want, *planner_, placement);
  if (!lacks(choice, Shortfall::Of::size)) return take(std::move(choice), want, placement, terms);
  const Demand& best = std::get<Shortfall>(choice).demand;
  if (!planner_->lower_demands(best, placement)) return try_any_shape(want, best, placement, terms);
  context_.admission_due = true;
  return {};
}

Want Run::want_to_start(const Placement& placement, const Terms& terms) const {
  const uint32_t left = context_.allowance_of(record().user), spare = left - std::min(left, terms.owed);
  Want want{.is_hasty = planner_->restarts_in_haste()};
  want.heeds_lags = !restarting() || !want.is_hasty;
  if (!restarting()) {
    want.most_workers = spare;
    want.preferred_most = *context_.limits_of(record().user).max_workers;
    want.slot_class = SlotClass::normal;
    // Behind a long queue, everyone's share is less than a run.
    const bool has_a_share = context_.queue.size() <= 2 * context_.slots.claimants();
    if (placement.heeds_claims())
      want.cores = {.is_users_only = has_a_share && context_.slots.held(record().user) == 0};
    return want;
  }
  // A restart leaves its user's other restarts their workers if it can, but doesn't wait for them.
  want.most_workers = left;
  want.preferred_most = std::clamp(record().workers, spare, left);
  const Instant now = context_.now();
  const bool is_overdue = now - lacks_room_since_.value_or(was_drained_ ? lost_workers_at_ : now) >= kOverdue;
  const bool takes_anything = is_overdue || (was_drained_ && !placement.is_freeing_memory());
  want.settling = takes_anything ? Settling::anything : Settling::half_as_wide;
  return want;
}

/// Nothing if it should have a plan that is made for the workers that are there now.
std::optional<Try> Run::try_to_come_back(Want want, const Placement& placement) {
  Comeback& comeback = planner_->comeback;
  if (!restarting()) comeback.forget();
  if (!restarting() || may_hear_of_holders()) return std::nullopt;
  if (!comeback.doubted(lost_workers_at_).empty()) return Try{.reason = "more of its workers may have failed"};
  const bool has_chosen_to_move = record().has_just_moved() && !planner_->forced_moves.contains(record().attempts);
  want.keeping = has_chosen_to_move ? Keeping::last_plan : Keeping::strained;
  want.settling = Settling::never;
  const Choice choice = choose(want, *planner_, placement);
  const auto* lineup = std::get_if<Lineup>(&choice);
  const bool cuts_anew = lineup != nullptr && should_cut_anew(*lineup, want, *planner_, placement, context_.pool);
  if ((lineup == nullptr || lineup->strain > 1 || cuts_anew) && comeback.expects_return(lost_workers_at_)) {
    planner_->foresee_restart(placement, foreseen_.token());
    return Try{.reason = "a worker is starting again"};
  }
  if (cuts_anew) {
    comeback.forget_full();
    return std::nullopt;
  }
  if (lineup != nullptr && has_room(*lineup, id_, placement)) {
    start_with(*lineup, want.slot_class, placement);
    return Try{Lack::nothing};
  }
  if (lineup != nullptr && context_.now() - lost_workers_at_ < kOverdue)
    return Try{.reason = "its workers are freeing its last attempt's memory"};
  comeback.release();
  return std::nullopt;
}

bool Run::fetch_forecast(const Placement& placement) {
  const std::optional<partition::Target> target = planner_->renew_forecast(placement);
  if (!target) return true;
  const auto keep = [this](const Result<ForecastPtr>& result) {
    count_time();
    const bool was_awaited = !in<phase::Waiting>()->is_ready();
    end_fetch();
    if (const auto* problem = std::get_if<Problem>(&result)) return stumble(*problem, "compiling");
    planner_->set_forecast(std::get<ForecastPtr>(result), was_awaited);
  };
  context_.plans.forecast(planner_->source, *target, requester(), in_this_phase(keep));
  if (!planner_->forecast()) await(phase::Preparing::Awaited::forecast, "it is being compiled");
  return planner_->forecast() != nullptr;
}

/// No workers are large enough for the `best` of any forecast.
Try Run::try_any_shape(Want want, const Demand& best, const Placement& placement, const Terms& terms) {
  want.forecast = nullptr;
  // The plan that it had may have been made for other measurements of the links.
  want.is_hurried = restarting();
  want.settling = Settling::anything;
  Choice choice = choose(want, *planner_, placement);
  if (!std::holds_alternative<Compile>(choice) && !lacks(choice, Shortfall::Of::size))
    return take(std::move(choice), want, placement, terms);
  if (lacks(choice, Shortfall::Of::size) && placement.usable() < context_.pool.all().size())
    choice = choose(want, *planner_, {context_.pool, context_.pool.ordered(), context_.policy});
  if (const auto* compile = std::get_if<Compile>(&choice)) {
    planner_->try_out(*compile, requester(), [this] { context_.admission_due = true; });
    return {.reason = "it is being compiled"};
  }

  uint64_t largest = 0;
  for (const auto& [id, worker] : context_.pool.all()) largest = std::max(largest, worker.hello.memory_bytes);
  const std::string need = fmt::format(
      "it needs {} of memory on each of {} workers, even with windows of 1, and {} have that much (the largest has {})",
      in_mebibytes(best.bytes), best.width, placement.large_enough(best), in_mebibytes(largest));
  if (!lacks(choice, Shortfall::Of::size) || planner_->may_fit_with_strangers(best))
    return Try{Lack::workers, need + "; it waits for more workers"};
  end(RunState::failed, need, /*resumable=*/true);
  return Try{Lack::nothing};
}

Try Run::take(Choice choice, Want want, const Placement& placement, const Terms& terms) {
  if (lacks(choice, Shortfall::Of::allowance)) {
    return {Lack::allowance,
            fmt::format("its user may use at most {} workers at once", *context_.limits_of(record().user).max_workers)};
  }
  const auto has_a_loop = [](const partition::Candidate& candidate) { return !candidate.prediction.loop.empty(); };
  Claim claim{.run = id_, .user = record().user, .since = lacks_room_since_.value_or(context_.now())};
  claim.stays_put = !checkpoints_->is_on() && record().time_limit > to_seconds(kLongestTurn) &&
                    std::ranges::any_of(planner_->forecast()->candidates, has_a_loop);
  claim.may_go_express = width_of(choice) <= context_.policy.express_workers && context_.slots.held(claim.user) == 0;
  if (terms.standing == Standing::passing_if_small && !claim.may_go_express) return {.reason = std::string(kBehindOwn)};

  const SlotClass usual = want.slot_class;
  if (const auto* shortfall = std::get_if<Shortfall>(&choice)) {
    claim.demand = shortfall->demand;
    if (usual == SlotClass::normal) choice = choose_ahead_of_others(std::move(choice), want, claim, placement);
  } else if (usual == SlotClass::normal && claim.stays_put && !terms.set_aside.empty()) {
    Placement after_them = placement;
    for (const Claim& theirs : terms.set_aside) after_them.reserve(theirs.demand);
    choice = choose(want, *planner_, after_them);
    if (std::holds_alternative<Shortfall>(choice))
      return {.reason = "it has no checkpoints, so runs that were set aside get the room first"};
  }

  if (const auto* lineup = std::get_if<Lineup>(&choice)) {
    start_with(*lineup, want.slot_class, placement);
    return {Lack::nothing};
  }
  if (const auto* compile = std::get_if<Compile>(&choice)) {
    book(compile->workers, want.slot_class, placement);
    if (compile->expected != nullptr) claim_cores(*compile->expected, compile->target.machine_count());
    if (compile->to_beat)
      context_.host.note(fmt::format("run {} is cut for {}", id_, describe_lags(compile->workers, placement)));
    const auto use = [this, to_beat = compile->to_beat](const Result<PlanPtr>& result) {
      if (to_beat && !gains_by_cuts(result, *to_beat)) return wait_again();
      if (const auto* problem = std::get_if<Problem>(&result)) return stumble(*problem, "compiling");
      use_plan(std::get<PlanPtr>(result), teams_as_planned(*std::get<PlanPtr>(result), crew()));
    };
    context_.plans.plan(planner_->source, compile->target, requester(), in_this_phase(use));
    return {Lack::nothing};
  }
  if (restarting() || terms.standing == Standing::first) lacks_room_since_ = claim.since;
  if (restarting()) {
    claim.lost_workers_at = lost_workers_at_;
  } else if (record().state == RunState::running) {
    claim.since += std::min(from_seconds(record().seconds.execute), kLongestTurn);
  }
  return {Lack::room, placement.shortage(claim.demand, usual), claim};
}

bool Run::gains_by_cuts(const Result<PlanPtr>& result, double to_beat) {
  const auto* plan = std::get_if<PlanPtr>(&result);
  const Placement usable(context_.pool, workers_to_start_on(), context_.policy);
  if (plan && planner_->gains_by({*plan, teams_as_planned(**plan, crew())}, to_beat, usable)) return true;
  context_.host.note(fmt::format("run {} keeps even pieces, since others would gain nothing or not fit", id_));
  planner_->recuts.is_futile = true;
  return false;
}

/// For a queued run that lacks room. It shares the cores of users who hold more than its own would, and those of sweeps
/// if its user holds nothing. Among equals it waits its turn, since sharing would only make both late.
Choice Run::choose_ahead_of_others(Choice choice, Want& want, const Claim& claim, const Placement& placement) const {
  if (claim.demand.cores.share > 0 && context_.now() - claim.since >= kStagnantAfter) {
    const uint32_t would_hold = context_.slots.held(claim.user) + claim.demand.width;
    want.cores.value().yields_up_to = would_hold / *context_.limits_of(claim.user).share;
    want.cores->passes_sweeps = context_.slots.held(claim.user) == 0;
    choice = choose(want, *planner_, placement);
  }
  if (!claim.may_go_express || !std::holds_alternative<Shortfall>(choice)) return choice;
  want.slot_class = SlotClass::express;
  if (want.cores) want.cores->passes_sweeps = true;
  return choose(want, *planner_, placement);
}

/// A checkpoint may be hours away, so room is held only for a turn, and again once the run has paused.
bool Run::is_moving() const {
  if (!planner_ || !planner_->comeback.reserved_plan() || record().state != RunState::running) return false;
  if (restarting()) return context_.now() - lost_workers_at_ <= kLongestTurn;
  const auto* stopping = in<phase::Stopping>();
  if (stopping == nullptr || stopping->stop.purpose != phase::Stop::Purpose::move) return false;
  const Instant since = stopping->stop.paused_at.value_or(stopping->drained_since.value_or(stopping->stop.began));
  return context_.now() - since <= kLongestTurn;
}

uint32_t Run::workers_owed() const {
  if (!is_moving()) return restarting() ? record().workers : 0;
  const uint32_t width = planner_->comeback.reserved_plan()->width();
  return width - std::min<size_t>(width, crew().size());
}

bool Run::is_coming_back() const {
  if (record().state != RunState::running || record().takes_turns()) return false;
  if (const auto* adopting = in<phase::Adopting>()) return !adopting->adoption->is_whole();
  return restarting() || (in<phase::Compiling>() && !in<phase::Compiling>()->plan);
}

/// After a fault or a drain, for more than a moment.
bool Run::is_held_up_by_compiler() const {
  constexpr Duration kMoment = std::chrono::milliseconds(300);
  const auto* waiting = in<phase::Waiting>();
  const bool compiles = in<phase::Compiling>() || (waiting && waiting->awaited == phase::Preparing::Awaited::forecast);
  if (!compiles || !is_coming_back()) return false;
  const Duration waited = context_.now() - lost_workers_at_;
  // A move that it chose is for the sake of a better plan.
  return record().has_just_moved() ? was_drained_ && waited >= kCompileAwaitedByLeaver : waited >= kMoment;
}

bool Run::restart_in_a_hurry(const Placement& placement) {
  const Want want{.most_workers = context_.allowance_of(record().user, crew().size()),
                  .has_workers = !crew().empty(),
                  .is_hurried = true};
  const Choice choice = choose(want, *planner_, placement);
  if (!std::holds_alternative<Lineup>(choice)) return false;
  if (context_.now() - lost_workers_at_ < kShortestStint && needs_other_cuts(context_.pool, std::get<Lineup>(choice)))
    return false;
  wait_again();
  planner_->foresee_restart(placement, foreseen_.token());
  start_with(std::get<Lineup>(choice), want.slot_class, placement);
  return true;
}

void Run::start_with(const Lineup& lineup, SlotClass slot_class, const Placement& placement) {
  context_.plans.note_use(lineup.plan);
  book(crew_of(lineup.teams), slot_class, placement);
  in<phase::Compiling>()->is_makeshift = lineup.is_makeshift || strain_of(*lineup.plan, lineup.teams) > 1;
  use_plan(lineup.plan, lineup.teams);
}

void Run::hold_room(Placement& placement) const {
  if (const auto lineup = is_moving() ? planner_->comeback.reserved_lineup(placement, SIZE_MAX) : std::nullopt)
    return hold_room_for(*lineup, id_, placement);
  // It may be waiting for workers that never come back.
  if (!is_coming_back() || context_.now() - lost_workers_at_ > kLongestTurn || placement.usable() == 0) return;
  const uint64_t had = std::max(1U, record().workers);
  const auto width = static_cast<uint32_t>(crew().empty() ? std::min<size_t>(had, placement.usable()) : crew().size());
  const uint64_t largest = placement.most_memory();
  // A new scheduler doesn't know what it needed, and leaves room only for small runs.
  const std::optional<uint64_t> last = planner_ ? planner_->last_plan.bytes : std::nullopt;
  const uint64_t bytes = last ? std::min(*last * had / width, largest) : largest / 8 * 7;
  if (!crew().empty()) return placement.reserve_on(crew(), bytes);
  placement.reserve({std::min<uint32_t>(width, placement.large_enough({width, bytes})), bytes});
}

std::vector<const Run*> Run::other_movers() const {
  std::vector<const Run*> movers;
  for (const RunId id : context_.movers) {
    if (const Run* run = context_.find_run(id); id != id_ && run != nullptr && run->is_moving()) movers.push_back(run);
  }
  return movers;
}

void Run::heed_other_moves(Placement& placement) const {
  for (const Run* run : other_movers()) run->hold_room(placement);
}

std::set<const Worker*> Run::taken_by_other_moves(const Placement& placement) const {
  std::set<const Worker*> taken;
  for (const Run* run : other_movers()) {
    const std::optional<Lineup> lineup = run->planner_->comeback.reserved_lineup(placement, SIZE_MAX);
    for (const Worker* worker : lineup ? crew_of(lineup->teams) : std::vector<Worker*>()) {
      if (!worker->assignments.contains(run->id_) && !worker->assignments.contains(id_)) taken.insert(worker);
    }
  }
  return taken;
}

void Run::book(const std::vector<Worker*>& workers, SlotClass slot_class, const Placement& placement) {
  Slots::Booking booking(context_.slots, record(), workers.size());
  for (uint32_t seat = 0; Worker * worker : workers) {
    booking.assign(*worker, {seat++, planner_->needed_bytes(workers.size()), slot_class == SlotClass::express,
                             placement.held_back_bytes(*worker)});
  }
  context_.queue.remove(record());
  assigned_at_ = context_.now();
  count_time();
  context_.registry.seconds(id_).queued = record().queued_by(context_.host.date());
  enter(phase::Compiling{std::move(booking)});
}

void Run::claim_cores(const partition::Prediction& predicted, uint32_t machines) {
  if (context_.policy.runs_per_worker > 0) return;
  in<phase::Compiling>()->booking.claim_cores(planner_->claim_for(predicted, crew().size(), machines));
}

bool Run::needs_a_slot() const {
  if (!in<phase::Executing>() || !is_executing()) return false;
  const CoreClaim& claim = crew().front()->assignments.at(id_).cores;
  return claim.is_fleeting && context_.now() >= claim.until && !is_short(attempt().computed_seconds());
}

/// Sharing a worker with so many would use up their time limits. One that has done little begins again.
bool Run::take_a_slot(const Placement& placement) {
  constexpr double kMostWorkGivenUp = 1;  // Seconds of each worker.
  const InHand in_hand(context_.host, id_);
  const double work = attempt().computed_seconds();
  // Its end may be far off, and tells nothing if it is cancelled or times out.
  if (planner_->is_always_short()) {
    planner_->note_timing(attempt().plan().placement.chosen,
                          {.work = work, .iterations = attempt().reading().all_iterations});
  }
  const auto has_slot = [&](const Worker* worker) { return placement.has_slot_left_for(id_, *worker); };
  if (work > kMostWorkGivenUp * static_cast<double>(crew().size()) || std::ranges::all_of(crew(), has_slot)) {
    in<phase::Executing>()->booking.claim_cores({});
    return true;
  }
  record_move(/*set_aside=*/true, "it had begun without a slot, and turned out long", /*has_checkpoint=*/false);
  return false;
}

void Run::note_timing() const {
  if (record().attempts > 1 || attempt().was_adopted() || context_.policy.runs_per_worker > 0) return;
  const auto is_shared = [&](const Worker* worker) {
    return worker->slowdown > 1 || std::ranges::any_of(worker->assignments, [&](const auto& entry) {
             return entry.first != id_ && (entry.second.cores.share > 0 || context_.now() >= entry.second.cores.until);
           });
  };
  planner_->note_timing(attempt().plan().placement.chosen,
                        {to_seconds(stint()), attempt().computed_seconds(), attempt().reading().all_iterations,
                         std::ranges::none_of(crew(), is_shared), is_short(attempt().computed_seconds())});
}

void Run::use_plan(const PlanPtr& plan, std::vector<Team> teams) {
  Slots::Booking& booking = in<phase::Compiling>()->booking;
  const std::vector<Worker*>& workers = booking.workers();
  // A width that nobody knew to be so tight gets another thought.
  const bool fits = booking.form_teams(plan->ranks, std::move(teams));
  const bool is_tight = !planner_->leaves_room_for_copies(plan->most_memory_bytes()) ||
                        std::ranges::any_of(Room::around(workers), &Room::is_overfull);
  if (!fits || is_tight) {
    if (planner_->note_need(*plan) || !fits) return wait_again();
  }
  if (const Instant heard = context_.pool.last_arrival() + kForNewsOfCopies;
      context_.now() < heard && checkpoints_->lacks_holders()) {
    wait_again();
    *in<phase::Preparing>() = {.not_before = heard, .reason = "workers are still joining"};
    return;
  }
  if (const std::optional<double> from = record().attempt_from)
    account_for_attempt(from_seconds(record().seconds.execute - *from));
  note_redone(checkpoints_->forget_lost());
  lacks_room_since_.reset();
  claim_cores(plan->placement.chosen.prediction, plan->target.machine_count());
  in<phase::Compiling>()->plan = plan;
  in<phase::Compiling>()->planned_at = context_.now();
  start_if_clear();
}

void Run::begin_attempt() {
  const PlanPtr plan = in<phase::Compiling>()->plan;
  Slots::Booking& booking = in<phase::Compiling>()->booking;
  const std::vector<Worker*>& workers = booking.workers();
  note_plan(plan, booking.teams(), in<phase::Compiling>()->is_makeshift);
  if (!in<phase::Compiling>()->is_makeshift) foreseen_ = {};
  RunRecord& record = context_.registry.start(id_);
  record.workers = workers.size();
  record.crew = mark_of(workers);
  ++context_.counters.attempts;
  RunDetail& detail = detail_->get();
  forget_last_attempt();
  note_redone(checkpoints_->forget_lost());
  // As after an upgrade, or if the store has lost them all.
  if (detail.checkpoints.empty() && detail.quick_checkpoints.empty())
    record.limit_from = std::max(record.limit_from, record.seconds.execute);
  record.attempt_from = seconds_saved_ = record.seconds.execute;
  const protocol::AttemptId id{id_, ++record.attempts};
  context_.drafts.note_attempt(id_, detail.submission->files);
  auto next = std::make_unique<Attempt>(context_, id, plan, booking.teams(), detail,
                                        checkpoints_->begin_attempt(id.number, plan, heads_of(booking.teams())));
  enter(phase::Numbering{{std::move(booking), std::move(next)}});
  context_.registry.when_durable(in_this_phase([this] {
    execute(std::move(*in<phase::Attempting>()));
    attempt().start();
  }));
}

void Run::note_plan(const PlanPtr& plan, const std::vector<Team>& teams, bool is_makeshift) {
  const bool is_hasty = plan->target.is_hasty;
  planner_->last_plan = {plan->most_memory_bytes(), is_hasty || plan->is_slow_to_tune, is_hasty || is_makeshift};
  planner_->comeback.note(plan, teams, planner_->last_plan.is_makeshift);
}

void Run::execute(phase::Attempting attempting) {
  outage_.reset();
  falls_back_ = false;
  enter(phase::Executing{{std::move(attempting)}});
  phase::Working& working = *in<phase::Working>();
  working.stint = std::make_unique<Stint>(context_, *planner_, attempt(), working.booking, requester());
}

}  // namespace loomsplit::coordinator
