// The shape rules that the table in op.cpp refers to. They trust the operands' types and count, but no attribute.
#pragma once

#include <span>

#include "graph/op.h"

namespace loomsplit::shape_rules {

using Types = std::span<const Type* const>;
using Rule = Type(Types operands, const Attrs& attrs);

Rule elementwise, predicate, cast, bitcast, complex_part, complex, where, add_n, add_rows;
Rule reduce, reduce_nonempty, arg_reduce, along_axis, argsort, top_k, matmul;
Rule partial_sum, partial_matmul, lean_matmul, merge_sums, round_sum, all_reduce;
Rule reshape, shard, transpose, broadcast, slice, concatenate, pad, iota;
Rule take, take_along_axis, dynamic_slice, dynamic_update_slice, segments, spmv, check;
Rule spmv_transposed, edge_product, tally, partial_tally, open_sums, close_sums;
Rule mark_rows, list_rows, renumber, find_terms, entry_rows, sort_entries;
Rule one_boolean, one_integer, nothing, as_first, as_stated, words, route;
Rule sparse_diagonal, pack_pattern, pack_entries, interior_product, boundary_product;
Rule ravel_index, scatter, lu, cholesky, solve_triangular, qr, lu_panel;
Rule searchsorted, fft, rfft, irfft, heaviest_columns, find_slots, slot_product, merge_rows, mean_with_mirrors;
Rule strongest_link, picked_slots, map;
Rule block_pattern, block_factors, block_solve;

}  // namespace loomsplit::shape_rules
