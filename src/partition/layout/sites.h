// A graph as the choice of layouts sees it.
#pragma once

#include <span>
#include <vector>

#include "base/rounding.h"
#include "graph/factors.h"
#include "partition/layout/pattern.h"

namespace loomsplit::partition {

using SiteId = uint32_t;
using DimensionId = uint32_t;

/// How much larger than a fair share a part may be.
constexpr double kMostImbalance = 1.1;

/// Where a factor lies in its dimension.
struct Measure {
  double unit = 1;   ///< The length of one index. Tied indices have equal lengths.
  int64_t leaf = 1;  ///< The longest of the dimension's long sums, but for those that flatten this factor's rows.
  /// With cuts at multiples of this, all members are cut between leaves, and between the rows that they flatten.
  int64_t granule = 1;

  int64_t granule_for(int64_t extent, uint32_t parts) const {
    const int64_t largest = divide_up(extent, granule * parts) * granule;
    if (static_cast<double>(largest * parts) <= kMostImbalance * static_cast<double>(extent)) return granule;
    // Parts much smaller than a sum's leaves ignore them, and the sum gathers.
    return leaf * parts <= 2 * extent ? leaf : 1;
  }
};

/// A node that gets a layout.
struct Site {
  NodeId node = 0;
  const Pattern* pattern = nullptr;
  Factors factors;
  absl::InlinedVector<DimensionId, 4> dimensions;  ///< Of each factor.
  absl::InlinedVector<Measure, 4> measures;        ///< Of each factor.
  absl::InlinedVector<uint32_t, 4> edges;          ///< To and from it.
  uint32_t readers = 0;                            ///< Of its value, also through hubs.
  double repeats = 1;
  bool is_view = false;              ///< Or one of `find_weights`.
  bool loadable = false;             ///< Any worker can have any part of it with no message, as of an input.
  double bytes = 0;                  ///< Of its value.
  double share_sent = 1;             ///< Of the terms that its indices send to other workers: see `TermRecipe`.
  bool must_divide_weights = false;  ///< It is a product of `deal_layers`.
  bool is_output = false;
  bool is_hub = false;  ///< See `with_hubs`. Its node is the one that it passes on.

  double length_of(size_t factor) const { return measures[factor].unit * static_cast<double>(factors[factor].extent); }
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
  /// The lengths of arrays that some members hold several of, end to end. Those may be dealt out in laps, so that
  /// each worker has the same part of every array.
  std::vector<double> laps;
  bool hinted = false;
  const Pattern* pattern = nullptr;  ///< The one with the most entries in all, of those whose rows it runs over.
};

/// How many of the shorter length make the longer, if that is nearly a whole number of laps. Otherwise 1.
int64_t laps_between(double length, double other);

struct Sites {
  /// Reshapes keep a split on an inner axis, if those before it have no more than `most_laps` indices.
  Sites(const Graph& graph, Patterns& patterns, int64_t most_laps = 1);

  std::vector<Site> sites;  ///< In program order.
  std::vector<Edge> edges;
  std::vector<Dimension> dimensions;
};

}  // namespace loomsplit::partition
