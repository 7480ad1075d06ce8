// The routes that a sum could take among machines, in a form that the machines can time. See journal/timed-routes.md.
#pragma once

#include <vector>

#include "partition/target.h"
#include "plan/plan.h"

namespace loomsplit::partition {

/// A machine sends a packet to each of some others, and then waits for one from each of some.
struct RouteStep {
  std::vector<plan::Rank> to, from;

  void serialize(auto& archive) { archive(to, from); }
};
using RouteSteps = std::vector<RouteStep>;

std::vector<Route> routes_worth_timing(uint32_t machines);

/// For each machine: the packets of one sum that all of them read, as a plan would send them.
std::vector<RouteSteps> steps_of(const Route& route, uint32_t machines);

}  // namespace loomsplit::partition
