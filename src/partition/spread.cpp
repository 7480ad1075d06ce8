#include "partition/spread.h"

#include <metis.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <numeric>

#include "base/error.h"
#include "partition/cost.h"
#include "partition/structure.h"

namespace loomsplit::partition {
namespace {

/// Less work than this for a worker, in one pass over a region, is lost in the cost of a message.
constexpr double kLeastNanosecondsAWorker = 8000;
constexpr uint32_t kMostDefaultWorkers = 64;

/// METIS adds weights up in 32 bits.
std::vector<idx_t> scaled(const std::vector<double>& weights, idx_t least) {
  const double scale = 1e8 / (std::accumulate(weights.begin(), weights.end(), 0.0) + 1);
  std::vector<idx_t> result;
  result.reserve(weights.size());
  for (const double weight : weights) result.push_back(least + static_cast<idx_t>(weight * scale));
  return result;
}

/// A vertex heavier than a part's share fills one part all the same, but would make METIS leave others empty.
void cap_at_a_share(std::vector<double>& work, size_t parts) {
  std::vector<double> heaviest(parts);
  std::ranges::partial_sort_copy(work, heaviest, std::greater{});
  double rest = std::accumulate(work.begin(), work.end(), 0.0);
  for (auto next = heaviest.begin(); parts > 1 && *next > rest / static_cast<double>(parts); --parts) rest -= *next++;
  for (double& weight : work) weight = std::min(weight, rest / static_cast<double>(parts));
}

/// The pinned nodes of rank `r` together are vertex `r`. Each unpinned node is a vertex of its own.
struct Vertices {
  std::vector<idx_t> of_node;
  std::vector<std::vector<NodeId>> members;
};

Vertices number_vertices(const Graph& graph, const Affinity& affinity, uint32_t workers) {
  Vertices vertices{std::vector<idx_t>(graph.nodes.size()), std::vector<std::vector<NodeId>>(workers)};
  for (const NodeId id : affinity.nodes()) {
    const bool pinned = graph[id].device != kUnpinned;
    vertices.of_node[id] = pinned ? graph[id].device : static_cast<idx_t>(vertices.members.size());
    (pinned ? vertices.members[graph[id].device] : vertices.members.emplace_back()).push_back(id);
  }
  return vertices;
}

std::vector<idx_t> cut(const Graph& graph, const Affinity& affinity, const Vertices& vertices, idx_t parts) {
  auto count = static_cast<idx_t>(vertices.members.size());
  std::vector<idx_t> starts{0};
  std::vector<idx_t> neighbours;
  std::vector<double> work;
  std::vector<double> ties;
  std::vector<size_t> listed_at(count, SIZE_MAX);
  for (idx_t vertex = 0; vertex < count; ++vertex) {
    work.push_back(0);
    for (const NodeId id : vertices.members[vertex]) {
      work.back() += weighted_work(graph, id);
      for (const Affinity::Tie& tie : affinity.ties(id)) {
        const idx_t other = vertices.of_node[tie.node];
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
    starts.push_back(static_cast<idx_t>(neighbours.size()));
  }

  cap_at_a_share(work, parts);
  std::vector<idx_t> vertex_weights = scaled(work, 1);
  std::vector<idx_t> edge_weights = scaled(ties, 1);
  std::vector<idx_t> part(count);
  idx_t constraints = 1;
  idx_t cut_weight = 0;
  std::array<idx_t, METIS_NOPTIONS> options{};
  METIS_SetDefaultOptions(options.data());
  options[METIS_OPTION_UFACTOR] = 50;
  static std::mutex metis;  // Its random state is global.
  const std::lock_guard lock(metis);
  const int status =
      METIS_PartGraphKway(&count, &constraints, starts.data(), neighbours.data(), vertex_weights.data(), nullptr,
                          edge_weights.data(), &parts, nullptr, nullptr, options.data(), &cut_weight, part.data());
  ensure(status == METIS_OK, "METIS failed with status {}", status);
  return part;
}

}  // namespace

uint32_t useful_workers(const Graph& graph) {
  std::vector<double> finish(graph.nodes.size());
  double most = 1;
  for (RegionId region = 0; region < graph.regions.size(); ++region) {
    double work = 0;
    double longest_chain = 1;
    for (const NodeId id : graph.regions[region].nodes) {
      if (graph[id].device != kUnpinned) continue;
      for (const NodeId operand : graph[id].operands) {
        if (graph[operand].region == region) finish[id] = std::max(finish[id], finish[operand]);
      }
      const double cost = estimate_nanoseconds(graph, id);
      work += cost;
      longest_chain = std::max(longest_chain, finish[id] += cost);
    }
    most = std::max(most, std::min(work / kLeastNanosecondsAWorker, work / longest_chain + 0.5));
  }
  return static_cast<uint32_t>(std::min<double>(most, kMostDefaultWorkers));
}

void spread(Graph& graph, const Affinity& affinity, uint32_t workers) {
  const Vertices vertices = number_vertices(graph, affinity, workers);
  const std::vector<idx_t> part = cut(graph, affinity, vertices, static_cast<idx_t>(workers));

  // METIS can't pin, so a part goes to a rank whose pinned nodes it holds. The rest go in program order.
  std::vector<int32_t> rank_of_part(workers, kUnpinned);
  std::vector<int32_t> spare_ranks;
  for (auto rank = static_cast<int32_t>(workers); rank-- > 0;) {
    if (!vertices.members[rank].empty() && rank_of_part[part[rank]] == kUnpinned) {
      rank_of_part[part[rank]] = rank;
    } else {
      spare_ranks.push_back(rank);
    }
  }
  for (size_t vertex = workers; vertex < part.size(); ++vertex) {
    int32_t& rank = rank_of_part[part[vertex]];
    if (rank == kUnpinned) {
      rank = spare_ranks.back();
      spare_ranks.pop_back();
    }
    graph[vertices.members[vertex].front()].device = rank;
  }
}

}  // namespace loomsplit::partition
