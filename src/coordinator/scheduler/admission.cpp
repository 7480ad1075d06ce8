#include "coordinator/scheduler/admission.h"

#include <algorithm>

#include "coordinator/scheduler/offers.h"
#include "coordinator/scheduler/replanning.h"

namespace loomsplit::coordinator {
namespace {

/// A run that has had no room for this long may take the reservation out of turn, and one may do so this often.
constexpr Duration kOverdue = std::chrono::seconds(10);
/// How many of its user's runs are tried behind the one that has the reservation.
constexpr size_t kLookAhead = 4;
/// Time enough for a run that has moved to have its new workers.
constexpr Duration kBetweenMoves = std::chrono::seconds(1);
constexpr Duration kReviewEvery = std::chrono::milliseconds(250);
/// Bounds a compile that began before its submission, since there is no run to cancel.
constexpr Duration kForeseenFor = std::chrono::minutes(1);

std::string in_words(Shortage shortage, const Demand& demand) {
  const std::string where = fmt::format("on {} worker{}{}", demand.width, demand.width == 1 ? "" : "s",
                                        demand.one_machine && demand.width > 1 ? " of one machine" : "");
  switch (shortage) {
    case Shortage::slots:
      return "it needs a free slot " + where;
    case Shortage::memory:
      return fmt::format("it needs {} of free memory {}", in_mebibytes(demand.bytes), where);
    case Shortage::both:
      return fmt::format("it needs a free slot and {} {}", in_mebibytes(demand.bytes), where);
    default:
      return "the room that it needs is reserved for a run that is ahead of it";
  }
}

/// On one machine a run hardly waits, so more at once would gain nothing.
uint32_t slots_for(const Policy& policy, bool several_machines) {
  constexpr uint32_t kOnOneMachine = 3, kOnSeveral = 16;
  if (policy.runs_per_worker > 0) return policy.runs_per_worker;
  return several_machines ? kOnSeveral : kOnOneMachine;
}

}  // namespace

void Admission::pass(const std::vector<Run*>& restarts) {
  const Instant now = context_.now();
  Placement placement = survey();
  for (Run* run : restarts) {
    const Try result = try_to_start(*run, placement);
    if (result.outcome == Outcome::waits_for_room) placement.reserve(result.demand);
  }

  promote_overdue(now);
  std::erase_if(set_aside_, [&](const auto& entry) {
    const RunRecord* record = context_.registry.find(entry.first);
    return record == nullptr || !context_.queue.contains(*record);
  });
  take_turns(waiting_turns(restarts), placement, now);
  if (reservation_) start_behind_reservation(placement);
}

std::set<Admission::Turn> Admission::waiting_turns(const std::vector<Run*>& restarts) const {
  std::set<Turn> turns;
  for (const std::string& user : context_.queue.waiting_users()) turns.insert(turn_of(user));
  // A user whose run is being set aside gets no turn, or their next run would take the room that it frees.
  for (const Run* run : restarts) {
    if (run->is_being_set_aside())
      std::erase_if(turns, [&](const Turn& turn) { return turn.user == run->record().user; });
  }
  return turns;
}

/// Each pass makes the reservation anew. The last one still counts while its run heads its user's queue, or, unless it
/// is firm, while that user has any run waiting.
std::optional<Admission::Reservation> Admission::take_reservation() {
  std::optional<Reservation> earlier = std::exchange(reservation_, std::nullopt);
  if (!earlier) return std::nullopt;
  const auto head = context_.queue.head(earlier->user);
  return head == earlier->run || (head && !earlier->firm) ? earlier : std::nullopt;
}

/// Starts users' first runs in turn. The first that has waited long enough for room gets the reservation.
void Admission::take_turns(std::set<Turn> turns, Placement& placement, Instant now) {
  std::optional<Reservation> earlier = take_reservation();
  blocked_.clear();
  is_patient_ = false;
  while (!turns.empty()) {
    Turn turn = *turns.begin();
    std::optional<Reservation> held;
    if (earlier &&
        (earlier->firm || turn.user == earlier->user || width_of(run_(turn.head), placement) < earlier->width)) {
      held = std::exchange(earlier, std::nullopt);
      turn = turn_of(held->user);
    }
    turns.erase(turn);
    Run& run = run_(turn.head);
    const Try result = try_to_start(run, placement);
    if (result.outcome == Outcome::left_queue && context_.queue.head(turn.user)) turns.insert(turn_of(turn.user));
    const bool keeps = held && held->run == turn.head;
    if (result.outcome != Outcome::waits_for_room) continue;
    if (run.record().state == RunState::running) set_aside_[turn.head] = result.demand;
    const Instant since = run.lacks_room_since(now) + patience_of(run.record());
    is_patient_ = is_patient_ || now < since;
    if (now < since) continue;
    blocked_.push_back({turn.head, turn.user, result.demand, since, run.may_stay_put_beyond(kLongestTurn)});
    if (reservation_) continue;
    reservation_ = keeps ? held : Reservation{turn.user, turn.head, now};
    reservation_->width = result.demand.width;
    placement.reserve(result.demand);
  }
}

void Admission::start_behind_reservation(Placement& placement) {
  for (const RunId id : context_.queue.first(reservation_->user, 1 + kLookAhead)) {
    // These runs add to their user's usage, which mustn't cost the reserved run its turn.
    if (id != reservation_->run && try_to_start(run_(id), placement).outcome == Outcome::left_queue) {
      reservation_->firm = true;
    }
  }
}

void Admission::tick() {
  const Instant now = context_.now();
  if (now < next_review_) return;
  next_review_ = now + kReviewEvery;
  std::erase_if(foreseen_, [&](const auto& entry) { return now >= entry.second.second; });
  if (context_.queue.size() == 0) {
    blocked_.clear();
    reservation_.reset();
  } else if (!blocked_.empty() || is_patient_) {
    context_.admission_due = true;
  }

  std::vector<Run*> running;
  for (const auto& [id, worker] : context_.pool.all()) {
    for (const auto& [run, assignment] : worker.assignments) {
      if (assignment.rank == 0) running.push_back(&run_(run));
    }
  }
  foresight_.review(running, std::bind_front(&Admission::placement_on, this));
  std::vector<Run*> due;
  std::ranges::copy_if(running, std::back_inserter(due), &Run::measure);
  // What one move does should be seen before another is weighed, but a run that is slow to stop isn't waited for.
  const auto is_about_to_stop = [](const Run* run) { return run->began_to_stop_within(kStagnantAfter); };
  if (std::ranges::any_of(running, is_about_to_stop) || context_.pool.gathering()) return;
  const bool is_stagnant = reservation_ && now - reservation_->since >= kStagnantAfter;
  if (due.empty() && !is_stagnant) return;
  Placement placement = survey();
  if (is_stagnant && make_way(running, placement)) return;
  if (now < moved_ + kBetweenMoves) return;
  const auto moves = [&](Run* run) {
    const InHand in_hand(context_.host, run->record().id);
    return replan(context_, *run, cluster_, placement);
  };
  if (std::ranges::any_of(due, moves)) moved_ = now;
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
    if (survey().usable() == 0) return;
    partition::Target target = partition::first_workers(*cluster_, width);
    target.use_every_worker = submission.workers.has_value();
    context_.plans.forecast(source, context_.plans.forecast_like(source, target), requester, [](const auto&) {});
  });
}

