// How a run gets its workers, from a try until its attempt executes.
#include <algorithm>

#include "coordinator/scheduler/runs/run.h"

namespace loomsplit::coordinator {
namespace {

/// A worker tells of its copies just after it has joined.
constexpr Duration kForNewsOfCopies = std::chrono::milliseconds(500);

/// See `Placement::choose`.
std::vector<Worker*> choose(const Offer& offer, Placement& placement, const WorkerPool& pool, SlotClass slot_class,
                            const std::vector<Worker*>& preferred = {}) {
  if (!offer.plan) return placement.choose(offer.demand, slot_class, preferred);
  return crew_of(seat(Needs::of(*offer.plan), placement, pool, [&](const Worker& worker, uint64_t bytes) {
    return placement.has_room(worker, bytes, slot_class);
  }));
}

}  // namespace

Try Run::try_to_start(Placement& placement, const Terms& terms) {
  const InHand in_hand(context_.host, id_);
  std::optional<Placement> elsewhere;
  if (falls_back_ || !context_.pool.evidence().avoided_by(id_, context_.now()).empty()) {
    elsewhere.emplace(context_.pool, workers_to_start_on(), context_.policy);
    elsewhere->heed_reservations_of(placement);
  }
  Placement& where = elsewhere ? *elsewhere : placement;
  if (is_held_up_by_compiler() && !may_hear_of_holders() && restart_with_plan_at_hand(where)) return {Lack::nothing};
  Try result = in<phase::Waiting>() && prepare() ? try_on(where, terms) : Try{};
  if (auto* waiting = in<phase::Waiting>(); waiting && !result.reason.empty()) waiting->reason = result.reason;
  if (where.usable() == 0 || result.lack == Lack::workers) fall_back_on_drained();
  return has_ended(record().state) ? Try{Lack::nothing} : result;
}

/// Starting now would give up a quick checkpoint. It can be compiled meanwhile.
bool Run::may_hear_of_holders() const { return context_.pool.gathering() && checkpoints_->lacks_holders(); }

Try Run::try_on(Placement& placement, const Terms& terms) {
  if (context_.suspects.must_wait(id_, context_.now()))
    return {.reason = "its workers keep failing, and another of their runs is being tried without it"};
  const uint32_t widest = planner_->widest(placement);
  if (widest == 0) return {.reason = "no worker is available"};
  const bool may_get_more = restarting() ? context_.pool.misses_known_workers() : context_.pool.gathering();
  if (may_get_more && widest < planner_->wanted()) return {.reason = "workers are still joining"};

  // A restart leaves its user's other restarts their workers if it can, but doesn't wait for them.
  const uint32_t allowed = *context_.limits_of(record().user).max_workers, left = context_.allowance_of(record().user);
  const uint32_t spare = left - std::min(left, terms.owed);
  const uint32_t allowance = restarting() ? std::clamp(record().workers, spare, left) : allowed;
  if (const std::optional<Try> result = try_to_come_back(placement, allowance)) return *result;
  if (!fetch_forecast(placement)) return {};
  if (may_hear_of_holders()) return {.reason = "workers are still joining"};
  Offer offer = planner_->best_offer(*planner_->forecast(), placement, /*has_workers=*/false, allowance);
  if (restarting() && offer.demand.width > allowance && allowance >= std::max(1U, record().workers)) {
    const Demand narrower{allowance, planner_->needed_bytes(allowance), offer.demand.one_machine};
    if (placement.large_enough(narrower) >= allowance) offer = {narrower};
  }
  const auto is_allowed = [&] { return offer.demand.width <= (restarting() ? left : spare); };
  if (is_allowed() && placement.large_enough(offer.demand) < offer.demand.width) {
    if (const std::optional<Try> result = settle_too_large(offer, placement)) return *result;
  }
  if (!is_allowed() && restarting() && was_drained_ && restart_by_prospect(placement)) return {Lack::nothing};
  if (!is_allowed()) return {Lack::allowance, fmt::format("its user may use at most {} workers at once", allowed)};
  return take(offer, placement, terms);
}

/// Nothing if it should have a plan that is made for the workers that are there now.
std::optional<Try> Run::try_to_come_back(Placement& placement, uint32_t allowance) {
  Comeback& comeback = planner_->comeback;
  if (!restarting()) comeback.forget();
  if (!restarting() || may_hear_of_holders()) return std::nullopt;
  const std::optional<Lineup> dealt = comeback.lineup(placement, allowance);
  const bool is_whole = dealt && dealt->strain == 1;
  if (!comeback.doubted(lost_workers_at_).empty()) return Try{.reason = "more of its workers may have failed"};
  if (!is_whole && comeback.expects_return(lost_workers_at_)) {
    planner_->foresee_restart(placement, foreseen_.token());
    return Try{.reason = "a worker is starting again"};
  }
  const bool has_chosen_to_move = record().has_just_moved() && !planner_->forced_moves.contains(record().attempts);
  const std::optional<Lineup> lineup = planner_->kept_lineup(placement, allowance, !has_chosen_to_move);
  if (!lineup) return std::nullopt;
  if (!has_room(*lineup, id_, placement)) {
    if (context_.now() - lost_workers_at_ >= kOverdue) return std::nullopt;
    return Try{.reason = "its workers are freeing its last attempt's memory"};
  }
  restart_with(*lineup, planner_->last_plan.is_makeshift && !comeback.is_full(lineup->plan), placement);
  return Try{Lack::nothing};
}

bool Run::fetch_forecast(Placement& placement) {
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

/// Nothing if it has replaced the offer with one that fits.
std::optional<Try> Run::settle_too_large(Offer& offer, Placement& placement) {
  const Demand demand = offer.demand;
  if (planner_->lower_demands(demand, placement)) {
    context_.admission_due = true;
    return Try{};
  }
  // The plan that it had may have been made for other measurements of the links.
  if (restarting() && (restart_with_plan_at_hand(placement) || restart_by_prospect(placement)))
    return Try{Lack::nothing};
  Prospect prospect = planner_->prospect(placement, planner_->wanted(), Counting::all_memory);
  if (prospect.lineup) {
    const PlanPtr& plan = prospect.lineup->plan;
    offer = {.demand = {plan->width(), plan->most_memory_bytes(), plan->target.machine_count() == 1}, .plan = plan};
    return std::nullopt;
  }
  if (!prospect.missing && placement.usable() < context_.pool.all().size()) {
    const Placement with_absent(context_.pool, context_.pool.ordered(), context_.policy);
    prospect = planner_->prospect(with_absent, planner_->wanted(), Counting::all_memory);
  }
  if (prospect.missing && !prospect.lineup) {
    planner_->try_target(*prospect.missing, requester(), [this] { context_.admission_due = true; });
    return Try{.reason = "it is being compiled"};
  }
  uint64_t largest = 0;
  for (const auto& [id, worker] : context_.pool.all()) largest = std::max(largest, worker.hello.memory_bytes);
  const std::string need = fmt::format(
      "it needs {} of memory on each of {} workers, even with windows of 1, and {} have that much (the largest has {})",
      in_mebibytes(demand.bytes), demand.width, placement.large_enough(demand), in_mebibytes(largest));
  if (prospect.lineup || planner_->may_fit_with_strangers(demand))
    return Try{Lack::workers, need + "; it waits for more workers"};
  end(RunState::failed, need, /*resumable=*/true);
  return Try{Lack::nothing};
}

Try Run::take(const Offer& offer, Placement& placement, const Terms& terms) {
  const Instant now = context_.now();
  const Demand& demand = offer.demand;
  const auto has_a_loop = [](const partition::Candidate& candidate) { return !candidate.prediction.loop.empty(); };
  Claim claim{id_, record().user, demand, lacks_room_since_.value_or(now)};
  claim.stays_put = !checkpoints_->is_on() && record().time_limit > to_seconds(kLongestTurn) &&
                    std::ranges::any_of(planner_->forecast()->candidates, has_a_loop);
  claim.may_go_express = demand.width <= context_.policy.express_workers && context_.slots.held(claim.user) == 0;
  if (terms.standing == Standing::passing_if_small && !claim.may_go_express)
    return {.reason = "another of its user's runs is ahead of it"};

  const SlotClass usual = restarting() ? SlotClass::restart : SlotClass::normal;
  SlotClass slot_class = usual;
  std::vector<Worker*> workers = choose(offer, placement, context_.pool, usual, offer.holders);
  if (workers.empty() && restarting()) {
    lacks_room_since_ = claim.since;
    const bool is_overdue = now - claim.since >= kOverdue;
    if (!offer.plan) workers = planner_->make_do(demand, placement, is_overdue);
    const bool takes_anything = is_overdue || (was_drained_ && !placement.is_freeing_memory());
    if (workers.empty() && takes_anything && restart_by_prospect(placement)) return {Lack::nothing};
  }
  if (workers.empty() && claim.may_go_express)
    workers = choose(offer, placement, context_.pool, slot_class = SlotClass::express);
  if (workers.empty()) {
    if (terms.standing == Standing::first) lacks_room_since_ = claim.since;
    if (restarting()) {
      claim.lost_workers_at = lost_workers_at_;
    } else if (record().state == RunState::running) {
      claim.since += std::min(from_seconds(record().seconds.execute), kLongestTurn);
    }
    return {Lack::room, placement.shortage(demand, usual), claim};
  }
  if (slot_class == SlotClass::normal && claim.stays_put && !terms.set_aside.empty()) {
    Placement after_them = placement;
    for (const Claim& theirs : terms.set_aside) after_them.reserve(theirs.demand);
    workers = choose(offer, after_them, context_.pool, slot_class);
    if (workers.empty()) return {.reason = "it has no checkpoints, so runs that were set aside get the room first"};
  }
  book(workers, slot_class, placement);
  const auto use = [this](const Result<PlanPtr>& result) {
    const auto* problem = std::get_if<Problem>(&result);
    if (problem != nullptr) return stumble(*problem, "compiling");
    use_plan(std::get<PlanPtr>(result), teams_as_planned(*std::get<PlanPtr>(result), crew()));
  };
  if (offer.plan) {
    use(offer.plan);
  } else {
    context_.plans.plan(planner_->source, planner_->target_on(workers, *planner_->forecast()), requester(),
                        in_this_phase(use));
  }
  return {Lack::nothing};
}

bool Run::is_coming_back() const {
  if (record().state != RunState::running || record().takes_turns()) return false;
  if (const auto* adopting = in<phase::Adopting>()) return !adopting->adoption->is_whole();
  return restarting() || (in<phase::Compiling>() && !in<phase::Compiling>()->plan);
}

/// After a fault or a drain, for more than a moment.
bool Run::is_held_up_by_compiler() const {
  constexpr Duration kMoment = std::chrono::milliseconds(300);
  // A makeshift costs a second move. Any other move is for the sake of the plan that it waits for.
  constexpr Duration kAfterDrain = std::chrono::milliseconds(1500);
  const auto* waiting = in<phase::Waiting>();
  const bool compiles = in<phase::Compiling>() || (waiting && waiting->awaited == phase::Preparing::Awaited::forecast);
  if (!compiles || !is_coming_back()) return false;
  const Duration waited = context_.now() - lost_workers_at_;
  return record().has_just_moved() ? was_drained_ && waited >= kAfterDrain : waited >= kMoment;
}

/// One that is made for other machines, or for fewer workers, is only a makeshift.
bool Run::restart_with_plan_at_hand(Placement& placement) {
  const std::optional<Lineup> lineup = planner_->plan_at_hand(placement, crew().size());
  if (!lineup) return false;
  wait_again();
  planner_->foresee_restart(placement, foreseen_.token());
  const std::vector<Worker*> workers = crew_of(lineup->teams);
  const bool is_makeshift = context_.pool.target_for(workers).machines != lineup->plan->target.machines ||
                            8 * workers.size() < size_t{7} * record().workers;
  restart_with(*lineup, is_makeshift, placement);
  return true;
}

bool Run::restart_by_prospect(const Placement& placement) {
  const auto lineup = planner_->prospect(placement, context_.allowance_of(record().user), Counting::free_memory).lineup;
  if (lineup) restart_with(*lineup, /*is_makeshift=*/false, placement);
  return lineup.has_value();
}

void Run::restart_with(const Lineup& lineup, bool is_makeshift, const Placement& placement) {
  book(crew_of(lineup.teams), SlotClass::restart, placement);
  in<phase::Compiling>()->is_makeshift = is_makeshift || strain_of(*lineup.plan, lineup.teams) > 1;
  use_plan(lineup.plan, lineup.teams);
}

void Run::hold_room(Placement& placement) const {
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
