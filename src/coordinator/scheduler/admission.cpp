#include "coordinator/scheduler/admission.h"

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

/// A run whose iteration is longer than this may as well take the least busy workers of any machines.
constexpr double kRoundTripsNotMinded = 50;
/// A queue may be gone long before a run ends, so a longer one counts for no more.
constexpr double kMostWaitingAWorker = 4;
/// A run that has had no room for this long may take the reservation out of turn, and one may do so this often.
constexpr Duration kOverdue = std::chrono::seconds(10);
/// How many of its user's runs are tried behind the one that has the reservation.
constexpr size_t kLookAhead = 4;
constexpr Duration kReviewEvery = std::chrono::milliseconds(250);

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
  const std::vector<Worker*> usable = context_.pool.usable(now);
  const bool several_machines = !usable.empty() && usable.front()->hello.machine != usable.back()->hello.machine;
  context_.pool.update_speeds();
  Placement placement(context_.pool, usable, slots_for(context_.policy, several_machines));
  survey(placement);
  for (Run* run : restarts) {
    const Try result = try_to_start(*run, placement);
    if (result.outcome == Outcome::waits_for_room) placement.reserve(result.demand);
  }

  std::set<Turn> turns;
  for (const std::string& user : context_.queue.waiting_users()) turns.insert(turn_of(user, now));
  promote_overdue(now);
  std::optional<Reservation> standing = std::exchange(reservation_, std::nullopt);
  if (standing && context_.queue.head(standing->user) != standing->run &&
      (standing->firm || !context_.queue.head(standing->user)))
    standing.reset();
  blocked_.clear();

  while (!turns.empty()) {
    Turn turn = *turns.begin();
    std::optional<Reservation> held;
    if (standing &&
        (standing->firm || turn.user == standing->user || width_of(run_(turn.head), placement) < standing->width)) {
      held = std::exchange(standing, std::nullopt);
      turn = turn_of(held->user, now);
    }
    turns.erase(turn);
    Run& run = run_(turn.head);
    const Try result = try_to_start(run, placement);
    if (result.outcome == Outcome::left_queue && context_.queue.head(turn.user)) turns.insert(turn_of(turn.user, now));
    const bool keeps = held && held->run == turn.head;
    if (result.outcome != Outcome::waits_for_room) continue;
    blocked_.push_back({turn.head, turn.user, result.demand, run.lacks_room_since(now)});
    if (reservation_) continue;
    reservation_ = keeps ? held : Reservation{turn.user, turn.head, now};
    reservation_->width = result.demand.width;
    placement.reserve(result.demand);
  }
  if (!reservation_) return;
  for (const RunId id : context_.queue.first(reservation_->user, 1 + kLookAhead)) {
    // They add to its user's usage, which mustn't cost it its turn.
    if (id != reservation_->run && try_to_start(run_(id), placement).outcome == Outcome::left_queue) {
      reservation_->firm = true;
    }
  }
}

void Admission::tick() {
  const Instant now = context_.now();
  if (blocked_.empty() || context_.queue.size() == 0 || now < next_review_) return;
  next_review_ = now + kReviewEvery;
  context_.admission_due = true;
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

void Admission::survey(const Placement& placement) {
  partition::Target cluster = context_.pool.target_for(placement.largest_first());
  if (!cluster_ || *cluster_ != cluster) cluster_ = std::make_shared<partition::Target>(std::move(cluster));
}

/// 0 if that isn't known yet.
uint32_t Admission::width_of(Run& run, Placement& placement) const {
  return run.most_workers() && run.last_forecast() != nullptr
             ? choose_demand(run, *run.last_forecast(), placement).width
             : 0;
}

Admission::Turn Admission::turn_of(const std::string& user, Instant now) const {
  return {context_.queue.usage(user, now) / *context_.limits_of(user).share, *context_.queue.head(user), user};
}

Admission::Try Admission::try_to_start(Run& run, Placement& placement) {
  const auto wait = [&](std::string reason, Try result = {Outcome::waits, {}}) {
    run.wait_because(std::move(reason));
    return result;
  };
  const auto not_ready = [&] { return Try{has_ended(run.record().state) ? Outcome::left_queue : Outcome::waits}; };
  const std::optional<uint32_t> most = run.most_workers();
  if (!most) return not_ready();

  const std::string& user = run.record().user;
  const uint32_t allowed = *context_.limits_of(user).max_workers;
  const uint32_t wanted = std::min(*most, allowed);
  const auto widest = static_cast<uint32_t>(std::min<size_t>(wanted, placement.usable()));
  if (widest == 0) return wait("no worker is available");
  if (widest < wanted && context_.pool.gathering()) return wait("workers are still joining");
  const Forecast* forecast = run.forecast(cluster_, widest);
  if (forecast == nullptr) return not_ready();

  const Demand demand = choose_demand(run, *forecast, placement);
  if (!run.restarting() && uint64_t{context_.queue.held(user)} + demand.width > allowed) {
    return wait(fmt::format("its user may use at most {} workers at once", allowed));
  }
  if (placement.large_enough(demand) < demand.width) return settle_too_large(run, demand, wanted, placement);
  Lane lane = run.restarting() ? Lane::restart : Lane::normal;
  std::vector<Worker*> workers = placement.choose(demand, lane);
  if (workers.empty() && may_go_express(run, demand)) workers = placement.choose(demand, lane = Lane::express);
  if (workers.empty()) {
    const Shortage shortage = placement.shortage(demand, run.restarting() ? Lane::restart : Lane::normal);
    return wait(in_words(shortage, demand), {Outcome::waits_for_room, demand});
  }
  run.start(std::move(workers), lane, placement);
  return {Outcome::left_queue};
}

/// A candidate costs its own time, which grows with the runs whose workers it would share, and the time that it would
/// take from those and from the runs that wait.
Demand Admission::choose_demand(const Run& run, const Forecast& forecast, Placement& placement) const {
  const auto workers = static_cast<double>(placement.usable());
  const auto waiting = static_cast<double>(context_.queue.size() - (run.restarting() ? 0 : 1));
  std::vector<Demand> demands;
  std::vector<double> costs;
  for (const partition::Candidate& candidate : forecast.candidates) {
    const partition::Prediction& time = candidate.prediction;
    const uint32_t width = std::clamp<size_t>(placement.usable(), 1, candidate.width());
    const bool minds_the_network = time.iteration < kRoundTripsNotMinded * 1e-6 * context_.pool.round_trip_us();
    Demand& demand = demands.emplace_back(
        Demand{width, run.needed_bytes(width), minds_the_network && candidate.target.machine_count() == 1});
    if (placement.large_enough(demand) < width) demand.one_machine = false;
    const bool fits = candidate.fits() && placement.large_enough(demand) >= width;
    const auto sharers = static_cast<double>(placement.crowd(demand));
    const double harm =
        (sharers / placement.usual_width() + std::min(waiting / workers, kMostWaitingAWorker)) * width * time.busiest;
    costs.push_back(fits ? time.total() + sharers * time.busiest + harm : std::numeric_limits<double>::infinity());
  }
  return demands[partition::cheapest(costs)];
}

/// Workers that are away may bring the memory back. Otherwise waiting is of no use.
Admission::Try Admission::settle_too_large(Run& run, const Demand& demand, uint32_t wanted,
                                           const Placement& placement) {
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
  return demand.width <= context_.policy.express_workers && context_.queue.held(run.record().user) == 0;
}

}  // namespace loomsplit::coordinator
