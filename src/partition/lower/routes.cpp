#include "partition/lower/routes.h"

#include <algorithm>
#include <map>
#include <set>

#include "partition/common/forecast_branches.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

/// Nor does it where every worker has many, as with a deep halo, unless they all read the same values.
bool is_broadcast(const RankSet& readers, const RankSet& busy) {
  if (readers.count() <= kMostNeighbours) return false;
  const size_t busy_readers = (readers & busy).count();
  return 2 * busy_readers < readers.count() || busy.count() - busy_readers <= 1;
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
      value.op == Op::pack_changes || link.byte_ns * static_cast<double>(value.type.bytes()) > 1000 * link.latency_us;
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

/// By the body of each loop with a forecast: the workers that send scalars there to other machines, and those machines
/// with their own.
using Tellers = std::map<RegionId, std::map<Rank, std::set<uint32_t>>>;

Tellers find_tellers(const Graph& graph, const Participants& participants, const Target& target) {
  Tellers tellers;
  for (const Branch& branch : graph.branches) {
    const std::optional<ForecastBranch> form = ForecastBranch::of(graph[branch.node]);
    if (form && form->kind == ForecastBranch::Kind::trusting && target.machine_count() > 1)
      tellers.try_emplace(graph[branch.node].region);
  }
  if (tellers.empty()) return tellers;
  for (const auto& [value, readers] : participants.remote_readers) {
    const Node& node = graph[value];
    const auto body = tellers.find(node.region);
    if (body == tellers.end() || !is_tiny(node) || node.type.dtype == DType::boolean) continue;
    const uint32_t home = target.machines[node.rank];
    for (const Rank reader : ranks_in(readers)) {
      if (target.machines[reader] != home) body->second[node.rank].insert({home, target.machines[reader]});
    }
  }
  return tellers;
}

/// A forecast's predicates come from one worker, and its scalars from each hub of its sums. A hub needs the former to
/// make the latter, so by any other tree they would take a hop more.
std::optional<Tree> by_hubs(const Graph& graph, const Node& predicate, RankSet readers, const Tellers& tellers,
                            const Target& target) {
  if (predicate.region == kRootRegion || predicate.type.dtype != DType::boolean || !is_tiny(predicate))
    return std::nullopt;
  const Node& owner = graph[graph.regions[predicate.region].owner];
  const auto hubs = owner.op == Op::loop ? tellers.find(graph.loops[loop_id_of(owner)].body) : tellers.end();
  if (hubs == tellers.end() || hubs->second.size() < 2 || 2 * hubs->second.size() > target.machine_count())
    return std::nullopt;
  RankSet heads;
  for (const auto& [hub, told] : hubs->second) {
    if (hub != predicate.rank && !readers[hub]) return std::nullopt;
    heads.set(hub), readers.reset(hub);
  }
  Tree tree = star(predicate.rank, heads);
  for (const auto& [hub, told] : hubs->second) {
    RankSet served;
    for (const Rank rank : ranks_in(readers)) {
      if (told.contains(target.machines[rank])) served.set(rank), readers.reset(rank);
    }
    std::ranges::copy(span(target, hub, served, 0), std::back_inserter(tree));
  }
  return readers.none() ? std::optional(std::move(tree)) : std::nullopt;
}

}  // namespace

bool posts_in(LoopId loop, const Participants& participants, const Target& target) {
  return target.has_bulletin() && participants.of_loop[loop].count() == target.machines.size();
}

void add_routes(const Graph& graph, const Participants& participants, const Target& target,
                std::vector<LoweredWorker>& workers) {
  const std::vector<RankSet> busy = find_busy_workers(graph, participants);
  const Tellers tellers = find_tellers(graph, participants, target);
  std::vector<uint32_t> posts(graph.loops.size());
  std::vector<NodeId> values;
  for (const auto& [value, readers] : participants.remote_readers) values.push_back(value);
  std::ranges::sort(values);  // So that equal graphs number their posts alike.
  for (const NodeId value : values) {
    const RankSet& readers = participants.remote_readers.at(value);
    const Node& node = graph[value];
    const plan::FrameId frame = frame_of_region(graph, node.region);
    const bool is_posted = frame != plan::kRootFrame && 2 * readers.count() > workers.size() &&
                           node.type.bytes() <= kSmallBytes && posts_in(plan::loop_of(frame), participants, target);
    const auto post = is_posted ? std::optional(posts[plan::loop_of(frame)]++) : std::nullopt;
    std::optional<Tree> tree = is_posted ? star(node.rank, readers) : by_hubs(graph, node, readers, tellers, target);
    if (!tree) tree = route(node, readers, busy[node.region], target);
    for (const auto [from, to] : *tree) {
      const plan::SlotId arrival = workers[to].slot_of.at(value);
      plan::Slot& sent = workers[from].frame(frame).slots[workers[from].slot_of.at(value)];
      plan::Slot& received = workers[to].frame(frame).slots[arrival];
      sent.sends.push_back({to, arrival});
      received.sender = from;
      sent.post = received.post = post;
    }
  }
}

}  // namespace loomsplit::partition
