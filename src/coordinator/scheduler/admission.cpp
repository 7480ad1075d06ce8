#include "coordinator/scheduler/admission.h"

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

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
  round_trip_us_ = several_machines ? 2 * context_.pool.latency_between_machines() : 0;
  Placement placement(usable, slots_for(context_.policy, several_machines));
  for (Run* run : restarts) {
    const Try result = try_to_start(*run, placement);
    if (result.outcome == Outcome::waits_for_room) placement.reserve(result.demand);
  }

  std::set<Turn> turns;
  for (const std::string& user : context_.queue.waiting_users()) turns.insert(turn_of(user, now));
  std::optional<Reservation> standing = std::exchange(reservation_, std::nullopt);
  if (standing && !context_.queue.head(standing->user)) standing.reset();

  while (!turns.empty()) {
    Turn turn = *turns.begin();
    if (standing && (turn.user == standing->user || run_(turn.head).wanted_workers() < standing->width)) {
      turn = turn_of(std::exchange(standing, std::nullopt)->user, now);
    }
    turns.erase(turn);
    const Try result = try_to_start(run_(turn.head), placement);
    if (result.outcome == Outcome::left_queue && context_.queue.head(turn.user)) turns.insert(turn_of(turn.user, now));
    if (result.outcome == Outcome::waits_for_room && !reservation_) {
      reservation_ = {turn.user, result.demand.width};
      placement.reserve(result.demand);
    }
  }
}

Admission::Turn Admission::turn_of(const std::string& user, Instant now) const {
  return {context_.queue.usage(user, now) / *context_.limits_of(user).share, *context_.queue.head(user), user};
}

Admission::Try Admission::try_to_start(Run& run, Placement& placement) {
  const auto wait = [&](std::string reason, Try result = {Outcome::waits, {}}) {
    run.wait_because(std::move(reason));
    return result;
  };
  const std::optional<uint32_t> asked = run.wanted_workers();
  if (!asked) return {has_ended(run.record().state) ? Outcome::left_queue : Outcome::waits};

  const std::string& user = run.record().user;
  const uint32_t allowed = *context_.limits_of(user).max_workers;
  const uint32_t wanted = std::min(*asked, allowed);
  const auto width = static_cast<uint32_t>(std::min<size_t>(wanted, placement.usable()));
  if (width == 0) return wait("no worker is available");
  if (width < wanted && context_.pool.gathering()) return wait("workers are still joining");
  if (!run.restarting() && uint64_t{context_.queue.held(user)} + width > allowed) {
    return wait(fmt::format("its user may use at most {} workers at once", allowed));
  }

  const Demand demand{width, run.needed_bytes(width)};
  if (demand.bytes > 0 && placement.large_enough(demand.bytes) < width) {
    return settle_too_large(run, demand, wanted, placement);
  }
  Lane lane = run.restarting() ? Lane::restart : Lane::normal;
  std::vector<Worker*> workers = find_workers(run, demand, lane, placement);
  if (workers.empty() && may_go_express(run, demand))
    workers = find_workers(run, demand, lane = Lane::express, placement);
  if (workers.empty()) {
    const std::string memory = demand.bytes > 0 ? " and " + in_mebibytes(demand.bytes) : "";
    return wait(fmt::format("it needs a free slot{} on {} workers", memory, width), {Outcome::waits_for_room, demand});
  }
  run.start(std::move(workers), lane, placement);
  return {Outcome::left_queue};
}

/// A run that would mostly wait for the network keeps to one machine. It gives up workers for that only if it left
/// their number to the cluster, and would have had to share them.
std::vector<Worker*> Admission::find_workers(const Run& run, const Demand& demand, Lane lane,
                                             Placement& placement) const {
  if (const std::optional<uint32_t> enough = run.workers_that_outrun(round_trip_us_);
      enough && *enough <= demand.width) {
    const bool must_share = placement.idle() < demand.width;
    const bool may_narrow = must_share && !run.chose_its_width();
    std::vector<Worker*> workers =
        placement.choose_on_one_machine(may_narrow ? *enough : demand.width, demand.width, lane);
    // Otherwise runs would pile up on the one machine that is large enough, beside idle ones.
    if (!workers.empty() && (must_share || speed_on(workers) >= *enough)) return workers;
  }
  return placement.choose(demand, lane);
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
      in_mebibytes(demand.bytes), demand.width, placement.large_enough(demand.bytes), in_mebibytes(largest));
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
