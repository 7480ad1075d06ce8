#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "graph/graph.h"

namespace loomsplit::partition {

/// The data of some inputs, by their index in `Graph::inputs`. A plan that was made with them serves only runs that
/// have the same data there.
using KnownInputs = std::map<uint32_t, ByteView>;

/// The inputs that large arrays of indices are made from, such as a sparse matrix's pattern or a graph's edges.
/// Knowing them lets the compiler divide the operations that use those indices. Ascending.
std::vector<uint32_t> inputs_worth_knowing(const Graph& graph);

}  // namespace loomsplit::partition
