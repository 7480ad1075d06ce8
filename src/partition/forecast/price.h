#pragma once

#include "partition/common/hardware.h"
#include "partition/forecast/schedule.h"

namespace loomsplit::partition::forecast {

/// A forecast saves passes over arrays that no cache holds, and the wait for a sum between machines. It costs
/// arithmetic, so it loses in the caches.
class Pricer {
 public:
  Pricer(const Graph& graph, const Target& target) : graph_(graph), target_(target), hardware_(target) {}

  /// A quick test, which most loops fail.
  bool may_pay(const Loop& loop) const;

  /// The nanoseconds that the schedule saves an iteration, if it pays. This also settles its `stores_fields`, `lag` and
  /// `misses`. Until the loop is final, its halos may yet be moved, and its rows be stacked.
  std::optional<double> gain(const Survey& survey, Schedule& schedule, bool is_final) const;

 private:
  bool is_far(Rank rank, double bytes) const;
  std::pair<double, double> waits_for_a_sum(const std::vector<double>& state) const;

  const Graph& graph_;
  const Target& target_;
  const Hardware hardware_;
};

}  // namespace loomsplit::partition::forecast
