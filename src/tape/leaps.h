// A leap is several iterations of a loop as one block. Its pipelines then go through the arrays once for them all.
//
// Why the bits stay: each round has the body's own operations, and a leap is taken only if the predicate holds before
// each of its rounds.
#pragma once

#include <map>

#include "tape/tape.h"

namespace loomsplit::tape {

/// A loop whose operations all have kernels, and can't fail.
struct PlainLoop {
  std::vector<NodeId> inputs;        ///< The params, and what it reads of outer values.
  std::map<NodeId, NodeId> sources;  ///< For each param that changes. They are a leap's outputs, in this order.
  NodeId predicate = 0;
};

/// Nothing if it has no pipeline.
std::optional<Tape> lower_leap(const Graph& graph, const PlainLoop& loop, int rounds, const Thresholds& thresholds);

/// Its outputs are the predicate after each round. Nothing if that depends on an array.
std::optional<Tape> lower_lookahead(const Graph& graph, const PlainLoop& loop, int rounds);

}  // namespace loomsplit::tape