bool Admission::make_way(const std::vector<Run*>& running, const Placement& placement) {
  std::vector<Blocked> waiting = blocked_;
  std::erase_if(waiting, [&](const Blocked& blocked) { return context_.queue.head(blocked.user) != blocked.run; });
  if (waiting.empty() || waiting.front().run != reservation_->run) return false;
  const Blocked* first = set_aside_for_one(context_, waiting, running, placement);
  if (first == nullptr) return false;
  reservation_ = {first->user, first->run, context_.now(), first->demand.width, /*firm=*/true};
  return true;
}

/// Usage alone could pass a run over for ever. This is rare enough to leave the shares as they are.
void Admission::promote_overdue(Instant now) {
  if (blocked_.empty() || now - promoted_ < kOverdue || (reservation_ && reservation_->firm)) return;
  const Blocked& longest = *std::ranges::max_element(blocked_, {}, [&](const Blocked& blocked) {
    // The wider a run is, the less likely it is to find room by chance.
    const double weight = blocked.demand.width * *context_.limits_of(blocked.user).share;
    return now - blocked.since < kOverdue ? 0 : weight * to_seconds(now - blocked.since);
  });
  if (now - longest.since < kOverdue) return;
  reservation_ = {longest.user, longest.run, now, longest.demand.width, /*firm=*/true};
  promoted_ = now;
}

Placement Admission::placement_on(const std::vector<Worker*>& usable) {
  const bool several_machines = !usable.empty() && usable.front()->hello.machine != usable.back()->hello.machine;
  context_.pool.update_speeds();
  return {context_.pool, usable, slots_for(context_.policy, several_machines)};
}

Placement Admission::survey() {
  Placement placement = placement_on(context_.pool.usable(context_.now()));
  partition::Target cluster = context_.pool.target_for(placement.largest_first());
  if (!cluster_ || *cluster_ != cluster) cluster_ = std::make_shared<partition::Target>(std::move(cluster));
  return placement;
}

