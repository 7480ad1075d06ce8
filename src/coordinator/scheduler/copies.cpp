#include "coordinator/scheduler/copies.h"

#include <algorithm>

#include "coordinator/scheduler/checkpoints.h"

namespace loomsplit::coordinator {
namespace {

using Machines = std::map<std::string_view, std::vector<Worker*>>;

Machines by_machine(const std::vector<Worker*>& workers) {
  Machines machines;
  for (Worker* worker : workers) machines[worker->hello.machine].push_back(worker);
  return machines;
}

/// The old checkpoint stays until the new one is whole, and then goes.
bool has_room_twice(const Worker& worker, RunId run, const runtime::CheckpointName& name, uint64_t bytes) {
  uint64_t needed = worker.planned_bytes() + 2 * bytes;
  for (const auto& [id, copy] : worker.copies) {
    if (copy.spare() && !(id.attempt.run == run && same_instance(id.name, name))) needed += copy.bytes;
  }
  return needed <= worker.hello.memory_bytes;
}

}  // namespace

protocol::CopyId copy_id(RunId run, const QuickCheckpoint& checkpoint, plan::Rank rank) {
  return {{run, checkpoint.attempt}, checkpoint.name, rank};
}

std::optional<Holders> find_holders(Context& context, RunId run, const QuickCheckpoint& checkpoint) {
  const protocol::CopyId first = copy_id(run, checkpoint, 0);
  const Instant now = context.now();
  Holders holders;
  for (auto& [name, worker] : context.pool.all()) {
    if (worker.suspect(now)) continue;
    for (auto held = worker.copies.lower_bound(first); held != worker.copies.end(); ++held) {
      const auto& [id, copy] = *held;
      if (id.attempt != first.attempt || id.name != first.name) break;
      if (!copy.whole || !checkpoint.pieces->contains(id.rank)) continue;
      std::vector<Worker*>& list = holders[id.rank];
      list.insert(copy.own ? list.begin() : list.end(), &worker);
    }
  }
  if (holders.size() < checkpoint.pieces->size()) return std::nullopt;
  return holders;
}

std::optional<std::vector<Worker*>> choose_partners(Context& context, RunId run, const runtime::CheckpointName& name,
                                                    const std::vector<Sender>& senders) {
  const std::vector<Worker*> usable = context.pool.usable(context.now());
  std::set<const Worker*> sending;
  for (const Sender& sender : senders) sending.insert(sender.worker);
  std::vector<Worker*> involved;
  std::ranges::copy_if(usable, std::back_inserter(involved), [&](Worker* worker) { return sending.contains(worker); });
  Machines machines = by_machine(involved);
  if (machines.size() < 2) machines = by_machine(usable);
  if (machines.size() < 2 && involved.size() > 1) machines = by_machine(involved);

  std::vector<Worker*> partners;
  std::map<Worker*, uint64_t> bytes_on;
  std::map<std::string_view, size_t> turns;
  for (const auto& [sender, bytes] : senders) {
    if (machines.empty()) return std::nullopt;
    auto next = machines.upper_bound(sender->hello.machine);
    const auto& [machine, workers] = next == machines.end() ? *machines.begin() : *next;
    const auto place = std::ranges::find(workers, sender);
    // Runs start their turns at different places, so that narrow ones don't all choose one worker.
    const size_t turn = place != workers.end() ? place - workers.begin() + 1 : run + turns[machine]++;
    Worker* partner = partners.emplace_back(workers[turn % workers.size()]);
    if (partner == sender) return std::nullopt;
    bytes_on[sender] += bytes;
    bytes_on[partner] += bytes;
  }
  for (const auto& [worker, bytes] : bytes_on) {
    if (!has_room_twice(*worker, run, name, bytes)) return std::nullopt;
  }
  return partners;
}

void drop_copies(Context& context, Worker& worker,
                 const std::function<bool(const protocol::CopyId&, const HeldCopy&)>& goes) {
  std::erase_if(worker.copies, [&](const auto& entry) {
    if (!goes(entry.first, entry.second)) return false;
    context.host.send(worker.channel, protocol::DropCopy{entry.first});
    return true;
  });
}

void make_room(Context& context, Worker& worker) {
  uint64_t needed = worker.planned_bytes() + worker.spare_bytes();
  drop_copies(context, worker, [&](const protocol::CopyId& /*id*/, const HeldCopy& copy) {
    if (!copy.spare() || needed <= worker.hello.memory_bytes) return false;
    needed -= copy.bytes;
    return true;
  });
}

}  // namespace loomsplit::coordinator
