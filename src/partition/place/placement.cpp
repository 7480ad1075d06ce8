#include "partition/place/placement.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <queue>

#include "partition/common/structure.h"
#include "partition/place/affinity.h"
#include "partition/place/spread.h"

namespace loomsplit::partition {
namespace {

struct Survey {
  std::map<int32_t, double> pinned;  ///< Each device's work.
  double pinned_work = 0;
  double unpinned_work = 0;
  size_t unpinned_nodes = 0;
  size_t unpinned_workers = 1;  ///< 1 if the unpinned work is too little to balance, and stays beside its neighbours.

  size_t wanted_workers() const { return std::max(pinned.size(), unpinned_workers); }
};

Survey survey(const Graph& graph) {
  Survey result;
  for_each_node(graph, [&](NodeId id) {
    if (!is_work(graph[id])) return;
    const double work = weighted_work(graph, id) + 1;
    if (graph[id].device == kUnpinned) {
      result.unpinned_work += work;
      ++result.unpinned_nodes;
    } else {
      result.pinned[graph[id].device] += work;
      result.pinned_work += work;
    }
  });
  if (result.unpinned_work > result.pinned_work / 4) result.unpinned_workers = useful_workers(graph);
  return result;
}

/// Gives each rank a run of neighbouring devices, at least one, with about an equal share of the work.
void fold_devices(Graph& graph, const Survey& found, uint32_t workers) {
  absl::flat_hash_map<int32_t, int32_t> rank_of;
  size_t devices_left = found.pinned.size();
  size_t ranks_left = workers;
  double work_left = found.pinned_work;
  double taken = 0;
  for (const auto& [device, work] : found.pinned) {
    const bool has_enough = taken + work / 2 > work_left / static_cast<double>(ranks_left);
    if (taken > 0 && ranks_left > 1 && (has_enough || devices_left < ranks_left)) {
      work_left -= std::exchange(taken, 0);
      --ranks_left;
    }
    rank_of[device] = static_cast<int32_t>(workers - ranks_left);
    taken += work;
    --devices_left;
  }
  for_each_node(graph, [&](NodeId id) {
    if (graph[id].device != kUnpinned) graph[id].device = rank_of.at(graph[id].device);
  });
}

/// Grows the placed nodes outward, always along the strongest tie.
class Attacher {
 public:
  Attacher(Graph& graph, const Affinity& affinity) : graph_(graph), affinity_(affinity) {}

  void run() {
    for (const NodeId id : affinity_.nodes()) offer_best_tie(id);
    drain();
    // What is tied to nothing placed, such as a counter, joins a worker that its region has anyway.
    std::vector<int32_t> resident(graph_.regions.size(), kUnpinned);
    for (const NodeId id : affinity_.nodes()) {
      for (RegionId region = graph_[id].region; resident[region] == kUnpinned; region = outer(region)) {
        resident[region] = graph_[id].device;
        if (graph_[id].device == kUnpinned) break;
      }
    }
    for (const Loop& loop : graph_.loops) {
      if (resident[loop.condition] == kUnpinned) resident[loop.condition] = resident[loop.body];
    }
    std::vector<NodeId> deepest_first = affinity_.nodes();
    std::erase_if(deepest_first, [&](NodeId id) { return graph_[id].device != kUnpinned; });
    std::ranges::stable_sort(deepest_first, std::greater{},
                             [&](NodeId id) { return loop_depth(graph_, graph_[id].region); });
    for (const NodeId id : deepest_first) {
      offers_.push({0, std::max(resident[graph_[id].region], 0), id});
      drain();
    }
  }

 private:
  struct Offer {
    double weight = 0;
    int32_t rank = 0;
    NodeId node = 0;

    bool operator<(const Offer& other) const {
      return std::tie(weight, other.rank, other.node) < std::tie(other.weight, rank, node);
    }
  };

  RegionId outer(RegionId region) const {
    return region == kRootRegion ? region : graph_[graph_.regions[region].owner].region;
  }

  void offer_neighbours(NodeId id) {
    if (graph_[id].device == kUnpinned) return;
    for (const Affinity::Tie& tie : affinity_.ties(id)) {
      if (graph_[tie.node].device == kUnpinned) offers_.push({tie.weight, graph_[id].device, tie.node});
    }
  }

  void offer_best_tie(NodeId id) {
    if (graph_[id].device != kUnpinned) return;
    std::optional<Offer> best;
    for (const Affinity::Tie& tie : affinity_.ties(id)) {
      const Offer offer{tie.weight, graph_[tie.node].device, id};
      if (offer.rank != kUnpinned && (!best || *best < offer)) best = offer;
    }
    if (best) offers_.push(*best);
  }

  void drain() {
    while (!offers_.empty()) {
      const Offer offer = offers_.top();
      offers_.pop();
      if (graph_[offer.node].device != kUnpinned) continue;
      graph_[offer.node].device = offer.rank;
      offer_neighbours(offer.node);
    }
  }

  Graph& graph_;
  const Affinity& affinity_;
  std::priority_queue<Offer> offers_;
};

/// A loop's result must be at its param's home. Putting that where the next value is made saves a hop an iteration.
void settle_homes(Graph& graph, const std::vector<NodeId>& nodes) {
  const auto follows = [&](NodeId id) -> std::optional<NodeId> {
    if (is_work(graph[id])) return std::nullopt;
    const NodeId source = sources_of(graph, id).front();
    if (graph[id].op == Op::param) {
      return graph[source].region == graph.loops[graph[id].attrs[0]].body ? std::optional(source) : std::nullopt;
    }
    return graph[graph[id].operands[0]].op == Op::loop ? std::optional(source) : std::nullopt;
  };
  for (const NodeId id : nodes) {
    NodeId origin = id;
    while (const auto source = follows(origin)) origin = *source;
    graph[id].device = graph[origin].device;
  }
}

}  // namespace

void place(Graph& graph, uint32_t workers) {
  const Survey found = survey(graph);
  fold_devices(graph, found, workers);
  const Affinity affinity(graph);
  const size_t parts = std::min<size_t>(workers, found.wanted_workers());
  if (found.unpinned_workers > 1 && parts > 1 && found.unpinned_nodes >= parts) spread(graph, affinity, parts);
  Attacher(graph, affinity).run();
  settle_homes(graph, affinity.nodes());
}

size_t wanted_workers(const Graph& graph) { return survey(graph).wanted_workers(); }

}  // namespace loomsplit::partition
