#include "partition/lower/blocks.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

#include "partition/common/cost.h"
#include "partition/common/earlier_reads.h"
#include "partition/common/failures.h"
#include "partition/common/forecast_branches.h"
#include "partition/common/hardware.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"
#include "partition/lower/early_sends.h"
#include "partition/lower/late_mirrors.h"

namespace loomsplit::partition {
namespace {

constexpr double kMostCounterNanoseconds = 200;

/// All that the predicate depends on over the iterations, if that is a little work on the leader alone.
std::optional<absl::flat_hash_set<NodeId>> find_counter(const Graph& graph, const Loop& loop, plan::Rank leader) {
  absl::flat_hash_set<NodeId> counter;
  double cost = 0;
  for (std::vector<NodeId> pending{predicate_of(graph, loop)}; !pending.empty();) {
    const NodeId id = pending.back();
    pending.pop_back();
    const Node& node = graph[id];
    if (!is_directly_in(node, loop) || !counter.insert(id).second) continue;
    cost += estimate_nanoseconds(graph, id);
    if (node.rank != leader || node.op == Op::result || cost > kMostCounterNanoseconds) return std::nullopt;
    if (node.op == Op::param) pending.push_back(sources_of(graph, id).front());
    pending.insert(pending.end(), node.operands.begin(), node.operands.end());
  }
  return counter;
}

class Cutter {
 public:
  Cutter(const Graph& graph, const Outline& outline, const Participants& participants, const Target& target)
      : graph_(graph),
        outline_(outline),
        target_(target),
        hardware_(target),
        participants_(participants),
        earlier_reads_(graph),
        blocks_{.escapes = std::vector<bool>(graph.nodes.size()), .counted = std::vector<bool>(graph.loops.size())} {
    const Precedence precedence = target.minimizes_memory() ? Precedence::arrays : Precedence::reports;
    blocks_.keys.reserve(graph.nodes.size());
    for (const Stage stage : find_stages(graph, participants, earlier_reads_, precedence))
      blocks_.keys.push_back({stage});
  }

  Blocks run() && {
    for (const auto& [value, readers] : participants_.remote_readers) blocks_.keys[value].can_wait = false;
    for (LoopId loop = 0; loop < graph_.loops.size(); ++loop) {
      if (participants_.of_loop[loop].count() > 1) mark_control(loop);
    }
    // Urgent work that went ahead would leave its arrays waiting for the rest.
    for (const NodeId id : outline_.order()) {
      if (gives_bundle(outline_[id].op)) blocks_.keys[id].can_wait = false;
      if (target_.minimizes_memory() && has_kernel(graph_[id].op) && touches_an_array(graph_, graph_[id]))
        blocks_.keys[id].can_wait = false;
    }
    for (const Branch& branch : graph_.branches) keep_in_one_pass(branch);
    spread_urgency();
    for (const Loop& loop : graph_.loops) put_off_updates(loop);
    put_off_mirrors(graph_, participants_, target_, blocks_.keys);
    // The stages are final, and they are all of the keys that this reads.
    auto measuring = meanwhile(graph_, [&] {
      mark_structural_reads();
      return find_cheap();
    });
    if (!target_.minimizes_memory()) split_off_early_sends(graph_, outline_, participants_, target_, blocks_.keys);
    sink_and_find_escapes(measuring.get());
    return std::move(blocks_);
  }

 private:
  void mark_control(LoopId id) {
    const Loop& loop = graph_.loops[id];
    const NodeId predicate = predicate_of(graph_, loop);
    if (is_directly_in(graph_[predicate], loop)) blocks_.keys[predicate].can_wait = false;
    const auto counter = find_counter(graph_, loop, participants_.leaders[id]);
    blocks_.counted[id] = counter.has_value();
    if (!counter) return;
    for (const NodeId node : *counter) blocks_.keys[node].can_wait = blocks_.keys[node].is_data = false;
  }

  /// Urgency passes back to operands of the same stage, and to scalars, such as a worker's own term of a sum. Two
  /// passes take it round a loop, from a param to its next value.
  void spread_urgency() {
    for (int pass = 0; pass < 2; ++pass) {
      for (const NodeId id : outline_.order() | std::views::reverse) {
        if (blocks_.keys[id].can_wait) continue;
        const Outline::Entry& node = outline_[id];
        if (node.op == Op::param && pass == 0) {
          const NodeId next = sources_of(graph_, id).front();
          if (outline_[next].region == graph_.loops[loop_id_of(graph_[id])].body) blocks_.keys[next].can_wait = false;
        }
        if (!has_kernel(node.op)) continue;
        for (const NodeId operand : outline_.operands(id)) {
          const bool in_reach = outline_[operand].region == node.region || outline_[operand].op == Op::param;
          const bool is_next = blocks_.keys[operand].stage == blocks_.keys[id].stage || outline_[operand].is_tiny();
          if (in_reach && is_next) blocks_.keys[operand].can_wait = false;
        }
        for (const NodeId read : earlier_reads_.of(id)) {
          if (blocks_.keys[read].stage == blocks_.keys[id].stage) blocks_.keys[read].can_wait = false;
        }
      }
    }
  }

