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
/// The same from loops' names and iterations.
std::string in_words(const std::vector<std::pair<std::string, int64_t>>& place);

/// All of a node that its failure is told by. The numbers are in `Graph::strings`.
struct FailureLabel {
  Op op = Op::constant;  ///< As the user wrote it.
  uint32_t source = 0;
  uint32_t message = 0;  ///< Of a `check`.

  static FailureLabel of(const Node& node);
  void serialize(auto& archive) { archive(op, source, message); }
};

/// Why a run failed, given what the node's kernel threw. A `check` gives its own message in place of `cause`.
std::string describe_failure(const Graph& graph, NodeId node, const Path& path, std::string_view cause);
/// The same without the graph. `place` has loops' names and iterations.
std::string describe_failure(const FailureLabel& label, const std::vector<std::string>& strings,
                             const std::vector<std::pair<std::string, int64_t>>& place, std::string_view cause);

/// What the user wrote, where the operation is another form of that.
Op as_written(const Node& node);

}  // namespace loomsplit
