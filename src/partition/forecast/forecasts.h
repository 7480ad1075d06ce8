// Why the bits stay: docs/contributors/correctness.md has the argument. Work that was done on a guess is kept only if
// the guess had the bits of the true value, and only operations that can't fail are moved or copied.
#pragma once

#include <map>
#include <optional>

#include "graph/graph.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// Gives a loop with two sums in a row one pass over its arrays, and one wait for a sum.
///
/// An iteration has a *head*, which ends in the first sums; a *middle*, which needs those and ends in the second sums;
/// and a *tail*, which needs the second. If the second sums' terms are polynomials in a scalar that the first sums
/// give, the head can also sum their coefficients. These foretell the second sums, mostly to the last bit. So the tail
/// and the next iteration's head can join the middle, and are done again only if the guess was wrong.
///
/// `survey` tells the three parts apart, `polynomials` drafts the guesses, `schedule` finds what passes between the
/// parts, `lag` what needn't be stored each time, `price` says whether it pays, and `rewrite` makes the new body. See
/// journal/forecast-sums.md.
///
/// Returns the graph as it was, if it has changed. Only a plan can tell whether the one pass really fuses.
std::optional<Graph> forecast_sums(Graph& graph, const Target& target);

/// The nanoseconds that this would save an iteration of each loop, if all its halos left beside the first sums.
std::map<LoopId, double> gains_of_forecasts(const Graph& graph, const Target& target);

/// A machine's bandwidth is measured in bursts that are too short to fill the bus of many cores. This bounds it.
Target with_sustained_buses(Target target);

}  // namespace loomsplit::partition
