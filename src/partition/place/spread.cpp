#include "partition/place/spread.h"

#include <algorithm>

#include "base/error.h"
#include "partition/common/cost.h"
#include "partition/common/structure.h"
#include "partition/common/trips.h"
#include "partition/place/balanced_cut.h"
#include "partition/target.h"

namespace loomsplit::partition {
namespace {

/// The placed nodes of rank `r` together are vertex `r`. Each other node is a vertex of its own.
struct Vertices {
  std::vector<int32_t> of_node;
  std::vector<std::vector<NodeId>> members;
};

Vertices number_vertices(const Graph& graph, const AffinityGraph& affinity, uint32_t workers) {
  Vertices vertices{std::vector<int32_t>(graph.nodes.size()), std::vector<std::vector<NodeId>>(workers)};
  for (const NodeId id : affinity.nodes()) {
    const bool placed = graph[id].rank != kUnplaced;
    ensure(!placed || graph[id].rank < workers, "a node lies on rank {} of {}", graph[id].rank, workers);
    vertices.of_node[id] = placed ? graph[id].rank : static_cast<int32_t>(vertices.members.size());
    (placed ? vertices.members[graph[id].rank] : vertices.members.emplace_back()).push_back(id);
  }
  return vertices;
}

std::vector<int32_t> cut(const Graph& graph, const AffinityGraph& affinity, const Vertices& vertices, int32_t parts) {
  auto count = static_cast<int32_t>(vertices.members.size());
  const Repeats repeats(graph);
  WeightedGraph weighted;
  auto& [starts, neighbours, work, ties] = weighted;
  std::vector<size_t> listed_at(count, SIZE_MAX);
  for (int32_t vertex = 0; vertex < count; ++vertex) {
    work.push_back(0);
    for (const NodeId id : vertices.members[vertex]) {
      work.back() += repeats.work(id);
      for (const AffinityGraph::Tie& tie : affinity.ties(id)) {
        const int32_t other = vertices.of_node[tie.node];
        if (other == vertex) continue;
        size_t& at = listed_at[other];
        if (at == SIZE_MAX || at < static_cast<size_t>(starts.back())) {
          at = neighbours.size();
          neighbours.push_back(other);
          ties.push_back(0);
        }
        ties[at] += tie.weight;
      }
    }
    starts.push_back(static_cast<int32_t>(neighbours.size()));
  }

  return balanced_cut(std::move(weighted), parts);
}

}  // namespace

uint32_t useful_workers(const Graph& graph, bool at_any_cost) {
  double most = 1;
  for (const RegionWork& region : measure_regions(graph)) {
    const double paid_for = at_any_cost ? kMaxWorkers : region.nanoseconds / kHandingOver;
    most = std::max(most, std::min(paid_for, region.parallelism() + 0.5));
  }
  return static_cast<uint32_t>(std::min<double>(most, kMaxWorkers));
}

void spread(Graph& graph, const AffinityGraph& affinity, uint32_t workers) {
  const Vertices vertices = number_vertices(graph, affinity, workers);
  const std::vector<int32_t> part = cut(graph, affinity, vertices, static_cast<int32_t>(workers));

  // METIS can't pin, so a part goes to a rank whose pinned nodes it holds. The rest go in program order.
  std::vector<Rank> rank_of_part(workers, kUnplaced);
  std::vector<Rank> spare_ranks;
  for (auto rank = static_cast<Rank>(workers); rank-- > 0;) {
    if (!vertices.members[rank].empty() && rank_of_part[part[rank]] == kUnplaced) {
      rank_of_part[part[rank]] = rank;
    } else {
      spare_ranks.push_back(rank);
    }
  }
  for (size_t vertex = workers; vertex < part.size(); ++vertex) {
    Rank& rank = rank_of_part[part[vertex]];
    if (rank == kUnplaced) {
      rank = spare_ranks.back();
      spare_ranks.pop_back();
    }
    graph[vertices.members[vertex].front()].rank = rank;
  }
}

}  // namespace loomsplit::partition
