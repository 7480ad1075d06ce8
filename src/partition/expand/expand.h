#pragma once

#include "partition/layout/layout.h"

namespace loomsplit::partition {

/// Replaces each divided node by a piece for each of its workers, and takes out the hints. Pieces have ranks, and keep
/// their place in program order.
void expand(Graph& graph, const Layouts& layouts, Patterns& patterns, const Target& target);

}  // namespace loomsplit::partition
