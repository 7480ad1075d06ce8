#include "partition/layout/hubs.h"

#include <algorithm>
#include <map>

namespace loomsplit::partition {
namespace {

/// A value, how often it moves, and the readers' dimension for each of its axes.
using Reading = std::tuple<SiteId, double, std::vector<std::optional<DimensionId>>>;

Reading reading_of(const Sites& sites, const Edge& edge) {
  const Site& reader = sites.sites[edge.to];
  std::vector<std::optional<DimensionId>> dimensions;
  for (const std::optional<Tie>& tie : reader.factors.operands[edge.operand]) {
    const bool is_divisible = tie && reader.factors[tie->factor].divisible;
    dimensions.push_back(is_divisible ? std::optional(reader.dimensions[tie->factor]) : std::nullopt);
  }
  return {edge.from, edge.repeats, std::move(dimensions)};
}

void add_hub(Sites& sites, const Reading& reading, const std::vector<uint32_t>& edges) {
  const auto& [from, repeats, dimensions] = reading;
  const SiteId id = sites.sites.size();
  Site& maker = sites.sites[from];
  Shape shape;
  for (size_t axis = 0; axis < dimensions.size(); ++axis) shape.push_back(maker.factors[axis].extent);
  Site hub{.node = maker.node,
           .factors = factors_of_choice(shape, 1),
           .readers = maker.readers,
           .repeats = repeats,
           .is_hub = true};
  const Edge& first = sites.edges[edges[0]];
  const Site& reader = sites.sites[first.to];
  for (size_t axis = 0; axis < shape.size(); ++axis) {
    hub.dimensions.push_back(dimensions[axis].value_or(maker.dimensions[axis]));
    hub.measures.emplace_back();
    if (!dimensions[axis]) continue;
    const Tie& tie = *reader.factors.operands[first.operand][axis];
    hub.measures[axis].unit = reader.measures[tie.factor].unit / std::abs(tie.scale);
    sites.dimensions[*dimensions[axis]].members.push_back({id, axis});
  }
  for (const uint32_t index : edges) {
    sites.edges[index].from = id;
    hub.edges.push_back(index);
  }
  const auto left = std::ranges::remove_if(maker.edges, [&](uint32_t index) { return sites.edges[index].from == id; });
  maker.edges.erase(left.begin(), left.end());
  for (Site* end : {&maker, &hub}) end->edges.push_back(sites.edges.size());
  sites.edges.push_back({from, id, 0, maker.bytes, repeats});
  sites.sites.push_back(std::move(hub));
}

}  // namespace

Sites with_hubs(Sites sites) {
  std::map<Reading, std::vector<uint32_t>> readings;
  for (uint32_t index = 0; index < sites.edges.size(); ++index) {
    const Edge& edge = sites.edges[index];
    const Site& maker = sites.sites[edge.from];
    if (!maker.loadable && 2 * edge.bytes > maker.bytes && sites.sites[edge.to].pattern == nullptr) {
      readings[reading_of(sites, edge)].push_back(index);
    }
  }
  for (const auto& [reading, edges] : readings) {
    if (edges.size() > 1) add_hub(sites, reading, edges);
  }
  return sites;
}

void keep_state_off_hubs(const Graph& graph, const Sites& sites, const Prices& prices, std::vector<Split>& splits) {
  for (const Edge& next : sites.edges) {
    const Site &hub = sites.sites[next.from], &state = sites.sites[next.to];
    if (!hub.is_hub || state.is_hub || graph[state.node].op != Op::param || splits[next.to].axes.empty()) continue;
    const SiteId maker = sites.edges[hub.edges.back()].from;
    const auto fits = [&](const Split::Axis& axis) {
      return axis.factor < state.factors.size() && state.factors[axis.factor].divisible &&
             state.dimensions[axis.factor] == sites.sites[maker].dimensions[axis.factor];
    };
    if (splits[maker].axes.empty() || !std::ranges::all_of(splits[maker].axes, fits)) continue;
    const auto price_with = [&](const Split& split) {
      double price = prices.of_site(next.to, split);
      for (const uint32_t index : state.edges) {
        const Edge& edge = sites.edges[index];
        if (edge.from == next.to) {
          price += prices.of_edge(edge, split, splits[edge.to]);
        } else if (edge.from != next.from || split != splits[maker]) {
          price += prices.of_edge(edge, splits[edge.from], split);
        }
      }
      return price;
    };
    if (price_with(splits[maker]) < price_with(splits[next.to])) splits[next.to] = splits[maker];
  }
}

}  // namespace loomsplit::partition
