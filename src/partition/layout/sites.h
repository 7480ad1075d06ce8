// A graph as the choice of layouts sees it.
#pragma once

#include <span>
#include <vector>

#include "graph/factors.h"
#include "partition/layout/pattern.h"

namespace loomsplit::partition {

using SiteId = uint32_t;
using DimensionId = uint32_t;

/// A node that gets a layout.
struct Site {
  NodeId node = 0;
  const Pattern* pattern = nullptr;
  Factors factors;
  absl::InlinedVector<DimensionId, 4> dimensions;  ///< Of each factor.
  absl::InlinedVector<uint32_t, 4> edges;          ///< To and from it.
  double repeats = 1;
  bool loadable = false;  ///< Any worker can have any part of it with no message, as of an input.
};

/// One site reads another's value.
struct Edge {
  SiteId from = 0;
  SiteId to = 0;
  uint32_t operand = 0;
  double bytes = 0;  ///< That are read.
  double repeats = 1;
};

/// Divisible factors that are tied together from site to site, such as the rows of all arrays of a stencil. Dividing
/// all of them alike needs no messages but halos and sums.
struct Dimension {
  struct Member {
    SiteId site = 0;
    size_t factor = 0;
  };

  std::vector<Member> members;  ///< At most one for each site, in program order.
  int64_t granule = 1;          ///< The largest of its factors'.
  bool hinted = false;
  const Pattern* pattern = nullptr;  ///< The one with the most entries, of those whose rows it runs over.

  /// What a member's cuts are multiples of. Parts much smaller than a sum's leaves ignore them, and the sum gathers.
  int64_t granule_for(int64_t extent, uint32_t parts) const { return granule * parts <= 2 * extent ? granule : 1; }
};

struct Sites {
  Sites(const Graph& graph, Patterns& patterns);

  std::vector<Site> sites;  ///< In program order.
  std::vector<Edge> edges;
  std::vector<Dimension> dimensions;
};

}  // namespace loomsplit::partition
