// Why the bits stay: a value that a loop passes on unchanged equals its initial value, equal pure operations on equal
// operands are equal, and the kernels themselves fold the constants. An operation that can fail is never shared, and is
// removed only if its operands show that it won't fail. Evenly spaced indices become a box only if they are in range
// and, in an update, name no element twice. A computed scalar among them is still checked. A window becomes one index
// of a reshape only if its length divides its start, which is checked as before. A long product's leaves may come in
// any order.
#pragma once

#include "graph/graph.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// Captures unchanging state, folds small constant expressions, gives data movement its plainest form, and shares the
/// equal operations of a region. It keeps every operation that may fail, and never does the work of one device on
/// another.
void canonicalize(Graph& graph, const Target& target);

}  // namespace loomsplit::partition
