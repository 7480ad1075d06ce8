#include "partition/traffic/sum_route.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>

#include "partition/common/scales.h"

namespace loomsplit::partition {
namespace {

/// By the bulletin every worker reads every term. With more or larger ones, a tree's hops cost less than that.
constexpr size_t kMostTermsRead = 128;
constexpr int64_t kMostPostedTerm = 256;

/// A machine that holds terms. Within one, a tree is quickest, since messages cost more there than hops do.
struct Site {
  Rank head = 0;
  RankSet ranks;
};

std::vector<Site> machines_of(const Target& target, Rank root, const RankSet& holders) {
  std::map<uint32_t, RankSet> machines;
  for (Rank rank = 0; rank < target.machines.size(); ++rank) machines[target.machines[rank]].set(rank);
  std::vector<Site> sites;
  for (const auto& [machine, ranks] : machines) {
    if ((ranks & holders).any()) sites.push_back({head_of(ranks_in(ranks & holders), root), ranks});
  }
  std::ranges::sort(sites, {}, &Site::head);
  return sites;
}

Route quickest_route(const Target& target, uint32_t machines, int64_t bytes) {
  if (const std::optional<Route> timed = target.timed_route(); timed && bytes <= kSmallBytes) return *timed;
  const Fan butterfly = quickest_fan(Traffic::butterfly, machines, target.between_machines, bytes);
  const Fan tree = quickest_fan(Traffic::tree, machines, target.between_machines, bytes);
  return {butterfly.microseconds < tree.microseconds ? 1 : machines, static_cast<uint32_t>(butterfly.radix)};
}

/// Only a few hubs leave a choice of links. That is worth their third hop if the halos take longer than one.
Route route_for(const Target& target, uint32_t machines, int64_t bytes, const BulkLinks& bulk) {
  constexpr uint32_t kHubs = 4;
  const Route quickest = quickest_route(target, machines, bytes);
  const bool has_hubs = quickest.machines_a_hub > 1 && quickest.machines_a_hub < machines;
  if (has_hubs || bulk.hops() <= 1 || machines < kHubs * kHubs || bytes > kSmallBytes) return quickest;
  const uint32_t widest = target.timed_route()
                              ? quickest.radix
                              : quickest_fan(Traffic::tree, machines, target.between_machines, bytes).radix;
  return {std::min(widest, std::bit_ceil(machines) / kHubs), widest};
}

/// Puts a hub at the start of each run of sites, with no bulk link to another hub or to a site of its run, if it can.
void keep_off(const BulkLinks& bulk, const Target& target, Rank root, size_t run, std::vector<Site>& sites) {
  const auto are_joined = [&](size_t one, size_t other) {
    return bulk.join(target.machines[sites[one].head], target.machines[sites[other].head]);
  };
  const auto hub_of = [&](size_t site) { return site - site % run; };
  const size_t roots = std::ranges::find(sites, root, &Site::head) - sites.begin();
  std::swap(sites[roots], sites[hub_of(roots)]);
  std::vector<size_t> hubs{hub_of(roots)};
  for (size_t hub = 0; hub < sites.size() && run > 1; hub += run) {
    if (hub == hubs[0]) continue;
    for (size_t site = hub; site < std::min(hub + run, sites.size()); ++site) {
      if (std::ranges::any_of(hubs, [&](size_t other) { return are_joined(site, other); })) continue;
      std::swap(sites[site], sites[hub]);
      break;
    }
    hubs.push_back(hub);
  }
  for (size_t site = 0; site < sites.size(); ++site) {
    for (size_t other = 0; other < sites.size() && are_joined(site, hub_of(site)); ++other) {
      if (other != hub_of(other) && !are_joined(site, hub_of(other)) && !are_joined(other, hub_of(site)))
        std::swap(sites[site], sites[other]);
    }
  }
}

}  // namespace

// Each run of `stride` hubs holds the same terms. A hub hears from its counterpart in each run of its group.
std::vector<size_t> SumRoute::sources_of(size_t hub, size_t stride) const {
  std::vector<size_t> sources;
  const size_t group = stride * radix, first = hub - hub % group;
  for (size_t run = first; run < std::min(first + group, hubs.size()); run += stride)
    sources.push_back(run + hub % stride % (hubs.size() - run));
  return sources;
}

SumRoute choose_sum_route(const Target& target, Rank root, RankSet holders, const RankSet& readers, int64_t bytes,
                          size_t sums, const BulkLinks& bulk) {
  const size_t workers = target.machines.size();
  if (target.has_bulletin() && holders.count() == workers && 2 * readers.count() > workers &&
      sums * workers <= kMostTermsRead && bytes <= kMostPostedTerm) {
    return {.hubs = ranks_in(holders), .radix = workers, .hub_of = ranks_in(holders)};
  }
  SumRoute route{.hubs = {root}, .hub_of = std::vector<Rank>(workers, root)};
  std::vector<Site> sites = machines_of(target, root, holders.set(root));
  const auto reads = [&](const Site& site) { return site.head == root || (site.ranks & readers).any(); };
  const auto [machines_a_hub, radix] = route_for(target, sites.size(), bytes, bulk);
  if (machines_a_hub >= sites.size() || 2 * std::ranges::count_if(sites, reads) <= std::ssize(sites)) return route;
  route.radix = radix;
  route.hubs.clear();
  keep_off(bulk, target, root, machines_a_hub, sites);
  for (size_t first = 0; first < sites.size(); first += machines_a_hub) {
    RankSet served;
    for (const Site& site : sites | std::views::drop(first) | std::views::take(machines_a_hub)) served |= site.ranks;
    const Rank hub = route.hubs.emplace_back(sites[first].head);
    for (const Rank rank : ranks_in(served)) route.hub_of[rank] = hub;
  }
  return route;
}

}  // namespace loomsplit::partition
