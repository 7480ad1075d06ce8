// Graphs, and places in them, as people read them.
#pragma once

#include <string>
#include <string_view>

#include "graph/graph.h"

namespace loomsplit {

/// The number or boolean at `place`, which needn't be aligned.
std::string format_element(DType dtype, const char* place);

/// One line for each node, with regions indented.
std::string to_string(const Graph& graph);

/// Such as "take (float64[3]) at solver.py:12".
std::string describe(const Graph& graph, NodeId node);

/// Such as "time iteration 2 > cg iteration 17". Empty outside all loops.
std::string describe(const Graph& graph, const Path& path);

/// Why a run failed, given what the node's kernel threw. A `check` gives its own message in place of `cause`.
std::string describe_failure(const Graph& graph, NodeId node, const Path& path, std::string_view cause);

}  // namespace loomsplit
