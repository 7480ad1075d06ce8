// Why the bits stay: docs/contributors/correctness.md has the argument for copies and mirrors. Alike chains of
// elementwise operations are copied as one, on their operands laid end to end, which changes no element.
#pragma once

#include <map>

#include "graph/graph.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// By loop, the nanoseconds that a forecast saves an iteration, provided that all halos leave beside the first sums.
using ForecastGains = std::map<LoopId, double>;

/// Trades messages for repeated work. A worker that reads a box of a neighbour's array works that box out itself, from
/// a larger box of an earlier array. So several exchanges become one, which travels beside a global sum if there is one
/// before them. Where this reaches a loop's state, the worker carries a mirror of it. If the mirrors would have to grow
/// with every iteration, they get a fixed depth, and are refreshed as often as that requires.
///
/// For each loop, `survey` finds the sums and exchanges, `copies` works out what each of several policies would
/// repeat, `price` estimates its time, and `rewrite` carries out the quickest.
void deepen_halos(Graph& graph, const Target& target, const ForecastGains& gains);

}  // namespace loomsplit::partition
