// Everything here throws `ErrorKind::invalid`, naming what is wrong.
#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>

#include "graph/graph.h"

namespace loomsplit {

/// Checks all that graph.h and op.h promise, and the limits. Later stages may trust a graph that has passed.
void validate(const Graph& graph);

/// Checks that exactly the graph's inputs are supplied, with its dtypes and shapes.
void check_inputs(const Graph& graph, const std::map<std::string, Type>& supplied);

/// The shape rule of an operation on values of the graph.
Type infer_type(const Graph& graph, Op op, std::span<const NodeId> operands, const Attrs& attrs);
/// A node that has a kernel has the type which its operands give.
void validate_operation(const Graph& graph, NodeId id);

// Single rules, which the builder applies as it goes.
void validate_node_count(size_t count);
void validate_depth(size_t depth);
void validate_device(int64_t device);
void validate_window(int64_t window);
void validate_predicate(const Type& type);
/// Short UTF-8 without control characters, so that it is safe to print.
void validate_text(std::string_view text);
void validate_name(std::string_view name);
/// The two lists have the same types. `what` names them in the error.
void validate_alike(const Graph& graph, std::span<const NodeId> a, std::span<const NodeId> b, std::string_view what);

}  // namespace loomsplit
