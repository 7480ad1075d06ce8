#pragma once

#include <vector>

#include "partition/common/tree.h"
#include "partition/traffic/bulk_links.h"

namespace loomsplit::partition {

/// The way of an all-reduce. Terms go up a tree to each hub, the hubs exchange what they have in a butterfly, and each
/// hub serves the readers near it. With one hub this is a tree, and with one level it is all to all.
struct SumRoute {
  std::vector<Rank> hubs;    ///< Ascending. The root is one.
  size_t radix = 2;          ///< How many hubs exchange with one another at each level.
  std::vector<Rank> hub_of;  ///< For each rank.

  /// The places in `hubs` that one hears from, itself included, at the level where runs of `stride` are joined.
  std::vector<size_t> sources_of(size_t hub, size_t stride) const;
};

/// The quickest route, as timed or else by the target's link costs, from `holders` to `root` and to `readers`, for one
/// of a loop's `sums`. Among many machines it keeps off the loop's `bulk` links.
SumRoute choose_sum_route(const Target& target, Rank root, RankSet holders, const RankSet& readers, int64_t bytes,
                          size_t sums, const BulkLinks& bulk = {});

}  // namespace loomsplit::partition
