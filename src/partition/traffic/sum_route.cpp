#include "partition/traffic/sum_route.h"

#include <algorithm>
#include <map>

namespace loomsplit::partition {
namespace {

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

struct Shape {
  size_t sites_a_hub = 1;
  Fan butterfly;
};

/// A tree is walked twice, up and down. In a butterfly each hub both sends and receives at every level.
Shape quickest_shape(size_t sites, const LinkCost& link, int64_t bytes) {
  const double message = message_us(link, bytes);
  Shape best;
  for (size_t group = 1; group < 2 * sites; group *= 2) {
    Fan butterfly = quickest_fan((sites + group - 1) / group, link.latency_us, 2 * message);
    butterfly.microseconds += 2 * quickest_fan(std::min(group, sites), link.latency_us, message).microseconds;
    if (group == 1 || butterfly.microseconds <= best.butterfly.microseconds) best = {group, butterfly};
  }
  return best;
}

}  // namespace

SumRoute choose_sum_route(const Target& target, Rank root, RankSet holders, const RankSet& readers, int64_t bytes) {
  SumRoute route{.hub_of = std::vector<Rank>(target.machines.size(), root)};
  const std::vector<Site> sites = machines_of(target, root, holders.set(root));
  const LinkCost& link = target.between_machines;
  const auto reads = [&](const Site& site) { return site.head == root || (site.ranks & readers).any(); };
  const bool most_read = 2 * std::ranges::count_if(sites, reads) > std::ssize(sites);
  const auto [group, butterfly] = most_read ? quickest_shape(sites.size(), link, bytes) : Shape{sites.size()};
  route.radix = butterfly.radix;
  for (size_t first = 0; first < sites.size(); first += group) {
    RankSet served;
    for (size_t site = first; site < std::min(first + group, sites.size()); ++site) served |= sites[site].ranks;
    route.hubs.push_back(served[root] ? root : sites[first].head);
    for (const Rank rank : ranks_in(served)) route.hub_of[rank] = route.hubs.back();
  }
  return route;
}

}  // namespace loomsplit::partition
