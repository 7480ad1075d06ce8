#include "partition/lower/late_mirrors.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

#include "partition/common/failures.h"
#include "partition/common/hardware.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

using Nodes = absl::flat_hash_set<NodeId>;

/// One more block is worth it only if going through the state takes longer than a hop.
bool has_long_passes(const Graph& graph, const Loop& loop, const Hardware& hardware) {
  double bytes = 0;
  bool has_mirrors = false;
  for (const NodeId param : loop.params) {
    bytes += static_cast<double>(graph[param].type.bytes());
    has_mirrors |= part_of(graph[param]).mirror;
  }
  return has_mirrors &&
         bytes / static_cast<double>(hardware.workers()) * hardware.memory_byte(0) > hardware.furthest(0).latency;
}

/// The body's values that anything needs but its own worker's mirrors.
Nodes find_needed(const Graph& graph, const Loop& loop, const Participants& participants) {
  Nodes needed;
  for (const NodeId param : loop.params) {
    if (!part_of(graph[param]).mirror || participants.remote_readers.contains(param))
      needed.insert(sources_of(graph, param).front());
  }
  for (const NodeId id : graph.regions[loop.body].nodes | std::views::reverse) {
    const Node& node = graph[id];
    // A larger array couldn't be updated in place meanwhile.
    const auto is_held_up = [&](NodeId operand) {
      return graph[operand].rank == node.rank && is_directly_in(graph[operand], loop) &&
             graph[operand].type.bytes() > 2 * node.type.bytes();
    };
    const bool can_move = (is_elementwise(node.op) || is_movement(node.op)) && !may_fail(graph, node) &&
                          !participants.remote_readers.contains(id) && std::ranges::none_of(node.operands, is_held_up);
    if (!can_move) needed.insert(id);
    if (needed.contains(id)) needed.insert(node.operands.begin(), node.operands.end());
  }
  return needed;
}

}  // namespace

void put_off_mirrors(const Graph& graph, const Participants& participants, const Target& target,
                     std::vector<BlockKey>& keys) {
  if (target.machine_count() == 1) return;
  const Hardware hardware(target);
  for (const Loop& loop : graph.loops) {
    const std::vector<NodeId>& body = graph.regions[loop.body].nodes;
    const auto has_an_order = [&](NodeId id) { return is_control(graph[id]) || is_indexed_update(graph[id].op); };
    if (!has_long_passes(graph, loop, hardware) || std::ranges::any_of(body, has_an_order)) continue;
    Stage last;
    for (const NodeId id : body) last = std::max(last, keys[id].stage);
    ++last.hops;
    const Nodes needed = find_needed(graph, loop, participants);
    for (const NodeId id : body) {
      const auto is_late = [&](NodeId operand) {
        const Node& value = graph[operand];
        return is_directly_in(value, loop) &&
               (keys[operand].stage == last || (value.rank != graph[id].rank && hardware.is_bulk(value.type.bytes())));
      };
      if (!needed.contains(id) && std::ranges::any_of(graph[id].operands, is_late)) keys[id] = {last};
    }
  }
}

}  // namespace loomsplit::partition
