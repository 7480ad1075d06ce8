#include "coordinator/scheduler/checkpoints/copies.h"

#include <algorithm>

#include "coordinator/scheduler/checkpoints/checkpoints.h"

namespace loomsplit::coordinator {
namespace {

bool has_room(const Room& room, uint64_t bytes, const CopyFilter& replaces) {
  uint64_t needed = room.used_bytes() + bytes;
  for (const Worker* worker : room.workers()) {
    for (const auto& [id, copy] : worker->copies) needed -= room.is_spare(copy) && replaces(id) ? copy.bytes : 0;
  }
  return needed <= room.memory_bytes();
}

}  // namespace

protocol::CopyId copy_id(RunId run, const QuickCheckpoint& checkpoint, plan::Rank rank) {
  return {{run, checkpoint.attempt}, checkpoint.name, rank};
}

std::optional<Holders> find_holders(FleetContext& context, RunId run, const QuickCheckpoint& checkpoint) {
  const protocol::CopyId first = copy_id(run, checkpoint, 0);
  const Instant now = context.now();
  Holders holders;
  for (const auto& [name, holder] : context.pool.holders(run)) {
    Worker& worker = *holder;
    if (worker.suspect(now)) continue;
    for (auto held = worker.copies.lower_bound(first); held != worker.copies.end(); ++held) {
      const auto& [id, copy] = *held;
      if (id.attempt != first.attempt || id.name != first.name) break;
      if (!copy.whole || !checkpoint.keepers.contains({id.rank, worker.mark})) continue;
      std::vector<Worker*>& list = holders[id.rank];
      list.insert(copy.own ? list.begin() : list.end(), &worker);
    }
  }
  if (holders.size() < checkpoint.pieces->size()) return std::nullopt;
  return holders;
}

std::optional<Holders> find_sources(FleetContext& context, RunId run, const QuickCheckpoint& checkpoint) {
  std::optional<Holders> holders = find_holders(context, run, checkpoint);
  if (!holders) return std::nullopt;
  for (auto& [rank, workers] : *holders) {
    std::erase_if(workers, [&](const Worker* worker) { return context.pool.evidence().shuns(worker->hello); });
    if (workers.empty()) return std::nullopt;
  }
  return holders;
}

std::optional<std::vector<Worker*>> choose_partners(FleetContext& context, RunId run,
                                                    const std::vector<Sender>& senders, const CopyFilter& replaces) {
  const auto choose = [&](Apart apart) -> std::optional<std::vector<Worker*>> {
    auto partners = pair_up(senders, *context.pool.roster(context.now()), apart, run);
    if (!partners) return std::nullopt;
    std::map<Room, uint64_t> bytes_in;
    for (size_t index = 0; const auto& [sender, bytes, team] : senders) {
      bytes_in[Room(*sender, team)] += bytes;  // Its plan has room for the next.
      bytes_in[Room(*(*partners)[index++], team)] += 2 * bytes;
    }
    for (const auto& [room, bytes] : bytes_in) {
      if (!has_room(room, bytes, replaces)) return std::nullopt;
    }
    return partners;
  };
  const bool has_racks =
      std::ranges::any_of(senders, [](const Sender& one) { return !one.worker->hello.rack.empty(); });
  if (auto partners = has_racks ? choose(Apart::racks) : std::nullopt) return partners;
  return choose(Apart::machines);
}

std::vector<Sender> with_stand_ins(FleetContext& context, RunId run, std::vector<Sender> senders) {
  const RosterPtr usable = context.pool.roster(context.now());
  const CopyFilter none = [](const protocol::CopyId& /*id*/) { return false; };
  std::map<const Machine*, size_t> seats;
  std::map<const Worker*, uint64_t> bytes;
  const auto demerit = [&](const Worker* one) {
    return std::tuple(seats[one->machine] / one->machine->workers.size(), one->assignments.contains(run), bytes[one]);
  };
  for (Sender& sender : senders) {
    if (!sender.worker->is_leaving()) continue;
    Worker* best = nullptr;
    for (Worker* other : usable->workers) {
      // Twice the room, since the next plan may give it a larger share.
      if (other->machine != sender.worker->machine && (best == nullptr || demerit(other) < demerit(best)) &&
          has_room(Room(*other, sender.team), 2 * (bytes[other] + sender.bytes), none))
        best = other;
    }
    if (best == nullptr) continue;
    seats[best->machine] += sender.team;
    bytes[best] += sender.bytes;
    sender.worker = best;
  }
  return senders;
}

void drop_copies(FleetContext& context, Worker& worker,
                 const std::function<bool(const protocol::CopyId&, const HeldCopy&)>& goes) {
  std::erase_if(worker.copies, [&](const auto& entry) {
    if (!goes(entry.first, entry.second)) return false;
    context.host.send(worker.channel, protocol::DropCopy{entry.first});
    return true;
  });
}

uint64_t bytes_of_copies(const Worker& worker, RunId run) {
  uint64_t bytes = 0;
  for (const auto& [id, copy] : worker.copies)
    bytes += id.attempt.run == run && !copy.planned ? copy.bytes / copy.team : 0;
  return bytes;
}

}  // namespace loomsplit::coordinator
