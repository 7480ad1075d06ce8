#include "partition/layout/layout.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "partition/common/cost.h"
#include "partition/common/layers.h"
#include "partition/common/structure.h"
#include "partition/layout/cuts.h"
#include "partition/layout/hubs.h"
#include "partition/layout/search.h"

namespace loomsplit::partition {
namespace {

/// If pieces would have few elements, so many independent operations are better dealt out whole.
constexpr double kFewestIndependentOperations = 8;

bool is_hinted(const Sites& sites, const Site& site) {
  return std::ranges::any_of(site.dimensions, [&](DimensionId id) { return sites.dimensions[id].hinted; });
}

bool has_unpinned_arrays(const Graph& graph) {
  bool found = false;
  for_each_node(graph, [&](NodeId id) {
    const Node& node = graph[id];
    if (!has_kernel(node.op) || (node.rank != kUnplaced && node.op != Op::shard)) return;
    const auto is_array = [&](NodeId value) { return graph[value].type.elements() > 1; };
    found |= is_array(id) || std::ranges::any_of(node.operands, is_array);
  });
  return found;
}

std::vector<bool> find_free_sites(const Graph& graph, const Sites& sites, double workers) {
  std::vector<bool> dealt_whole;
  for (const RegionWork& region : measure_regions(graph)) {
    dealt_whole.push_back(region.parallelism() >= std::max(workers, kFewestIndependentOperations) &&
                          region.elements < kFewElements * workers * region.operations);
  }
  std::vector<bool> free;
  for (const Site& site : sites.sites) {
    const Node& node = graph[site.node];
    free.push_back(site.is_hub || (std::ranges::any_of(site.factors.factors, &Factor::divisible) &&
                                   (is_hinted(sites, site) || (node.rank == kUnplaced && !dealt_whole[node.region]))));
  }
  return free;
}

/// The free sites of the region that has the most work, if that is mostly theirs.
std::vector<SiteId> heaviest_sites(const Graph& graph, const Sites& sites, const std::vector<bool>& free) {
  std::vector<double> work(graph.regions.size()), free_work(graph.regions.size());
  for (SiteId id = 0; id < free.size() && !sites.sites[id].is_hub; ++id) {
    const NodeId node = sites.sites[id].node;
    const double nanoseconds = estimate_nanoseconds(graph, node) * sites.sites[id].repeats;
    work[graph[node].region] += nanoseconds;
    if (free[id]) free_work[graph[node].region] += nanoseconds;
  }
  const RegionId region = std::ranges::max_element(work) - work.begin();
  std::vector<SiteId> heaviest;
  for (SiteId id = 0; id < free.size() && 2 * free_work[region] > work[region]; ++id) {
    const Node& node = graph[sites.sites[id].node];
    if (free[id] && !sites.sites[id].is_hub && node.region == region && has_kernel(node.op) && !sites.sites[id].is_view)
      heaviest.push_back(id);
  }
  return heaviest;
}

/// Whether it matters that reshapes may keep a split on an inner axis.
bool has_short_outer_axes(const Graph& graph) {
  bool found = false;
  for_each_node(graph, [&](NodeId id) {
    if (graph[id].op != Op::reshape || graph[id].rank != kUnplaced) return;
    const auto tied_axes = [&](int64_t laps) {
      const Factors factors = factors_of_reshape(graph[graph[id].operands[0]].type.shape, graph[id].type.shape, laps);
      std::vector<std::optional<size_t>> tied;
      for (const auto& tie : factors.operands[0]) tied.push_back(tie ? std::optional(tie->factor) : std::nullopt);
      return tied;
    };
    found |= tied_axes(1) != tied_axes(kMostLaps);
  });
  return found;
}

struct Choice {
  std::vector<Split> splits;
  double price = 0;
};

Choice choose_splits(const Graph& graph, const Sites& operations, const Target& target) {
  Sites sites = with_hubs(operations);
  absl::flat_hash_set<NodeId> layers;
  for (const LayerHome& home : deal_layers(graph, target)) layers.insert(home.product);
  for (Site& site : sites.sites) site.must_divide_weights = layers.contains(site.node);
  const std::vector<bool> free = find_free_sites(graph, sites, static_cast<double>(target.machines.size()));
  const size_t most_pieces = target.minimizes_memory() ? std::max(kMostPiecesIfNeeded, target.affordable_pieces)
                             : target.use_every_worker ? target.affordable_pieces
                                                       : kMostPieces;
  const size_t pieces = std::min(target.machines.size(), most_pieces / (std::ranges::count(free, true) + 1));
  if (pieces < 2) return {std::vector<Split>(operations.sites.size())};
  const auto search = [&](double overhead) {
    return search_splits(sites, Prices(graph, sites, target, overhead), free, pieces);
  };

  std::vector<Split> splits = search(1);
  // Prices are rough, so work that nearly pays is divided too: the plan's predicted time then decides on its width.
  const double least_overhead = target.use_every_worker ? 1e-9 : 0.1;
  const std::vector<SiteId> heaviest = heaviest_sites(graph, sites, free);
  const auto divides = [&](const std::vector<Split>& tried) {
    double divided = 0, whole = 0;
    for (const SiteId site : heaviest)
      (tried[site].axes.empty() ? whole : divided) += estimate_nanoseconds(graph, sites.sites[site].node);
    return divided > whole / 10;
  };
  for (double overhead = 0.1; overhead >= least_overhead && !heaviest.empty() && !divides(splits); overhead /= 30) {
    if (std::vector<Split> tried = search(overhead); divides(tried)) splits = std::move(tried);
  }
  for (Site& site : sites.sites) site.must_divide_weights = false;
  const Prices prices(graph, sites, target, 1);
  // Undivided layers are dealt out, and then only a few activations travel.
  if (const std::vector<Split> whole(splits.size()); !layers.empty() && prices.of_all(whole) < prices.of_all(splits))
    splits = whole;
  const double price = prices.of_all(splits);
  keep_state_off_hubs(graph, sites, prices, splits);
  splits.resize(operations.sites.size());
  return {std::move(splits), price};
}

}  // namespace

Layouts lay_out(const Graph& graph, Patterns& patterns, const Target& target) {
  if (target.machines.size() == 1 || !has_unpinned_arrays(graph)) return {};
  const Sites outer(graph, patterns);
  const Choice first = choose_splits(graph, outer, target);
  if (has_short_outer_axes(graph)) {
    const Sites inner(graph, patterns, kMostLaps);
    const Choice second = choose_splits(graph, inner, target);
    if (second.price < first.price) return place_cuts(graph, inner, second.splits, target);
  }
  return place_cuts(graph, outer, first.splits, target);
}

}  // namespace loomsplit::partition
