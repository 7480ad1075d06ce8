#include "coordinator/scheduler/fleet/handover.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

using namespace std::chrono_literals;

/// A worker calls five times a second.
constexpr Duration kCallingFor = 300ms;
constexpr Duration kFreshFor = 1s;
/// Longer than calls and reports stay fresh, so that what has just healed moves nothing.
constexpr Duration kBetterFor = 2s;
/// A worker calls every coordinator until it has joined, and is still listed for this long after that.
constexpr Duration kListedFor = kFreshFor + 2 * kReachPeriod;

bool has_namesake(const Worker& worker, Instant now) {
  return worker.namesake_heard && now - *worker.namesake_heard < protocol::kSilenceTimeout;
}

/// Workers that are turned away call the others too, under the ids of those that serve.
void overlook_namesakes(std::vector<StrandedWorker>& stranded, WorkerPool& pool, Instant now) {
  if (stranded.empty()) return;
  std::set<std::string> machines;
  for (const auto& [id, worker] : pool.all()) {
    if (has_namesake(worker, now) && worker.connected() && !worker.suspect(now)) machines.insert(worker.hello.machine);
  }
  std::erase_if(stranded, [&](const StrandedWorker& worker) { return machines.contains(worker.machine); });
}

/// A crowd takes seconds to join, and meanwhile calls all coordinators. A successor would have to begin again.
bool are_joining(size_t crowd, WorkerPool& pool, Instant now) {
  constexpr Duration kSlowestJoining = 60s;
  const auto has_just_joined = [&](const Worker* worker) { return now - worker->joined < kListedFor; };
  return std::cmp_greater_equal(std::ranges::count_if(pool.by_id(), has_just_joined) * (kSlowestJoining / kListedFor),
                                crowd);
}

bool lists(const call::Reach& reach, const protocol::WorkerId& worker) {
  return std::ranges::binary_search(reach.stranded, worker, {}, &StrandedWorker::id);
}

}  // namespace

void Callers::hear(const protocol::Hello& hello, Instant now) {
  if (hello.build == protocol::this_build()) hear(hello.id, hello.machine, hello.incarnation, now);
}

void Callers::hear(const protocol::WorkerId& id, const std::string& machine, uint64_t incarnation, Instant now) {
  Calls& calls = calls_[id];
  if (calls.incarnation != incarnation || now - calls.last > kFreshFor) {
    calls = {.machine = machine, .incarnation = incarnation, .first = now};
  }
  calls.last = now;
}

std::vector<StrandedWorker> Callers::stranded(Instant now) {
  std::erase_if(calls_, [&](const auto& entry) { return now - entry.second.last > kFreshFor; });
  std::vector<StrandedWorker> workers;
  for (const auto& [id, calls] : calls_) {
    if (calls.last - calls.first >= kCallingFor) workers.push_back({id, calls.machine});
  }
  return workers;
}

bool Handover::Rival::is_fresh(Instant now) const { return now - heard <= kFreshFor; }

std::optional<Successor> Handover::hear(call::Reach reach, Instant now) {
  if (!reach.elected) {
    overlook_namesakes(reach.stranded, pool_, now);
    std::erase_if(waiting_, [&](const auto& entry) { return now - entry.second > kFreshFor; });
    std::erase_if(reach.stranded, [&](const StrandedWorker& worker) { return waiting_.contains(worker.machine); });
    Rival& rival = rivals_[reach.name];
    const Instant since = rival.is_fresh(now) ? rival.better_since.value_or(now) : now;
    rival = {.reach = std::move(reach), .heard = now};
    if (advantage_of(rival.reach, now)) rival.better_since = since;
    return std::nullopt;
  }
  own_ = std::move(reach);
  rivals_.erase(own_.name);
  const auto merit = [](const Rival* rival) {
    return std::pair(-int64_t{rival->reach.store_shortfall}, rival->reach.stranded.size());
  };
  const Rival* best = nullptr;
  for (const auto& [name, rival] : rivals_) {
    const bool proven = rival.is_fresh(now) && rival.better_since && rival.heard - *rival.better_since >= kBetterFor;
    if (proven && (best == nullptr || merit(&rival) > merit(best))) best = &rival;
  }
  const std::optional<std::string> reason = best != nullptr ? advantage_of(best->reach, now) : std::nullopt;
  if (!reason) return std::nullopt;
  return Successor{best->reach.name, best->reach.address, *reason};
}

