#include "coordinator/scheduler/fleet/lapses.h"

namespace loomsplit::coordinator {
namespace {

/// Peers call a worker quiet after as long.
constexpr Duration kAbsentAfter = 2 * protocol::kHeartbeatPeriod;

}  // namespace

void LapseWatch::greet(const protocol::Hello& hello, WorkerPool& pool, Instant now) {
  const auto found = open_.find(hello.machine);
  const Worker* known = pool.find(hello.id);
  if (found == open_.end() || known == nullptr || known->mark != mark_of(hello)) return;
  if (Lapse& lapse = found->second; !lapse.is_shared && !std::exchange(lapse.is_noted, true))
    pool.evidence().note_lapse(hello.machine, now - lapse.began, /*was_lost=*/true, pool.machines().size(), now);
}

void LapseWatch::tick(WorkerPool& pool, Instant now) {
  std::map<std::string, size_t> witnesses;
  for (const auto& [listener, quiet] : named_machines(pool.by_id(), &Worker::quiet_peers, now)) ++witnesses[quiet];
  const auto is_absent = [&](const Worker& worker) {
    // A single witness may itself be the absent one.
    const auto named = witnesses.find(worker.hello.machine);
    return now - worker.heard > kAbsentAfter || (named != witnesses.end() && named->second > 1);
  };
  for (const Worker* worker : pool.by_id()) {
    if (worker->connected() && is_absent(*worker))
      open_.try_emplace(worker->hello.machine, Lapse{worker->hello.id, worker->mark, now - kAbsentAfter});
  }

  const size_t machines = pool.machines().size();
  const bool are_most = 2 * open_.size() > machines;
  for (auto& [machine, lapse] : std::exchange(open_, {})) {
    const Worker* worker = pool.find(lapse.worker);
    if (worker == nullptr || worker->mark != lapse.mark) continue;
    lapse.held_up_peers |= witnesses.contains(machine);
    lapse.is_shared |= are_most;
    if (!worker->connected() || is_absent(*worker)) {
      open_.emplace(machine, std::move(lapse));
    } else if (!lapse.is_shared && !lapse.is_noted && (lapse.held_up_peers || worker->slowdown > 1)) {
      // Heartbeats alone may just have been held up. They only keep a machine out that is out already.
      pool.evidence().note_lapse(machine, now - lapse.began, /*was_lost=*/false, machines, now);
    }
  }
}

}  // namespace loomsplit::coordinator
