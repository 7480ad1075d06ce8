// Teams compile soonest and send least, but on one machine they have to be clearly quicker: journal/choosing-teams.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "partition/placement_report.h"

namespace loomsplit::partition {

/// More would seldom share a socket, and every meeting reads a line of each.
constexpr uint32_t kLargestTeam = 32;

/// The size to try first.
uint32_t largest_team(const Target& workers);

/// Calls `compile` with the most workers of a team, once or twice and perhaps on two threads. Gives the quicker plan
/// that fits, or else the smaller, and describes the other as the `runner_up`.
plan::Plan with_best_teams(const Graph& graph, const Target& workers, absl::FunctionRef<plan::Plan(uint32_t)> compile,
                           std::optional<PlacementOption>& runner_up);

}  // namespace loomsplit::partition
