#include "partition/traffic/rotation.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <limits>
#include <map>
#include <ranges>
#include <set>

#include "partition/common/cost.h"
#include "partition/common/failures.h"
#include "partition/common/participants.h"
#include "partition/common/structure.h"
#include "partition/halos/clock.h"

namespace loomsplit::partition {
namespace {

using Nodes = absl::flat_hash_set<NodeId>;

constexpr double kSlightWaste = 100'000;

/// An addition of partial sums, or arithmetic on their total: a link of a chain of messages, and no work to speak of.
bool is_slight(const Node& node) {
  return is_tiny(node) || node.op == Op::add_n || node.op == Op::merge_sums || node.op == Op::all_reduce;
}

class Rotator {
 public:
  Rotator(Graph& graph, const Target& target)
      : graph_(graph),
        target_(target),
        hardware_(target),
        survey_(graph),
        participants_(find_participants(graph)),
        ready_(graph.nodes.size()) {}

  void rotate(LoopId id) {
    const Loop& loop = graph_.loops[id];
    const Rank leader = participants_.leaders[id];
    hop_ = 0;
    for (const Rank rank : ranks_in(participants_.of_loop[id])) hop_ = std::max(hop_, latency(leader, rank));
    if (hop_ == 0 || !is_directly_in(graph_[predicate_of(graph_, loop)], loop)) return;
    time_two_iterations(id);
    const double decided = ready_[predicate_of(graph_, loop)];
    if (decided == 0) return;  // The leader waits for nobody, so it can run ahead.
    // Where each of a few hubs works out a total and tells its own, `go` has one hop more to make than that.
    go_ = decided + (has_hubs(id) ? 2 : 1) * hop_;
    const auto& next = graph_.regions[loop.body].results;
    const Nodes next_values(next.begin(), next.end());
    Nodes moved = choose(loop, {});
    if (!can_spare_state(moved, next_values)) moved = choose(loop, next_values);
    if (pays(moved, leader)) move(loop, moved);
  }

 private:
  double latency(Rank from, Rank to) const { return hardware_.passage(from, to, 0).flight(); }

  /// Whether several machines each send small values to many others, which don't.
  bool has_hubs(LoopId id) const {
    std::map<uint32_t, std::set<uint32_t>> told;
    for (const auto& [value, readers] : participants_.remote_readers) {
      const Node& node = graph_[value];
      if (!is_tiny(node) || !is_directly_in(node, graph_.loops[id])) continue;
      std::set<uint32_t>& machines = told[target_.machines[node.rank]];
      for (const Rank reader : ranks_in(readers)) machines.insert(target_.machines[reader]);
      machines.erase(target_.machines[node.rank]);
    }
    const auto hubs = std::ranges::count_if(told, [](const auto& machine) { return machine.second.size() > 2; });
    return hubs > 1 && 2 * hubs <= std::ssize(told);
  }

  /// When each value of the second iteration would be there, if nothing waited for `go`.
  void time_two_iterations(LoopId id) {
    survey_.take(id);
    halos::Copies none(survey_, participants_, target_, {.depth = 0});
    none.find(std::numeric_limits<double>::infinity());
    halos::HopClock clock(none, participants_, hardware_, /*waits_for_go=*/false);
    clock.iterate();
    clock.iterate();
    for (const RegionId region : regions_of(graph_, graph_.loops[id].node)) {
      for (const NodeId node : graph_.regions[region].nodes) ready_[node] = clock.ready(node);
    }
  }

  Nodes choose(const Loop& loop, const Nodes& staying) const {
    const std::vector<NodeId>& body = graph_.regions[loop.body].nodes;
    Nodes movable, moved;
    const auto is_there = [&](NodeId value) { return graph_[value].region != loop.body || movable.contains(value); };
    for (const NodeId id : body) {
      const Node& node = graph_[id];
      if (!has_kernel(node.op) || is_part_of_exchange(node.op) || may_fail(graph_, node) || staying.contains(id))
        continue;
      if ((ready_[id] < go_ || is_slight(node)) && std::ranges::all_of(node.operands, is_there)) movable.insert(id);
    }
    // A total that is passed on as the next step's state is then there in time for `go` to ride with it.
    for (const NodeId param : loop.params) {
      const NodeId next = sources_of(graph_, param).front();
      if (movable.contains(next) && is_tiny(graph_[next]) && participants_.remote_readers.contains(param))
        moved.insert(next);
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

  /// A next value that is made before `go` can't overwrite its param, so its lines are fetched from memory.
  bool can_spare_state(const Nodes& moved, const Nodes& next_values) const {
    const double bytes =
        most_on_a_worker(moved, [&](NodeId id) { return next_values.contains(id) ? graph_[id].type.bytes() : 0; });
    return bytes * hardware_.memory_byte(0) <= hop_ && bytes <= static_cast<double>(target_.spare_bytes);
  }

  /// Where `go` comes with a broadcast that the far workers need anyway, they have nothing to start on. Moved work is
  /// wasted once in each instance, and nobody knows the trips: a line search mostly has none. So long work stays.
  bool pays(const Nodes& moved, Rank leader) const {
    const auto starts_sooner = [&](NodeId id) { return latency(leader, graph_[id].rank) == hop_ && ready_[id] < go_; };
    const double wasted = most_on_a_worker(moved, [&](NodeId id) {
      double captured = 0;
      for (const NodeId operand : graph_[id].operands)
        captured += survey_.covers(operand) ? 0 : static_cast<double>(graph_[operand].type.bytes());
      return std::max(estimate_nanoseconds(graph_, id), captured * hardware_.memory_byte(graph_[id].rank));
    });
    const double affordable = std::clamp(kSlightWaste, hop_, survey_.trips() * hop_);
    return std::ranges::any_of(moved, starts_sooner) && wasted <= affordable;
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
  const Hardware hardware_;
  halos::LoopSurvey survey_;
  const Participants participants_;
  std::vector<double> ready_;  ///< For each node, in nanoseconds, as are the next two.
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
