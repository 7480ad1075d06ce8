#include "partition/layout/sites.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "graph/limits.h"
#include "graph/window.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"
#include "partition/common/trips.h"
#include "partition/layout/term_recipe.h"
#include "partition/layout/views.h"

namespace loomsplit::partition {
namespace {

/// Units are products of scales, so a ratio that should be whole is only nearly so.
std::optional<int64_t> whole_ratio(double longer, double shorter) {
  constexpr double kRounding = 1e-6;
  const double ratio = longer / shorter, whole = std::round(ratio);
  const bool is_whole = whole >= 1 && whole <= limits::kMaxArrayBytes && std::abs(ratio - whole) < kRounding;
  return is_whole ? std::optional(static_cast<int64_t>(whole)) : std::nullopt;
}

Site site_for(const Graph& graph, Patterns& patterns, const Repeats& repeats, int64_t most_laps, NodeId id) {
  const Node& node = graph[id];
  Site site{.node = id, .pattern = patterns.of(id), .repeats = repeats.of(node.region)};
  site.factors =
      is_work(node) ? factors_of(graph, node, site.pattern != nullptr) : factors_of_choice(node.type.shape, 2);
  if (node.op == Op::reshape)
    site.factors = factors_of_reshape(graph[node.operands[0]].type.shape, node.type.shape, most_laps);
  site.bytes = static_cast<double>(node.type.bytes());
  if (const auto recipe =
          TermRecipe::of(graph, patterns, id, [&](NodeId value) -> const Node& { return graph[value]; }))
    site.share_sent = recipe->share_sent();
  site.measures.resize(site.factors.size());
  const auto is_empty = [&](NodeId value) { return graph[value].type.elements() == 0; };
  const bool needs_all = node.op == Op::check ? is_empty(node.operands[0]) : is_empty(id) || grid_behind(graph, node);
  const bool reads_nothing =
      is_work(node) && node.op != Op::concatenate && std::ranges::any_of(node.operands, is_empty);
  for (Factor& factor : site.factors.factors) {
    factor.divisible |= factor.in_turn;
    factor.divisible &= !needs_all && !reads_nothing && factor.extent > std::max(factor.granule, 2 * factor.least - 1);
  }
  return site;
}

/// Wherever a window may go, its array has to be there first.
double bytes_read(const Graph& graph, const Node& reader, uint32_t operand, const Node& value) {
  if (reader.op == Op::slice) return static_cast<double>(reader.type.bytes());
  auto bytes = static_cast<double>(value.type.bytes());
  for (size_t axis = 0; reader.op == Op::dynamic_slice && operand == 0 && axis < value.type.shape.size(); ++axis) {
    const double share = static_cast<double>(reader.type.shape[axis]) / static_cast<double>(value.type.shape[axis]);
    if (constant_start(graph, reader, axis)) bytes *= share;
  }
  return bytes;
}

/// The flattened grids from which nothing but a few points is taken.
std::vector<bool> find_grids_read_in_place(const Graph& graph) {
  std::vector<bool> found(graph.nodes.size());
  for_each_node(graph, [&](NodeId id) {
    if (grid_behind(graph, graph[id])) found[graph[id].operands[0]] = true;
  });
  for_each_node(graph, [&](NodeId id) {
    if (grid_behind(graph, graph[id])) return;
    for (const NodeId operand : graph[id].operands) found[operand] = false;
  });
  for (const Region& region : graph.regions) {
    for (const NodeId result : region.results) found[result] = false;
  }
  for (const NamedValue& output : graph.outputs) found[output.node] = false;
  return found;
}

void add_sites_and_edges(const Graph& graph, Patterns& patterns, int64_t most_laps, Sites& result) {
  const Repeats repeats(graph);
  std::vector<SiteId> site_of(graph.nodes.size(), kNone);
  const std::vector<bool> is_read_in_place = find_grids_read_in_place(graph), is_weight = find_weights(graph);
  for_each_node(graph, [&](NodeId id) {
    const Node& node = graph[id];
    // A value is saved where it lies, so that has no say in its layout.
    if (is_ambient(node) || is_control(node) || is_save(node) || is_read_in_place[id]) return;
    if (node.op == Op::result && graph[node.operands[0]].op == Op::loop) {
      site_of[id] = site_of[sources_of(graph, id).front()];
      return;
    }
    site_of[id] = result.sites.size();
    const auto loadable = [&](NodeId value) {
      return site_of[value] == kNone || result.sites[site_of[value]].loadable;
    };
    result.sites.push_back(site_for(graph, patterns, repeats, most_laps, id));
    Site& site = result.sites.back();
    site.is_view = is_view(graph, node) || is_weight[id];
    site.loadable = site.is_view && std::ranges::all_of(node.operands, loadable);
  });
  const auto as_it_is = [&](NodeId value) -> const Node& { return graph[value]; };
  for (const auto& [scatter, recipe] : find_owners_recipes(graph, patterns, as_it_is, [](NodeId) { return true; })) {
    for (const NodeId lookup : recipe.lookups()) {
      if (site_of[lookup] != kNone) result.sites[site_of[lookup]].share_sent = 0;
    }
  }
  for (const NamedValue& output : graph.outputs) {
    if (site_of[output.node] != kNone) result.sites[site_of[output.node]].is_output = true;
  }
  for (SiteId to = 0; to < result.sites.size(); ++to) {
    const NodeId id = result.sites[to].node;
    const Node& reader = graph[id];
    const auto add_edges = [&](const auto& values) {
      for (uint32_t operand = 0; operand < values.size(); ++operand) {
        const Node& value = graph[values[operand]];
        const SiteId from = site_of[values[operand]];
        if (operand == 0 && grid_behind(graph, reader)) continue;
        if (from == kNone || from == to || value.type.elements() <= 1) continue;
        for (const SiteId end : {from, to}) result.sites[end].edges.push_back(result.edges.size());
        ++result.sites[from].readers;
        result.edges.push_back({from, to, operand, bytes_read(graph, reader, operand, value),
                                std::min(repeats.of(value.region), result.sites[to].repeats)});
      }
    };
    is_work(reader) ? add_edges(reader.operands) : add_edges(sources_of(graph, id));
  }
}

/// Joins factors along the heaviest edges first. Where two factors of one site would meet, as in `x + x.T`, the
/// lighter edge is left to move its data.
class Joiner {
 public:
  explicit Joiner(const Sites& sites) : sites_(sites) {
    for (SiteId site = 0; site < sites.sites.size(); ++site) {
      first_.push_back(holders_.size());
      holders_.insert(holders_.end(), sites.sites[site].factors.size(), {site});
    }
    sets_ = boost::disjoint_sets_with_storage<>(holders_.size());
    std::vector<const Edge*> edges;
    for (const Edge& edge : sites.edges) edges.push_back(&edge);
    std::ranges::stable_sort(edges, std::greater{}, [&](const Edge* edge) {
      return sites.sites[edge->from].loadable ? 0 : edge->bytes * edge->repeats;
    });
    for (const Edge* edge : edges) join_along(*edge);
  }

