// Which of the user's lines a tape's statements stand for.
#pragma once

#include <span>

#include "tape/tape.h"

namespace loomsplit::tape {

/// An operation that the statements of one origin perform.
struct Ingredient {
  NodeId origin = 0, node = 0;
  double cost = 1;
};

/// For `Tape::lines`. The operations of a fused loop can't be timed apart, so they share its time by their costs.
std::vector<LineShare> share_among_lines(const Graph& graph, std::vector<Ingredient> ingredients);

std::span<const LineShare> lines_of(const Tape& tape, NodeId origin);

}  // namespace loomsplit::tape
