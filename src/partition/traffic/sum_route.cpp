#include "partition/traffic/sum_route.h"

#include <algorithm>
#include <map>
#include <optional>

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

std::optional<size_t> radix_of_butterfly(size_t machines, const LinkCost& link, int64_t bytes) {
  const Fan butterfly = quickest_fan(Traffic::butterfly, machines, link, bytes);
  const Fan tree = quickest_fan(Traffic::tree, machines, link, bytes);
  return butterfly.microseconds < tree.microseconds ? std::optional(butterfly.radix) : std::nullopt;
}

}  // namespace

SumRoute choose_sum_route(const Target& target, Rank root, RankSet holders, const RankSet& readers, int64_t bytes,
                          size_t sums) {
  const size_t workers = target.machines.size();
  if (target.has_bulletin() && holders.count() == workers && 2 * readers.count() > workers &&
      sums * workers <= kMostTermsRead && bytes <= kMostPostedTerm) {
    return {.hubs = ranks_in(holders), .radix = workers, .hub_of = ranks_in(holders)};
  }
  SumRoute route{.hubs = {root}, .hub_of = std::vector<Rank>(workers, root)};
  const std::vector<Site> sites = machines_of(target, root, holders.set(root));
  const auto reads = [&](const Site& site) { return site.head == root || (site.ranks & readers).any(); };
  const std::optional<size_t> radix = radix_of_butterfly(sites.size(), target.between_machines, bytes);
  if (!radix || 2 * std::ranges::count_if(sites, reads) <= std::ssize(sites)) return route;
  route.radix = *radix;
  route.hubs.clear();
  for (const auto& [head, ranks] : sites) {
    route.hubs.push_back(head);
    for (const Rank rank : ranks_in(ranks)) route.hub_of[rank] = head;
  }
  return route;
}

}  // namespace loomsplit::partition
