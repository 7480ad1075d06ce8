#include "partition/place/placement.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <queue>

#include "partition/common/layers.h"
#include "partition/common/outline.h"
#include "partition/common/shares.h"
#include "partition/common/structure.h"
#include "partition/common/trips.h"
#include "partition/place/affinity.h"
#include "partition/place/spread.h"

namespace loomsplit::partition {
namespace {

/// The work that has a place already, which is a device or a rank, and the rest.
template <class Place>
struct Survey {
  std::map<Place, double> fixed;
  double fixed_work = 0;
  double free_work = 0;
  size_t free_nodes = 0;

  Survey(const Graph& graph, Place Node::*place, Place nowhere) {
    const Repeats repeats(graph);
    for_each_node(graph, [&](NodeId id) {
      if (!is_work(graph[id])) return;
      const double work = repeats.work(id) + 1;
      if (graph[id].*place == nowhere) {
        free_work += work;
        ++free_nodes;
      } else {
        fixed[graph[id].*place] += work;
        fixed_work += work;
      }
    });
  }
};

/// Grows the placed nodes outward, always along the strongest tie.
class Attacher {
 public:
  Attacher(Graph& graph, const AffinityGraph& affinity)
      : graph_(graph), affinity_(affinity), first_weights_(graph.nodes.size()) {}

  void run() {
    for (const NodeId id : affinity_.loose_nodes()) offer_best_tie(id);
    std::ranges::stable_sort(first_offers_, std::less());
    drain();
    std::vector<NodeId> deepest_first = affinity_.loose_nodes();
    std::erase_if(deepest_first, [&](NodeId id) { return graph_[id].rank != kUnplaced; });
    if (deepest_first.empty()) return;
    // What is tied to nothing placed, such as a counter, joins a worker that its region has anyway.
    std::vector<Rank> resident(graph_.regions.size(), kUnplaced);
    for (const NodeId id : affinity_.nodes()) {
      for (RegionId region = graph_[id].region; resident[region] == kUnplaced; region = outer(region)) {
        resident[region] = graph_[id].rank;
        if (graph_[id].rank == kUnplaced) break;
      }
    }
    for (const Loop& loop : graph_.loops) {
      if (resident[loop.condition] == kUnplaced) resident[loop.condition] = resident[loop.body];
    }
    std::ranges::stable_sort(deepest_first, std::greater{},
                             [&](NodeId id) { return loop_depth(graph_, graph_[id].region); });
    for (const NodeId id : deepest_first) {
      const Rank rank = resident[graph_[id].region];
      offers_.push({0, rank == kUnplaced ? Rank{0} : rank, id});
      drain();
    }
  }

 private:
  struct Offer {
    double weight = 0;
    Rank rank = 0;
    NodeId node = 0;

    bool operator<(const Offer& other) const {
      return std::tie(weight, other.rank, other.node) < std::tie(other.weight, rank, node);
    }
  };

  RegionId outer(RegionId region) const {
    return region == kRootRegion ? region : graph_[graph_.regions[region].owner].region;
  }

  void offer_neighbours(NodeId id) {
    if (graph_[id].rank == kUnplaced) return;
    for (const AffinityGraph::Tie& tie : affinity_.ties(id)) {
      if (tie.weight >= first_weights_[tie.node] && graph_[tie.node].rank == kUnplaced)
        offers_.push({tie.weight, graph_[id].rank, tie.node});
    }
  }

  void offer_best_tie(NodeId id) {
    if (graph_[id].rank != kUnplaced) return;
    std::optional<Offer> best;
    for (const AffinityGraph::Tie& tie : affinity_.ties(id)) {
      const Offer offer{tie.weight, graph_[tie.node].rank, id};
      if (offer.rank != kUnplaced && (!best || *best < offer)) best = offer;
    }
    if (best) first_weights_[id] = first_offers_.emplace_back(*best).weight;
  }

  void drain() {
    while (!offers_.empty() || !first_offers_.empty()) {
      const bool is_first = offers_.empty() || (!first_offers_.empty() && offers_.top() < first_offers_.back());
      const Offer offer = is_first ? first_offers_.back() : offers_.top();
      is_first ? first_offers_.pop_back() : offers_.pop();
      if (graph_[offer.node].rank != kUnplaced) continue;
      graph_[offer.node].rank = offer.rank;
      offer_neighbours(offer.node);
    }
  }

