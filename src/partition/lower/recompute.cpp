#include "partition/lower/recompute.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "partition/common/copier.h"
#include "partition/common/cost.h"
#include "partition/common/hardware.h"
#include "partition/common/structure.h"
#include "tape/far_arrays.h"

namespace loomsplit::partition {
namespace {

constexpr size_t kMostOperations = 48;

class Recomputer {
 public:
  Recomputer(Graph& graph, Blocks& blocks, const Target& target)
      : graph_(graph), blocks_(blocks), target_(target), hardware_(target), editor_(graph), copier_(graph, editor_) {}

  void run() {
    std::vector<NodeId> candidates;
    for_each_node(graph_, [&](NodeId id) {
      const Node& node = graph_[id];
      if (is_elementwise(node.op) && blocks_.escapes[id] && is_out_of_cache(node)) candidates.push_back(id);
    });
    if (candidates.empty()) return;
    find_readers();
    for (const NodeId value : candidates) {
      const std::vector<NodeId> readers = later_readers(value);
      if (readers.empty()) continue;
      const auto is_repeated = [&](NodeId id) {
        return share_a_block(value, id) && (id == value || !blocks_.escapes[id]);
      };
      const auto derivation =
          Derivation::of(graph_, value, Box::whole(graph_[value].type.shape), is_repeated, kMostOperations);
      if (derivation && fuses(*derivation) && pays(*derivation, readers[0])) recompute(*derivation, readers);
    }
    editor_.finish();
  }

 private:
  bool is_out_of_cache(const Node& node) const {
    const uint32_t machine = target_.machines[node.rank];
    const MachineSpeed speed = target_.speed_of(machine);
    const auto bytes = static_cast<double>(node.type.bytes());
    return bytes >= speed.core_cache_bytes * target_.team_of(node.rank) &&
           bytes * target_.workers_on(machine) >= speed.shared_cache_bytes / 2;
  }

  void find_readers() {
    readers_.resize(graph_.nodes.size());
    is_kept_.resize(graph_.nodes.size());
    for_each_node(graph_, [&](NodeId id) {
      for (const NodeId operand : graph_[id].operands) readers_[operand].push_back(id);
    });
    for (const Region& region : graph_.regions) {
      for (const NodeId result : region.results) is_kept_[result] = true;
    }
    for (const NamedValue& output : graph_.outputs) is_kept_[output.node] = true;
  }

  bool are_neighbours(NodeId one, NodeId other) const {
    const Node &a = graph_[one], &b = graph_[other];
    return has_kernel(a.op) && has_kernel(b.op) && a.region == b.region && a.rank == b.rank;
  }
  bool share_a_block(NodeId one, NodeId other) const {
    return are_neighbours(one, other) && blocks_.keys[one] == blocks_.keys[other];
  }

  /// None unless fused loops alone read the value: some in its own block, and the others all in one block.
  std::vector<NodeId> later_readers(NodeId value) const {
    std::vector<NodeId> later;
    for (const NodeId reader : readers_[value]) {
      const Op op = graph_[reader].op;
      const bool fuses = is_elementwise(op) || op == Op::sum || op == Op::partial_sum;
      if (!fuses || !are_neighbours(value, reader)) return {};
      if (share_a_block(value, reader)) continue;
      if (!later.empty() && !share_a_block(later[0], reader)) return {};
      later.push_back(reader);
    }
    return is_kept_[value] || later.size() == readers_[value].size() ? std::vector<NodeId>() : later;
  }

  bool fuses(const Derivation& derivation) const {
    const auto is_computed = [&](NodeId id) { return is_elementwise(graph_[id].op) && derivation.repeats(id); };
    const auto is_a_copy = [&](NodeId id) { return id >= is_kept_.size(); };
    return std::ranges::all_of(derivation.boxes | std::views::keys, [&](NodeId id) {
      const Node& node = graph_[id];
      const bool is_view = node.op == Op::slice ? box_of_slice(node).has_value()
                                                : node.op == Op::pad || node.op == Op::concatenate ||
                                                      node.op == Op::reshape || node.op == Op::broadcast;
      // A view of something computed here would have that stored again.
      return (is_view ? std::ranges::none_of(node.operands, is_computed) : is_elementwise(node.op)) &&
             can_copy(graph_, node) && std::ranges::none_of(node.operands, is_a_copy);
    });
  }

  /// It is written, and read again. Unless the store bypasses the caches, its line is also read before it is written.
  int64_t trips_of_a_stored_byte(const Node& node, int64_t bytes_read) const {
    const int64_t team = target_.team_of(node.rank), item = size_of(node.type.dtype);
    const int64_t cache = tape::most_cache_bytes(team, team * target_.workers_on(target_.machines[node.rank]));
    return bytes_read >= cache && item >= 4 && tape::may_bypass_caches(node.type.shape.back() * item) ? 2 : 3;
  }

  /// A large array must outlive the reader anyway. Otherwise the value could have taken its place.
  bool pays(const Derivation& derivation, NodeId reader) const {
    const Node& node = graph_[derivation.value()];
    std::set<NodeId> arrays;
    for (const NodeId id : derivation.boxes | std::views::keys)
      arrays.insert(graph_[id].operands.begin(), graph_[id].operands.end());
    std::erase_if(arrays, [&](NodeId id) { return derivation.repeats(id); });
    int64_t read = 0;
    for (const NodeId array : arrays) {
      const auto is_later = [&](NodeId other) {
        return are_neighbours(other, reader) && blocks_.keys[other] > blocks_.keys[reader];
      };
      const bool is_captured = frame_of_region(graph_, graph_[array].region) != frame_of_region(graph_, node.region);
      const bool is_small = 4 * graph_[array].type.bytes() < node.type.bytes();
      if (!is_small && !is_captured && !is_kept_[array] && std::ranges::none_of(readers_[array], is_later))
        return false;
      read += graph_[array].type.bytes();
    }
    const int64_t saved = trips_of_a_stored_byte(node, read) * node.type.bytes() - read;
    double arithmetic = 0;
    for (const NodeId id : derivation.boxes | std::views::keys) {
      const Node& operation = graph_[id];
      if (is_elementwise(operation.op))
        arithmetic +=
            fused_nanoseconds(operation.op, operation.type.dtype) * static_cast<double>(operation.type.elements());
    }
    return static_cast<double>(saved) * hardware_.memory_byte(node.rank) > arithmetic / target_.team_of(node.rank);
  }

  void recompute(const Derivation& derivation, const std::vector<NodeId>& readers) {
    const NodeId value = derivation.value();
    const NodeId copy = copier_.make(copier_.before(readers[0], graph_[value].rank), derivation);
    blocks_.keys.resize(graph_.nodes.size(), BlockKey(blocks_.keys[readers[0]]));
    blocks_.escapes.resize(graph_.nodes.size());
    for (const NodeId reader : readers) std::ranges::replace(graph_[reader].operands, value, copy);
    blocks_.escapes[value] = false;
  }

  Graph& graph_;
  Blocks& blocks_;
  const Target& target_;
  const Hardware hardware_;
  Editor editor_;
  Copier copier_;
  std::vector<std::vector<NodeId>> readers_;
  std::vector<bool> is_kept_;  ///< It is a result of its region.
};

}  // namespace

void recompute_large_values(Graph& graph, Blocks& blocks, const Target& target) {
  Recomputer(graph, blocks, target).run();
}

}  // namespace loomsplit::partition
