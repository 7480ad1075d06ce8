// The layout rules that the table in op.cpp refers to. Each is given a valid node, and its result's axes as factors
// that aren't yet divisible or tied to anything.
#pragma once

#include "graph/factors.h"

namespace loomsplit::layout_rules {

using Rule = void(const Graph& graph, const Node& node, Factors& factors);

Rule whole;  ///< For an operation that is never divided.
Rule elementwise, reduce, along_axis, top_k, matmul, matrices, blocks, check, searchsorted, fourier, map;
Rule reshape, transpose, slice, concatenate, pad, reorder;
Rule take, take_along_axis, dynamic_slice, dynamic_update_slice, spmv, ravel_index, scatter;

}  // namespace loomsplit::layout_rules