  Graph& graph_;
  const AffinityGraph& affinity_;
  std::vector<Offer> first_offers_;    ///< The best last. Most offers are known at the start, and need no heap.
  std::vector<double> first_weights_;  ///< By node. A weaker offer would come too late.
  std::priority_queue<Offer> offers_;
};

/// A loop's result must be at its param's home. Putting that where the next value is made saves a hop an iteration.
void settle_homes(Graph& graph, const std::vector<NodeId>& nodes) {
  const auto follows = [&](NodeId id) -> std::optional<NodeId> {
    if (is_work(graph[id])) return std::nullopt;
    const NodeId source = sources_of(graph, id).front();
    if (graph[id].op == Op::param) {
      return graph[source].region == graph.loops[loop_id_of(graph[id])].body ? std::optional(source) : std::nullopt;
    }
    return graph[graph[id].operands[0]].op == Op::loop ? std::optional(source) : std::nullopt;
  };
  for (const NodeId id : nodes) {
    NodeId origin = id;
    while (const auto source = follows(origin)) origin = *source;
    graph[id].rank = graph[origin].rank;
  }
}

absl::flat_hash_map<Device, Rank> deal_devices(const Graph& graph, const Target& target) {
  const Survey found(graph, &Node::pin, kUnpinned);
  const size_t workers = target.machines.size();
  std::vector<double> weights(workers, 1);
  std::ranges::copy(Shares(target).along(workers, 1), weights.begin());
  absl::flat_hash_map<Device, Rank> rank_of;
  size_t devices_left = found.fixed.size();
  Rank rank = 0;
  double work_left = found.fixed_work, weight_left = std::reduce(weights.begin(), weights.end());
  double taken = 0;
  for (const auto& [device, work] : found.fixed) {
    const bool has_enough = taken + work / 2 > work_left * weights[rank] / weight_left;
    if (taken > 0 && rank + 1U < workers && (has_enough || devices_left < workers - rank)) {
      work_left -= std::exchange(taken, 0);
      weight_left -= weights[rank++];
    }
    rank_of[device] = rank;
    taken += work;
    --devices_left;
  }
  return rank_of;
}

}  // namespace

void fold_devices(Graph& graph, const Target& target) {
  const size_t workers = target.machines.size();
  const absl::flat_hash_map<Device, Rank> rank_of = workers > 1 ? deal_devices(graph, target) : decltype(rank_of)();
  for_each_node(graph, [&](NodeId id) {
    const Device pin = std::exchange(graph[id].pin, kUnpinned);
    if (pin != kUnpinned) graph[id].rank = workers > 1 ? rank_of.at(pin) : 0;
  });
}

void place(Graph& graph, const Target& target) {
  if (target.machines.size() == 1) {
    for (Node& node : graph.nodes) node.rank = is_ambient(node) || is_control(node) ? node.rank : 0;
    return;
  }
  const std::vector<LayerHome> layers = deal_layers(graph, target);
  for (const auto [product, rank] : layers) graph[product].rank = rank;
  auto surveying = meanwhile(graph, [&] { return Survey(graph, &Node::rank, kUnplaced); });
  const AffinityGraph affinity(graph);
  const Survey found = surveying.get();
  // Free work that is too little to balance stays beside its neighbours.
  const bool balances = layers.empty() && found.free_work > found.fixed_work / 4;
  const size_t free_workers = balances ? useful_workers(graph, target.use_every_worker && found.fixed.empty()) : 1;
  if (free_workers > 1) {
    // A rank may hold nothing but state that a loop passes on.
    size_t ranks_taken = 0;
    for (const NodeId id : affinity.nodes()) {
      if (graph[id].rank != kUnplaced) ranks_taken = std::max<size_t>(ranks_taken, graph[id].rank + 1);
    }
    const size_t parts = std::min(target.machines.size(), std::max(ranks_taken, free_workers));
    if (parts > 1 && found.free_nodes >= parts) spread(graph, affinity, parts);
  }
  Attacher(graph, affinity).run();
  settle_homes(graph, affinity.loose_nodes());
}

}  // namespace loomsplit::partition