  size_t set_of(SiteId site, size_t factor) { return sets_.find_set(first_[site] + factor); }
  size_t size() const { return holders_.size(); }

 private:
  void join_along(const Edge& edge) {
    const Factors &from = sites_.sites[edge.from].factors, &to = sites_.sites[edge.to].factors;
    const Ties& ties = to.operands[edge.operand];
    for (size_t axis = 0; axis < ties.size(); ++axis) {
      if (ties[axis] && from[axis].divisible && to[ties[axis]->factor].divisible) {
        join(set_of(edge.from, axis), set_of(edge.to, ties[axis]->factor));
      }
    }
  }

  void join(size_t large, size_t small) {
    if (holders_[large].size() < holders_[small].size()) std::swap(large, small);
    const auto in_both = [&](SiteId site) { return holders_[large].contains(site); };
    if (large == small || std::ranges::any_of(holders_[small], in_both)) return;
    holders_[large].merge(holders_[small]);
    sets_.link(large, small);
    std::swap(holders_[sets_.find_set(large)], holders_[large]);
  }

  const Sites& sites_;
  std::vector<size_t> first_;                         ///< The number of each site's first factor.
  std::vector<absl::flat_hash_set<SiteId>> holders_;  ///< For each set, the sites that have a factor in it.
  boost::disjoint_sets_with_storage<> sets_;
};

/// Calls `visit(axis, tie)` for each axis of the edge's value that is in one dimension with the factor that reads it.
void for_each_joined(const Sites& sites, const Edge& edge, auto&& visit) {
  const Site &from = sites.sites[edge.from], &to = sites.sites[edge.to];
  const Ties& ties = to.factors.operands[edge.operand];
  for (size_t axis = 0; axis < ties.size(); ++axis) {
    if (ties[axis] && from.dimensions[axis] == to.dimensions[ties[axis]->factor]) visit(axis, *ties[axis]);
  }
}

using Members = std::vector<Dimension::Member>;

/// Gives the dimension's families. Only computed indices lead from one to another, so their cuts needn't agree.
std::vector<Members> find_units(Sites& sites, const Dimension& dimension) {
  std::vector<Members> families;
  std::vector<std::pair<Dimension::Member, double>> left, beyond{{dimension.members[0], 1}};
  absl::flat_hash_set<SiteId> seen;
  const auto reach = [&](Dimension::Member member, double unit) {
    if (!seen.insert(member.site).second) return false;
    left.emplace_back(member, sites.sites[member.site].measures[member.factor].unit = unit);
    return true;
  };
  while (!left.empty() || !beyond.empty()) {
    if (left.empty()) {
      if (reach(beyond.back().first, beyond.back().second)) families.emplace_back();
      beyond.pop_back();
      continue;
    }
    const Dimension::Member at = families.back().emplace_back(left.back().first);
    const double unit = left.back().second;
    left.pop_back();
    for (const uint32_t index : sites.sites[at.site].edges) {
      const Edge& edge = sites.edges[index];
      for_each_joined(sites, edge, [&](size_t axis, const Tie& tie) {
        const bool forwards = edge.from == at.site;
        const Dimension::Member next{forwards ? edge.to : edge.from, forwards ? tie.factor : axis};
        if ((forwards ? axis : tie.factor) != at.factor) return;
        const Pattern* const pattern = sites.sites[edge.to].pattern;
        if (tie.through == Tie::Through::targets && pattern != nullptr && pattern->is_computed())
          return void(beyond.emplace_back(next, unit));
        const double scale = tie.through == Tie::Through::nothing ? std::abs(tie.scale) : 1;
        reach(next, unit * (forwards ? scale : 1 / scale));
      });
    }
  }
  return families;
}

/// A row that is flattened to many terms needs fewer others to fill a leaf.
void find_granules(Sites& sites, const Members& family) {
  std::set<std::pair<int64_t, double>> leaves;
  for (const auto [site, factor] : family) {
    const int64_t leaf = sites.sites[site].factors[factor].granule;
    if (leaf > 1) leaves.emplace(leaf, sites.sites[site].measures[factor].unit);
  }
  for (const auto [site, factor] : family) {
    Measure& measure = sites.sites[site].measures[factor];
    for (const auto& [leaf, unit] : leaves) {
      const int64_t terms = whole_ratio(measure.unit, unit).value_or(1);
      if (terms == 1) measure.leaf = std::max(measure.leaf, leaf);
      measure.granule = std::max(measure.granule, leaf / std::gcd(leaf, terms));
    }
  }
}

/// Members that a reshape flattens rows into are cut between those rows.
void find_rows(const Graph& graph, Sites& sites) {
  std::map<std::pair<DimensionId, float>, int64_t> rows;  // By the flat side's unit, less its rounding.
  for (const Edge& edge : sites.edges) {
    const Site &from = sites.sites[edge.from], &to = sites.sites[edge.to];
    if (graph[to.node].op != Op::reshape) continue;
    for_each_joined(sites, edge, [&](size_t axis, const Tie& tie) {
      const auto [flat, row] = std::minmax(from.measures[axis].unit, to.measures[tie.factor].unit);
      int64_t& longest = rows[{from.dimensions[axis], flat}];
      longest = std::max(longest, whole_ratio(row, flat).value_or(1));
    });
  }
  for (Site& site : sites.sites) {
    for (size_t factor = 0; factor < site.measures.size(); ++factor) {
      const auto found = rows.find({site.dimensions[factor], site.measures[factor].unit});
      if (found == rows.end() || site.factors[factor].extent % found->second != 0) continue;
      site.measures[factor].granule = std::lcm(site.measures[factor].granule, found->second);
    }
  }
}

void find_laps(Sites& sites) {
  std::vector<Edge> edges = sites.edges;
  std::ranges::stable_sort(edges, std::greater{}, [](const Edge& edge) { return edge.bytes * edge.repeats; });
  for (const Edge& edge : edges) {
    const Site &from = sites.sites[edge.from], &to = sites.sites[edge.to];
    for_each_joined(sites, edge, [&](size_t axis, const Tie& tie) {
      const double made = from.length_of(axis), read = to.length_of(tie.factor), lap = std::min(made, read);
      std::vector<double>& laps = sites.dimensions[from.dimensions[axis]].laps;
      const bool is_new =
          std::ranges::all_of(laps, [&](double tried) { return std::abs(tried / lap - 1) > (kMostImbalance - 1); });
      if (!from.loadable && is_new && 2 * laps.size() < kMostTried && laps_between(made, read) > 1) laps.push_back(lap);
    });
  }
  // An operation with known indices has one piece on each worker.
  for (const Site& site : sites.sites) {
    if (site.pattern == nullptr) continue;
    for (const DimensionId id : site.dimensions) sites.dimensions[id].laps.clear();
  }
}

}  // namespace

Sites::Sites(const Graph& graph, Patterns& patterns, int64_t most_laps) {
  add_sites_and_edges(graph, patterns, most_laps, *this);
  Joiner joiner(*this);
  std::vector<std::optional<DimensionId>> dimension_of(joiner.size());
  std::vector<double> most_entries(joiner.size());
  for (SiteId id = 0; id < sites.size(); ++id) {
    Site& site = sites[id];
    const Node& node = graph[site.node];
    for (size_t factor = 0; factor < site.factors.size(); ++factor) {
      std::optional<DimensionId>& number = dimension_of[joiner.set_of(id, factor)];
      if (!number) number = dimensions.size(), dimensions.emplace_back();
      site.dimensions.push_back(*number);
      if (!site.factors[factor].divisible) continue;
      Dimension& dimension = dimensions[*number];
      dimension.members.push_back({id, factor});
      if (site.pattern != nullptr && site.pattern->weighs_rows() && factor == 0) {
        const double entries = static_cast<double>(site.pattern->entries()) * site.repeats;
        if (entries > most_entries[*number]) most_entries[*number] = entries, dimension.pattern = site.pattern;
      }
      dimension.hinted |= node.op == Op::shard && std::ranges::count(hinted_axes(node), factor) > 0;
    }
  }
  for (Dimension& dimension : dimensions) {
    if (dimension.members.empty()) continue;
    for (const Members& family : find_units(*this, dimension)) find_granules(*this, family);
  }
  find_rows(graph, *this);
  find_laps(*this);
}

int64_t laps_between(double length, double other) {
  const double ratio = std::max(length, other) / std::min(length, other), whole = std::round(ratio);
  return whole <= kMostLaps && std::abs(ratio - whole) < (kMostImbalance - 1) ? static_cast<int64_t>(whole) : 1;
}

}  // namespace loomsplit::partition
