#include "partition/lower/routes.h"

#include <map>

#include "partition/common/scales.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

/// Nor does it where every worker has many, as with a deep halo, unless they all read the same values.
bool is_broadcast(const RankSet& readers, const RankSet& busy) {
  if (readers.count() <= kMostNeighbours) return false;
  return 2 * (readers & busy).count() < readers.count() || (busy & ~readers).count() <= 1;
}

/// For each region, the homes of values with many readers.
std::vector<RankSet> find_busy_workers(const Graph& graph, const Participants& participants) {
  std::vector<RankSet> busy(graph.regions.size());
  for (const auto& [value, readers] : participants.remote_readers) {
    if (readers.count() > kMostNeighbours) busy[graph[value].region].set(graph[value].rank);
  }
  return busy;
}

Tree route(const Node& value, const RankSet& readers, const RankSet& busy, const Target& target) {
  const Rank home = value.rank;
  if (is_broadcast(readers, busy)) return span(target, home, readers, value.type.bytes());
  // A value crosses to a machine once, if a second copy would hold up the link for longer than a hop takes. Every
  // worker sends parcels at the same time, so even small ones add up.
  const LinkCost& link = target.between_machines;
  const bool is_relayed =
      gives_parcel(value.op) || link.byte_ns * static_cast<double>(value.type.bytes()) > 1000 * link.latency_us;
  std::map<uint32_t, std::vector<Rank>> machines;
  for (const Rank reader : ranks_in(readers)) machines[target.machines[reader]].push_back(reader);
  Tree tree;
  for (const auto& [machine, ranks] : machines) {
    const Rank relay = is_relayed && machine != target.machines[home] ? ranks[home % ranks.size()] : home;
    if (relay != home) tree.push_back({home, relay});
    for (const Rank reader : ranks) {
      if (reader != relay) tree.push_back({relay, reader});
    }
  }
  return tree;
}

}  // namespace

void add_routes(const Graph& graph, const Participants& participants, const Target& target,
                std::vector<LoweredWorker>& workers) {
  const std::vector<RankSet> busy = find_busy_workers(graph, participants);
  for (const auto& [value, readers] : participants.remote_readers) {
    const plan::FrameId frame = frame_of_region(graph, graph[value].region);
    for (const auto [from, to] : route(graph[value], readers, busy[graph[value].region], target)) {
      const plan::SlotId arrival = workers[to].slot_of.at(value);
      workers[to].frame(frame).slots[arrival].sender = from;
      workers[from].frame(frame).slots[workers[from].slot_of.at(value)].sends.push_back({to, arrival});
    }
  }
}

}  // namespace loomsplit::partition
