#include "partition/traffic/rotation.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

#include "partition/common/cost.h"
#include "partition/common/failures.h"
#include "partition/common/participants.h"
#include "partition/common/structure.h"
#include "partition/common/trips.h"

namespace loomsplit::partition {
namespace {

using Nodes = absl::flat_hash_set<NodeId>;

/// A next value that is made before `go` can't overwrite its param, and writing elsewhere takes about this much longer.
constexpr double kNanosecondsAFreshByte = 0.1;
/// How many hops an inner loop or a branch is taken to last.
constexpr double kHopsOfControl = 8;
constexpr int64_t kMostScalarElements = 8;

/// An addition of partial sums, or arithmetic on their total: a link of a chain of messages, and no work to speak of.
bool is_slight(const Node& node) {
  return node.type.elements() <= kMostScalarElements || node.op == Op::add_n || node.op == Op::merge_sums ||
         node.op == Op::all_reduce;
}

class Rotator {
 public:
  Rotator(Graph& graph, const Target& target)
      : graph_(graph), target_(target), participants_(find_participants(graph)), ready_(graph.nodes.size()) {}

  void rotate(LoopId id) {
    const Loop& loop = graph_.loops[id];
    const Rank leader = participants_.leaders[id];
    hop_ = 0;
    for (const Rank rank : ranks_in(participants_.of_loop[id])) hop_ = std::max(hop_, latency(leader, rank));
    if (hop_ == 0 || !is_directly_in(graph_[predicate_of(graph_, loop)], loop)) return;
    time_two_iterations(loop);
    const double decided = ready_[predicate_of(graph_, loop)];
    if (decided == 0) return;  // The leader waits for nobody, so it can run ahead.
    go_ = decided + hop_;
    const auto& next = graph_.regions[loop.body].results;
    const Nodes next_values(next.begin(), next.end());
    Nodes moved = choose(loop, {});
    if (!can_spare_state(moved, next_values)) moved = choose(loop, next_values);
    if (pays(moved, leader, expected_trips(graph_, loop))) move(loop, moved);
  }

 private:
  double latency(Rank from, Rank to) const {
    if (from == to) return 0;
    return (target_.machines[from] == target_.machines[to] ? target_.within_machine : target_.between_machines)
        .latency_us;
  }

  /// When each value of the second iteration would be there, if only messages took time and nothing waited for `go`.
  void time_two_iterations(const Loop& loop) {
    const auto arrival = [&](NodeId value, Rank rank) {
      return is_directly_in(graph_[value], loop) ? ready_[value] + latency(graph_[value].rank, rank) : 0;
    };
    for (const bool is_second : {false, true}) {
      double latest = 0;
      for (const RegionId region : {loop.condition, loop.body}) {
        for (const NodeId id : graph_.regions[region].nodes) {
          const Node& node = graph_[id];
          double time = 0;
          if (node.op == Op::param && is_second) time = arrival(sources_of(graph_, id).front(), node.rank);
          if (is_control(node)) time = latest + kHopsOfControl * hop_;
          if (node.op == Op::result) time = ready_[node.operands[0]];
          if (is_work(node)) {
            for (const NodeId operand : node.operands) time = std::max(time, arrival(operand, node.rank));
          }
          latest = std::max(latest, ready_[id] = time);
        }
      }
    }
  }

  Nodes choose(const Loop& loop, const Nodes& staying) const {
    const std::vector<NodeId>& body = graph_.regions[loop.body].nodes;
    Nodes movable, moved;
    const auto is_there = [&](NodeId value) { return graph_[value].region != loop.body || movable.contains(value); };
    for (const NodeId id : body) {
      const Node& node = graph_[id];
      if (!has_kernel(node.op) || may_fail(graph_, node) || staying.contains(id)) continue;
      if ((ready_[id] < go_ || is_slight(node)) && std::ranges::all_of(node.operands, is_there)) movable.insert(id);
    }
    for (const NodeId id : body | std::views::reverse) {
      if (!movable.contains(id) || !(moved.contains(id) || participants_.remote_readers.contains(id))) continue;
      moved.insert(id);
      for (const NodeId operand : graph_[id].operands) {
        if (graph_[operand].region == loop.body) moved.insert(operand);
      }
    }
    return moved;
  }

  /// The largest total over the workers.
  double most_on_a_worker(const Nodes& nodes, auto measure) const {
    std::vector<int64_t> totals(target_.machines.size());
    for (const NodeId id : nodes) totals[graph_[id].rank] += static_cast<int64_t>(measure(id));
    return static_cast<double>(std::ranges::max(totals));
  }

  bool can_spare_state(const Nodes& moved, const Nodes& next_values) const {
    const double bytes =
        most_on_a_worker(moved, [&](NodeId id) { return next_values.contains(id) ? graph_[id].type.bytes() : 0; });
    return bytes * kNanosecondsAFreshByte <= 1000 * hop_ && bytes <= static_cast<double>(target_.spare_bytes);
  }

  /// Where `go` comes with a broadcast that the far workers need anyway, they have nothing to start on. Moved work is
  /// wasted once in each instance.
  bool pays(const Nodes& moved, Rank leader, double trips) const {
    const auto starts_sooner = [&](NodeId id) { return latency(leader, graph_[id].rank) == hop_ && ready_[id] < go_; };
    const double wasted = most_on_a_worker(moved, [&](NodeId id) { return estimate_nanoseconds(graph_, id); });
    return std::ranges::any_of(moved, starts_sooner) && wasted <= trips * 1000 * hop_;
  }

  void move(const Loop& loop, const Nodes& moved) {
    std::vector<NodeId>& body = graph_.regions[loop.body].nodes;
    for (const NodeId id : body) {
      if (!moved.contains(id)) continue;
      graph_[id].region = loop.condition;
      graph_.regions[loop.condition].nodes.push_back(id);
    }
    std::erase_if(body, [&](NodeId id) { return moved.contains(id); });
  }

  Graph& graph_;
  const Target& target_;
  const Participants participants_;
  std::vector<double> ready_;  ///< For each node, in microseconds, as are the next two.
  double hop_ = 0;             ///< From the leader to the furthest participant.
  double go_ = 0;
};

}  // namespace

void rotate_loops(Graph& graph, const Target& target) {
  if (target.machines.size() == 1) return;
  Rotator rotator(graph, target);
  for (LoopId loop = 0; loop < graph.loops.size(); ++loop) rotator.rotate(loop);
}

}  // namespace loomsplit::partition
