#include "coordinator/scheduler/doubts.h"

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

/// A run that finds no room elsewhere then tries the same machines again.
constexpr Duration kAvoidFor = std::chrono::minutes(1);

}  // namespace

bool Doubts::note(const protocol::Hello& worker, Mishap mishap, Instant now) {
  Doubt& doubt = by_machine_[worker.machine];
  const bool was_avoided = doubt.is_serious() && doubt.workers.contains(worker.id);
  doubt.workers.insert(worker.id);
  doubt.latest = std::move(mishap);
  ++doubt.count;
  noted_ = now;
  return !std::exchange(has_given_in_, false) && !was_avoided && doubt.is_serious();
}

std::set<protocol::WorkerId> Doubts::avoided(Instant now) const {
  std::set<protocol::WorkerId> workers;
  if (has_given_in_ || now - noted_ > kAvoidFor) return workers;
  for (const auto& [machine, doubt] : by_machine_) {
    if (doubt.is_serious()) workers.insert(doubt.workers.begin(), doubt.workers.end());
  }
  return workers;
}

std::set<protocol::WorkerId> Doubts::distrusted(WorkerPool& pool, Instant now) const {
  std::set<protocol::WorkerId> workers = avoided(now);
  for (const auto& [id, mark] : found_faulty_) {
    if (const Worker* worker = pool.find(id); worker != nullptr && worker->mark == mark) workers.insert(id);
  }
  return workers;
}

bool Doubts::is_outlasted_by(Duration attempt_age) const {
  return !by_machine_.empty() && std::ranges::all_of(by_machine_, [&](const auto& entry) {
    return attempt_age > 2 * entry.second.latest.attempt_age + protocol::kHeartbeatPeriod;
  });
}

void Doubts::settle(std::span<Worker* const> crew, WorkerPool& pool, Instant now) {
  has_given_in_ = false;
  for (const auto& [machine, doubt] : std::exchange(by_machine_, {})) {
    const auto is_cleared = [&](const Worker* worker) { return doubt.workers.contains(worker->hello.id); };
    if (!doubt.is_serious() || doubt.latest.fault.empty() || std::ranges::any_of(crew, is_cleared)) continue;
    pool.bench(machine, doubt.workers, doubt.latest.fault, now);
    for (const protocol::WorkerId& id : doubt.workers) {
      if (const Worker* worker = pool.find(id)) found_faulty_[id] = worker->mark;
    }
  }
}

}  // namespace loomsplit::coordinator