  /// A few such arrays fill a core's cache.
  bool is_large(NodeId value) const {
    const MachineSpeed speed = target_.speed_of(target_.machines[graph_[value].rank]);
    return static_cast<double>(graph_[value].type.bytes()) >= speed.core_cache_bytes / 4;
  }

  /// Whether reading so much once more costs more than the wait for a global sum, which the pass could have filled.
  bool outweighs_a_wait(int64_t bytes, Rank rank) const {
    const double round_trip = target_.machine_count() > 1 ? 2 * hardware_.furthest(0).latency : 0;
    return static_cast<double>(bytes) * hardware_.memory_byte(rank) >= round_trip;
  }

  /// The machine that a sum waits for has no wait to fill, and would read such an update's operand from memory again.
  bool is_far(NodeId value) const {
    const uint32_t machine = target_.machines[graph_[value].rank];
    return static_cast<double>(graph_[value].type.bytes()) * target_.workers_on(machine) >=
           target_.speed_of(machine).shared_cache_bytes;
  }

  /// Others wait for some of a forecast's pass, so all of it is urgent. Only an update may leave, to fill a long wait.
  void keep_in_one_pass(const Branch& branch) {
    if (!ForecastBranch::of(graph_[branch.node]) || participants_.of(graph_[branch.node]).count() < 2) return;
    for (const RegionId arm : branch.arms) {
      for (const NodeId result : graph_.regions[arm].results) {
        const Node& node = graph_[result];
        if (node.region == arm &&
            (!is_large(result) || is_far(result) || outweighs_a_wait(node.type.bytes(), node.rank)))
          blocks_.keys[result].can_wait = false;
      }
    }
  }

  /// An update that nothing waits for, such as `x += a * p`, moves to the last block that reads its operand anyway.
  void put_off_updates(const Loop& loop) {
    std::vector<NodeId> candidates;
    std::ranges::copy_if(loop.params, std::back_inserter(candidates), [&](NodeId param) {
      const NodeId next = sources_of(graph_, param).front();
      const Node& update = graph_[next];
      return is_large(param) && update.region == loop.body && is_elementwise(update.op) &&
             blocks_.keys[next].can_wait && std::ranges::count(update.operands, param) > 0 &&
             !may_fail(graph_, update) && outweighs_a_wait(update.type.bytes(), update.rank);
    });
    if (candidates.empty()) return;
    absl::flat_hash_map<NodeId, std::vector<NodeId>> readers;
    for (const RegionId region : regions_of(graph_, loop.node)) {
      const auto note = [&](NodeId id) {
        for (const NodeId operand : graph_[id].operands) readers[operand].push_back(id);
      };
      for_each_node(graph_, note, region);
    }
    for (const NodeId param : candidates) {
      const NodeId next = sources_of(graph_, param).front();
      const Node& update = graph_[next];
      BlockKey& key = blocks_.keys[next];
      if (!key.can_wait || !readers[next].empty() || readers[param] != std::vector{next}) continue;
      // What only the update reads follows it, by sinking.
      std::vector<NodeId> pending(update.operands.begin(), update.operands.end());
      for (size_t visits = 0; visits < pending.size() && visits < kShortChain; ++visits) {
        const Node& operand = graph_[pending[visits]];
        const std::vector<NodeId>& others = readers[pending[visits]];
        if (operand.type != update.type) continue;
        if (others.size() == 1 && is_elementwise(operand.op))
          pending.insert(pending.end(), operand.operands.begin(), operand.operands.end());
        for (const NodeId other : others) {
          const Node& reader = graph_[other];
          const bool is_pass = is_elementwise(reader.op) && reader.region == loop.body && reader.rank == update.rank;
          if (is_pass && blocks_.keys[other].stage.after == key.stage.after && blocks_.keys[other].stage > key.stage)
            key = blocks_.keys[other];
        }
      }
    }
  }

  void mark_structural_reads() {
    for (const NamedValue& output : graph_.outputs) blocks_.escapes[output.node] = true;
    for (const Region& region : graph_.regions) {
      for (const NodeId result : region.results) blocks_.escapes[result] = true;
    }
    for (const NodeId id : outline_.order()) {
      const Outline::Entry& reader = outline_[id];
      // Otherwise a part that was read could be left a view, or be sunk, and so outlast the update.
      for (const NodeId read : earlier_reads_.of(id)) {
        const Op op = outline_[read].op;
        if (op != Op::reshape && has_kernel(op) && !earlier_reads_.is_used_up(read)) blocks_.escapes[read] = true;
      }
      for (const NodeId operand : outline_.operands(id)) {
        const Outline::Entry& value = outline_[operand];
        if (!has_kernel(reader.op) || is_in_transit(reader.op) || is_in_transit(value.op) ||
            reader.region != value.region || reader.rank != value.rank) {
          blocks_.escapes[operand] = true;
        }
      }
    }
  }

