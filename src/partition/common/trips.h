// How often loops repeat. Every pass that weighs work by that asks here.
#pragma once

#include <optional>
#include <vector>

#include "graph/graph.h"

namespace loomsplit::partition {

/// The iterations of every instance of a loop, if its condition follows from small constants alone and ends it within
/// `most`. It is found by running the condition's own kernels, so a result may depend on it.
std::optional<int64_t> exact_trips(const Graph& graph, const Loop& loop, int64_t most);

/// The iterations of one instance, at least 1 for a user's loop. A part of the condition that compares evenly changing
/// numbers is solved, any other is run as far as it can be, and the rest is a guess. No result may depend on it.
double expected_trips(const Graph& graph, const Loop& loop);
/// The same, with no guess: what it can't tell counts as very many.
double most_trips(const Graph& graph, const Loop& loop);

/// How often each region is expected to run in a whole run. Both arms of a branch count in full.
class Repeats {
 public:
  explicit Repeats(const Graph& graph);

  double of(RegionId region) const { return times_[region]; }
  /// The nanoseconds of all executions of a node.
  double work(NodeId node) const;

 private:
  const Graph& graph_;
  std::vector<double> times_;
};

}  // namespace loomsplit::partition
