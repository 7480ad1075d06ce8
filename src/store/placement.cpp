#include "store/placement.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <numeric>

namespace loomsplit::store {

size_t copies_among(std::span<const NodeRef> nodes) {
  const size_t coordinators = std::ranges::count_if(nodes, &NodeRef::is_coordinator);
  return std::min(std::max(kLeastCopies, coordinators), nodes.size());
}

std::vector<size_t> rank_nodes(std::span<const NodeRef> nodes, const Digest& digest) {
  const uint64_t seed = XXH64(digest.data(), digest.size(), 0);
  std::vector<size_t> ranking(nodes.size());
  std::iota(ranking.begin(), ranking.end(), 0);
  std::ranges::sort(ranking, {}, [&](size_t node) {
    const std::string_view name = nodes[node].name;
    return std::pair(XXH64(name.data(), name.size(), seed), name);
  });
  return ranking;
}

}  // namespace loomsplit::store
