#pragma once

#include "store/node_set.h"
#include "store/site/site.h"

namespace loomsplit::store {

struct SiteSweep {
  std::vector<std::optional<uint64_t>> sweeps;  ///< By node, if it has begun one.
  std::span<const ChunkRef> live;               ///< Sorted.
  bool may_collect = false;
  bool follows_recovery = false;  ///< See `kSparedAfterRecovery`.
};

struct SweptSite {
  uint64_t bytes = 0;                      ///< Of the objects that are left.
  std::vector<ChunkRef> whole;             ///< The chunks that had an object of the right size. Sorted.
  std::map<size_t, std::string> failures;  ///< By node: why it didn't check its pointers.
};

/// Lists the objects, and has each node check its pointers against them. If all nodes take part, it deletes the objects
/// that none needs. A chunk that is in use loses one only if another, which a node points to, has just hashed rightly.
/// Throws `unavailable` if the site's store fails.
SweptSite sweep_site(Site& site, NodeSet& nodes, const SiteSweep& sweep, const std::stop_token& stop);

}  // namespace loomsplit::store
