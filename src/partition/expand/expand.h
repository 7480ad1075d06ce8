#pragma once

#include <vector>

#include "partition/layout/layout.h"
#include "plan/plan.h"

namespace loomsplit::partition {

/// Replaces each divided node by a piece for each of its workers, and takes out the hints. Pieces have ranks, and keep
/// their place in program order. Gives the large values that some operation needs whole.
std::vector<plan::Gather> expand(Graph& graph, const Layouts& layouts, Patterns& patterns, const Target& target);

}  // namespace loomsplit::partition
