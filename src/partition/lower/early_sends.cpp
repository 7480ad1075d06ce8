#include "partition/lower/early_sends.h"

#include <absl/container/flat_hash_set.h>

#include <cmath>
#include <map>
#include <ranges>

#include "partition/common/cost.h"
#include "partition/common/forecast_branches.h"
#include "partition/common/hardware.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

/// A shorter block isn't worth a task, and perhaps a packet, of its own.
constexpr double kLongBlockNanoseconds = 10'000;
/// A scalar behind so much work is a term of a sum. Hurrying it would only cut its rows off from the others'.
constexpr double kLongPassNanoseconds = 100'000;

struct Block {
  std::vector<NodeId> nodes;
  double nanoseconds = 0;
};

/// The scalars on a loop's leader that its predicate is made from, in that iteration or the next.
std::vector<bool> find_deciding_scalars(const Graph& graph, const Participants& participants) {
  std::vector<bool> deciding(graph.nodes.size());
  for (LoopId id = 0; id < graph.loops.size(); ++id) {
    if (participants.of_loop[id].count() < 2) continue;
    for (std::vector<NodeId> pending{predicate_of(graph, graph.loops[id])}; !pending.empty();) {
      const NodeId value = pending.back();
      pending.pop_back();
      const Node& node = graph[value];
      if (deciding[value] || !is_directly_in(node, graph.loops[id]) || node.rank != participants.leaders[id]) continue;
      if (touches_an_array(graph, node)) continue;
      deciding[value] = true;
      if (node.op == Op::param) pending.push_back(sources_of(graph, value).front());
      if (has_kernel(node.op)) pending.insert(pending.end(), node.operands.begin(), node.operands.end());
    }
  }
  return deciding;
}

/// Halos that are through in a hop or two, and whose readers wait for a sum anyway. They leave behind its term.
absl::flat_hash_set<NodeId> find_unhurried(const Outline& outline, const Participants& participants,
                                           const Target& target, const std::vector<BlockKey>& keys) {
  const Hardware hardware(target);
  absl::flat_hash_set<NodeId> halos;
  for (const NodeId id : participants.remote_readers | std::views::keys) {
    const Hardware::Passage passage = hardware.furthest(static_cast<double>(outline[id].bytes));
    if (is_elementwise(outline[id].op) && hardware.is_bulk(outline[id].bytes) && passage.at_port < passage.latency)
      halos.insert(id);
  }
  if (halos.empty()) return halos;
  absl::flat_hash_set<NodeId> unhurried;
  for (const NodeId id : outline.order()) {
    for (const NodeId halo : outline.operands(id)) {
      if (outline[halo].rank == outline[id].rank || !halos.contains(halo)) continue;
      if (keys[id].stage.hops > keys[halo].stage.hops + 1) {
        unhurried.insert(halo);
      } else {
        halos.erase(halo), unhurried.erase(halo);
      }
    }
  }
  return unhurried;
}

}  // namespace

void split_off_early_sends(const Graph& graph, const Outline& outline, const Participants& participants,
                           const Target& target, std::vector<BlockKey>& keys) {
  if (participants.remote_readers.empty()) return;
  std::map<std::tuple<RegionId, Rank, BlockKey>, Block> blocks;
  std::vector<const Block*> block_of(graph.nodes.size());
  std::vector<double> leading_work(graph.nodes.size());  // Within the node's block. Shared operands count twice.
  auto latest = blocks.end();
  for (const NodeId id : outline.order()) {
    const Outline::Entry& node = outline[id];
    if (!has_kernel(node.op) || keys[id].can_wait) continue;
    const std::tuple name(node.region, node.rank, keys[id]);
    if (latest == blocks.end() || latest->first != name) latest = blocks.try_emplace(name).first;
    Block& block = latest->second;
    block_of[id] = &block;
    block.nodes.push_back(id);
    block.nanoseconds += leading_work[id] = estimate_nanoseconds(graph, id);
    if (is_indexed_update(node.op)) leading_work[id] = HUGE_VAL;  // It must stay behind the reads of its array.
    for (const NodeId operand : outline.operands(id))
      leading_work[id] += block_of[operand] == &block ? leading_work[operand] : 0;
  }
  const std::vector<bool> deciding = find_deciding_scalars(graph, participants);
  const bool spans_machines = target.machine_count() > 1;
  absl::flat_hash_set<NodeId> sent;
  for (const NodeId id : participants.remote_readers | std::views::keys)
    sent.insert(graph[id].op == Op::param ? sources_of(graph, id).front() : id);
  // The terms of a forecast's sums travel together.
  absl::erase_if(sent, [&](NodeId id) {
    const Node& node = graph[id];
    return is_tiny(node) && node.region != kRootRegion && ForecastBranch::of(graph[graph.regions[node.region].owner]);
  });
  if (spans_machines) {
    for (const NodeId halo : find_unhurried(outline, participants, target, keys)) sent.erase(halo);
  }
  // A stencil shares so many operands that they have to be counted once each.
  const auto is_a_rim = [&](NodeId id) {
    if (is_tiny(graph[id]) || leading_work[id] == HUGE_VAL) return false;
    absl::flat_hash_set<NodeId> seen{id};
    double left = 2 * kEarlyShare * block_of[id]->nanoseconds;
    for (std::vector<NodeId> pending{id}; !pending.empty() && left >= 0;) {
      const NodeId next = pending.back();
      pending.pop_back();
      left -= estimate_nanoseconds(graph, next);
      for (const NodeId operand : graph[next].operands) {
        if (block_of[operand] == block_of[id] && seen.insert(operand).second) pending.push_back(operand);
      }
    }
    return left >= 0 && seen.size() > 1;
  };
  for (const Block& block : blocks | std::views::values) {
    if (block.nanoseconds < plan::kQuickNanoseconds) continue;
    const bool is_long = block.nanoseconds >= kLongBlockNanoseconds;
    for (const NodeId id : block.nodes | std::views::reverse) {
      const bool is_quick = leading_work[id] <= kEarlyShare * block.nanoseconds;
      // Between machines, a scalar that waited for the block would miss the packet of a decision.
      const bool is_awaited = is_long || (spans_machines && is_tiny(graph[id]));
      if (is_awaited && sent.contains(id) && (is_quick || is_a_rim(id))) keys[id].is_bulk = false;
      // The decision is then made in time to ride on the packets that are about to leave.
      if (is_quick && deciding[id] && leading_work[id] < kLongPassNanoseconds)
        keys[id].is_data = keys[id].is_bulk = false;
      if (keys[id].is_bulk) continue;
      for (const NodeId operand : graph[id].operands) {
        if (block_of[operand] != &block) continue;
        keys[operand].is_bulk = false;
        keys[operand].is_data &= keys[id].is_data;
      }
    }
  }
}

}  // namespace loomsplit::partition