/// The store comes first, since without it no run starts or ends on any number of workers.
std::optional<std::string> Handover::advantage_of(const call::Reach& rival, Instant now) const {
  if (rival.store_shortfall > own_.store_shortfall) return std::nullopt;
  if (rival.store_shortfall < own_.store_shortfall) {
    return fmt::format("the scheduler is cut off from storage nodes that {} reaches", rival.name);
  }
  return outnumbering(rival, now);
}

std::optional<std::string> Handover::outnumbering(const call::Reach& rival, Instant now) const {
  if (rival.stranded.size() > kManyWorkers && are_joining(rival.stranded.size(), pool_, now)) return std::nullopt;
  const auto has_just_joined = [&](const protocol::WorkerId& id) {
    const auto found = pool_.all().find(id);
    return found != pool_.all().end() && now - found->second.joined < kListedFor;
  };
  const auto stranded = std::ranges::count_if(rival.stranded, [&](const StrandedWorker& worker) {
    return !pool_.evidence().is_drained(worker.id, worker.machine) && !has_just_joined(worker.id);
  });
  if (stranded == 0) return std::nullopt;
  const auto served = std::ranges::count_if(pool_.all(), [&](const auto& entry) {
    const auto& [id, worker] = entry;
    return worker.connected() && !worker.drained && !worker.suspect(now) && (!lists(rival, id) || has_just_joined(id));
  });
  if (stranded <= served) return std::nullopt;
  return fmt::format("the scheduler reaches {} workers, and is cut off from {} that reach {}", served, stranded,
                     rival.name);
}

bool Handover::is_stranded(const protocol::WorkerId& worker, Instant now) const {
  return std::ranges::any_of(
      rivals_, [&](const auto& entry) { return entry.second.is_fresh(now) && lists(entry.second.reach, worker); });
}

bool Handover::most_are_stranded(Instant now) const {
  return std::ranges::any_of(rivals_, [&](const auto& entry) {
    return entry.second.is_fresh(now) && outnumbering(entry.second.reach, now).has_value();
  });
}

void Handover::describe(Census& census, Instant now) const {
  std::set<protocol::WorkerId> cut_off;
  for (const auto& [name, rival] : rivals_) {
    if (!rival.is_fresh(now)) continue;
    const bool lasts = rival.better_since && now - *rival.better_since > kListedFor;
    if (lasts) census.outdone = advantage_of(rival.reach, now).value_or(census.outdone);
    for (const StrandedWorker& stranded : rival.reach.stranded) {
      const Worker* worker = pool_.find(stranded.id);
      if (worker == nullptr || !worker->connected() || worker->suspect(now)) cut_off.insert(stranded.id);
    }
  }
  if (!cut_off.empty()) {
    census.problems.push_back(fmt::format("{} workers, such as {}, reach another coordinator but not the scheduler",
                                          cut_off.size(), *cut_off.begin()));
  } else if (pool_.connected() == 0 && census.unfinished > 0) {
    census.problems.emplace_back("runs are waiting, and there is no worker");
  }
  const auto is_taken = [&](const auto& entry) { return has_namesake(entry.second, now); };
  if (const auto taken = std::ranges::find_if(pool_.all(), is_taken); taken != pool_.all().end()) {
    census.problems.push_back(fmt::format(
        "two machines have the name {}, so one can't join: give it another with --name", taken->second.hello.machine));
  }
  if (own_.silent_nodes.empty()) return;
  census.problems.push_back(fmt::format("the store on {} doesn't answer{}", fmt::join(own_.silent_nodes, ", "),
                                        own_.store_shortfall > 0 ? ", so runs can't start or end" : ""));
}

}  // namespace loomsplit::coordinator