  /// For each node, the length of the chain of light operations that ends in it within its block; the maximum if
  /// the chain starts from something that must stay. A chain starts anew behind a value that is stored anyway.
  std::vector<uint8_t> chain_lengths() const {
    std::vector<uint8_t> lengths(graph_.nodes.size());
    std::vector<bool> is_stored = blocks_.escapes;
    for (const NodeId id : outline_.order()) {
      if (outline_[id].op == Op::slice && blocks_.escapes[id]) is_stored[outline_.operands(id)[0]] = true;
    }
    for (const NodeId id : outline_.order()) {
      const Outline::Entry& node = outline_[id];
      if (!has_kernel(node.op)) continue;
      const bool shrinks = node.op == Op::add_n || node.op == Op::partial_sum || is_reduction(node.op);
      // A failure must not wait for a later loop, which may never end.
      uint8_t length = is_light(node.op) && !shrinks && !node.may_fail ? 0 : kShortChain;
      for (const NodeId operand : outline_.operands(id)) {
        if (outline_[operand].is_tiny() && !node.is_tiny()) continue;  // It can stay behind, at no cost.
        const bool is_in_block =
            outline_[operand].region == node.region && blocks_.keys[operand].stage == blocks_.keys[id].stage;
        if (is_in_block && !is_stored[operand]) length = std::max(length, lengths[operand]);
      }
      lengths[id] = std::min<uint8_t>(length, kShortChain) + 1;
    }
    return lengths;
  }

  /// A reader takes such a value straight from its operands, and keeps little else alive by that.
  bool is_whole_view(NodeId id, const std::vector<int64_t>& sliced_bytes) const {
    const Outline::Entry& node = outline_[id];
    if (node.op != Op::slice) return node.op == Op::reshape || node.op == Op::concatenate;
    return 4 * sliced_bytes[outline_.operands(id)[0]] >= outline_[outline_.operands(id)[0]].bytes;
  }

  std::vector<Bool> find_cheap() const {
    const std::vector<uint8_t> lengths = chain_lengths();
    std::vector<int64_t> sliced_bytes(graph_.nodes.size());
    for (const NodeId id : outline_.order()) {
      if (outline_[id].op == Op::slice) sliced_bytes[outline_.operands(id)[0]] += outline_[id].bytes;
    }
    std::vector<Bool> is_cheap(graph_.nodes.size());
    for (const NodeId id : outline_.order())
      is_cheap[id] = lengths[id] <= kShortChain || is_whole_view(id, sliced_bytes) ? 1 : 0;
    return is_cheap;
  }

  /// Whether it is the last to read several large arrays, which would otherwise all outlast the loops that follow.
  bool frees_memory(NodeId id, const std::vector<std::optional<BlockKey>>& read_by) const {
    const Outline::Entry& node = outline_[id];
    const auto is_freed = [&](NodeId value) {
      return !read_by[value] && outline_[value].region == node.region && has_kernel(outline_[value].op) &&
             outline_[value].bytes >= node.bytes;
    };
    return is_elementwise(node.op) && is_large(id) && std::ranges::count_if(outline_.operands(id), is_freed) > 1;
  }

  /// A light operation that only one block reads joins that block, where its value need never be stored.
  void sink_and_find_escapes(const std::vector<Bool>& is_cheap) {
    std::vector<std::optional<BlockKey>> read_by(graph_.nodes.size());
    // How many blocks a chain of sunk readers spans. Each of those may leave an array alive until the chain runs.
    std::vector<uint8_t> spanned(graph_.nodes.size());
    for (const NodeId id : outline_.order() | std::views::reverse) {
      if (!has_kernel(outline_[id].op)) continue;
      BlockKey& key = blocks_.keys[id];
      const BlockKey own = key;
      if (read_by[id] && !blocks_.escapes[id] && is_cheap[id] != 0 && spanned[id] < kShortChain &&
          (read_by[id]->stage.after == key.stage.after || !frees_memory(id, read_by)))
        key = *read_by[id];
      if (read_by[id] && key != read_by[id]) blocks_.escapes[id] = true;
      for (const NodeId operand : outline_.operands(id)) {
        if (read_by[operand] && read_by[operand] != key) blocks_.escapes[operand] = true;
        read_by[operand] = key;
        if (key != own && !outline_[operand].is_tiny()) {
          spanned[operand] = spanned[id] + (blocks_.keys[operand].stage == own.stage ? 0 : 1);
        }
      }
    }
  }

  const Graph& graph_;
  const Outline& outline_;
  const Target& target_;
  const Hardware hardware_;
  const Participants& participants_;
  EarlierReads earlier_reads_;
  Blocks blocks_;
};

}  // namespace

Blocks cut_blocks(const Graph& graph, const Participants& participants, const Target& target) {
  return cut_blocks(graph, Outline(graph), participants, target);
}

Blocks cut_blocks(const Graph& graph, const Outline& outline, const Participants& participants, const Target& target) {
  return Cutter(graph, outline, participants, target).run();
}

}  // namespace loomsplit::partition
