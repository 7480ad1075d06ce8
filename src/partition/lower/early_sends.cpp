#include "partition/lower/early_sends.h"

#include <cmath>
#include <map>
#include <ranges>

#include "partition/common/cost.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

/// A shorter block isn't worth a task, and perhaps a packet, of its own.
constexpr double kLongBlockNanoseconds = 10'000;
/// The most of a block's work that may lead to an early value.
constexpr double kEarlyShare = 0.125;

struct Block {
  std::vector<NodeId> nodes;
  double nanoseconds = 0;
};

}  // namespace

void split_off_early_sends(const Graph& graph, const Participants& participants, std::vector<BlockKey>& keys) {
  if (participants.remote_readers.empty()) return;
  std::map<std::tuple<RegionId, Rank, BlockKey>, Block> blocks;
  std::vector<const Block*> block_of(graph.nodes.size());
  std::vector<double> leading_work(graph.nodes.size());  // Within the node's block. Shared operands count twice.
  for_each_node(graph, [&](NodeId id) {
    const Node& node = graph[id];
    if (!has_kernel(node.op) || keys[id].can_wait) return;
    Block& block = blocks[{node.region, node.rank, keys[id]}];
    block_of[id] = &block;
    block.nodes.push_back(id);
    block.nanoseconds += leading_work[id] = estimate_nanoseconds(graph, id);
    if (is_indexed_update(node.op)) leading_work[id] = HUGE_VAL;  // It must stay behind the reads of its array.
    for (const NodeId operand : node.operands)
      leading_work[id] += block_of[operand] == &block ? leading_work[operand] : 0;
  });
  for (const Block& block : blocks | std::views::values) {
    if (block.nanoseconds < kLongBlockNanoseconds) continue;
    for (const NodeId id : block.nodes | std::views::reverse) {
      const bool is_quick = leading_work[id] <= kEarlyShare * block.nanoseconds;
      if (is_quick && participants.remote_readers.contains(id)) keys[id].is_bulk = false;
      if (keys[id].is_bulk) continue;
      for (const NodeId operand : graph[id].operands) {
        if (block_of[operand] == &block) keys[operand].is_bulk = false;
      }
    }
  }
}

}  // namespace loomsplit::partition