/// 0 if that isn't known yet.
uint32_t Admission::width_of(Run& run, Placement& placement) const {
  return run.most_workers() && run.last_forecast() != nullptr
             ? best_offer(context_, run, *run.last_forecast(), placement).demand.width
             : 0;
}

Admission::Turn Admission::turn_of(const std::string& user) const {
  return {context_.slots.usage(user) / *context_.limits_of(user).share, *context_.queue.head(user), user};
}

Admission::Try Admission::try_to_start(Run& run, Placement& placement) {
  const InHand in_hand(context_.host, run.record().id);
  const auto wait = [&](std::string reason, Try result = {Outcome::waits, {}}) {
    run.wait_because(std::move(reason));
    return result;
  };
  const auto not_ready = [&] { return Try{has_ended(run.record().state) ? Outcome::left_queue : Outcome::waits}; };
  const std::optional<uint32_t> most = run.most_workers();
  if (!most) return not_ready();
  if (context_.suspects.must_wait(run.record().id)) {
    return wait("its workers keep failing, and another of their runs is being tried without it");
  }

  const std::string& user = run.record().user;
  const uint32_t allowed = *context_.limits_of(user).max_workers;
  const uint32_t wanted = std::min(*most, allowed);
  const auto widest = widest_for(run, wanted, placement);
  if (widest == 0) return wait("no worker is available");
  if (context_.pool.gathering() && (widest < wanted || run.lacks_holders())) return wait("workers are still joining");
  const Forecast* forecast = run.forecast(cluster_, widest);
  if (forecast == nullptr) return not_ready();

  const Offer offer = best_offer(context_, run, *forecast, placement);
  const Demand& demand = offer.demand;
  if (!run.restarting() && uint64_t{context_.slots.held(user)} + demand.width > allowed) {
    return wait(fmt::format("its user may use at most {} workers at once", allowed));
  }
  if (placement.large_enough(demand) < demand.width) return settle_too_large(run, demand, wanted, placement);
  SlotClass slot_class = run.restarting() ? SlotClass::restart : SlotClass::normal;
  std::vector<Worker*> workers = placement.choose(demand, slot_class, offer.holders);
  if (workers.empty() && may_go_express(run, demand))
    workers = placement.choose(demand, slot_class = SlotClass::express);
  if (workers.empty()) {
    const Shortage shortage = placement.shortage(demand, run.restarting() ? SlotClass::restart : SlotClass::normal);
    return wait(in_words(shortage, demand), {Outcome::waits_for_room, demand});
  }
  if (slot_class == SlotClass::normal && !set_aside_.empty() && run.may_stay_put_beyond(kLongestTurn)) {
    Placement after_them = placement;
    for (const auto& [id, theirs] : set_aside_) after_them.reserve(theirs);
    workers = after_them.choose(demand, slot_class);
    if (workers.empty()) return wait("it has no checkpoints, so runs that were set aside get the room first");
  }
  set_aside_.erase(run.record().id);
  run.start(workers, slot_class, placement);
  return {Outcome::left_queue};
}

/// Workers that are away may bring the memory back. Otherwise waiting is of no use.
Admission::Try Admission::settle_too_large(Run& run, const Demand& demand, uint32_t wanted,
                                           const Placement& placement) {
  if (widest_for(run, wanted, placement) < std::min<size_t>(wanted, placement.usable())) {
    run.take_every_worker();
    context_.admission_due = true;
    return {};
  }
  uint64_t largest = 0;
  size_t large_enough = 0;
  for (const auto& [id, worker] : context_.pool.all()) {
    largest = std::max(largest, worker.hello.memory_bytes);
    if (worker.hello.memory_bytes >= demand.bytes) ++large_enough;
  }
  const std::string need = fmt::format(
      "it needs {} of memory on each of {} workers, even with windows of 1, and {} have that much (the largest has {})",
      in_mebibytes(demand.bytes), demand.width, placement.large_enough(demand), in_mebibytes(largest));
  const bool could_widen = demand.width < wanted && context_.pool.all().size() > placement.usable();
  if (could_widen || large_enough >= demand.width || context_.pool.gathering()) {
    run.wait_because(need + "; it waits for more workers");
    return {};
  }
  run.end(RunState::failed, need, /*resumable=*/true);
  return {Outcome::left_queue};
}

bool Admission::may_go_express(const Run& run, const Demand& demand) const {
  return demand.width <= context_.policy.express_workers && context_.slots.held(run.record().user) == 0;
}

}  // namespace loomsplit::coordinator
