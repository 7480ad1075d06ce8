#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>
#include <string_view>

#include "graph/type.h"

namespace loomsplit {

/// An operation's static arguments. Axes are never negative.
using Attrs = absl::InlinedVector<int64_t, 4>;

/// Comments give (operands) and [attributes]. Operands of arithmetic have one dtype: tracing inserts the casts.
/// Graph files store operations by name, so one may be inserted anywhere. Its place decides which of the families
/// below it belongs to, and `check` stays last.
enum class Op : uint8_t {
  // clang-format off
  // Structure. These have no kernel.
  input,     ///< [index in Graph::inputs]
  constant,  ///< [index in Graph::constants]
  param,     ///< [loop, position] A carried value, as the condition and the body see it.
  loop,      ///< (initial values...) [index in Graph::loops]
  branch,    ///< (predicate) [index in Graph::branches] Has no value of its own.
  result,    ///< (a loop or branch) [position]
  emit,      ///< (value) [name, in Graph::strings], and a 1 if it saves the value rather than logs it. Never pruned.

  // Elementwise. Operands broadcast as in NumPy.
  neg, abs, sign, sqrt, exp, expm1, log, log1p, log2, log10, tanh, sin, cos, floor, is_nan, is_finite, bit_not,
  tan, asin, acos, atan, cbrt, erf, erfc, lgamma,
  real, imag,  ///< (complex)
  bitcast,     ///< (x) [dtype of the same size] Between a float and an integer. Every NaN reads as the positive quiet one.
  cast,        ///< (x) [dtype]
  add, sub, mul, div, floor_div, mod, pow, minimum, maximum, bit_and, bit_or, bit_xor, shift_left, shift_right,
  atan2,     ///< (y, x)
  complex,   ///< (real part, imaginary part)
  threefry,  ///< (key, counter) 64 random bits, by Threefry-2x32 with 20 rounds. An int64's high half is its first word.
  less, less_equal, greater, greater_equal, equal, not_equal,
  where,  ///< (condition, if true, if false)
  multiply_add,  ///< (a, b, c) `a * b + c` of floats, rounded once. Only tapes and forecasts make it.
  add_n,  ///< (terms of one type...) Neighbours are added in pairs, level by level; an odd one is carried up.

  // Reductions keep the dtype, except for the indices, which are int64. Reduced axes are dropped.
  sum, max, min, any, all,  ///< (x) [axes, ascending...]
  argmax, argmin,           ///< (x) [axis]
  cumsum,                   ///< (x) [axis]
  matmul,                   ///< (a[batch..., m, k], b[batch..., k, n]) The batch axes broadcast.

  add_rows,  ///< (x) The `add_n` of its rows, which lie along the first axis. Only the compiler makes it.

  // A long float sum or product in pieces, which only the compiler makes: see sum_order.h. Accumulators are int64
  // arrays with the result's axes and one more.
  partial_sum,     ///< (piece) [see `SumLeaves`] Gives accumulators.
  partial_matmul,  ///< (piece of a, piece of b) [whether the whole b has one column] Gives accumulators.
  merge_sums,      ///< (accumulators of one type...)
  round_sum,       ///< (accumulators) [dtype, or `rounding_rest_attrs` for what rounding to float64 leaves]

  /// (terms of one type...) [`add_n`, `merge_sums`, `max`, `min`, `any` or `all`] Only the compiler makes it. It combines
  /// terms that lie on several workers, element by element, as that operation would.
  all_reduce,

  // Moving data.
  reshape,      ///< (x) [shape...]
  shard,        ///< (x) [axes, ascending...] Gives x. It hints that these axes should be divided among the workers.
  transpose,    ///< (x) [permutation...]
  broadcast,    ///< (x) [shape...]
  slice,        ///< (x) [start, step, count for each axis...] Keeps the rank. A step may be negative.
  concatenate,  ///< (parts...) [axis]
  pad,          ///< (x, scalar fill) [before, after for each axis...]
  iota,         ///< () [count] The int64 values 0, 1, ...

  // Computed indices are int64, but `take`, the segments' operations, `tally` and scatters also read int32. One out of
  // range fails the run; only the two `take`s count from the end if negative.
  take,                  ///< (x, indices) [axis]
  take_along_axis,       ///< (x, indices) [axis]
  dynamic_slice,         ///< (x, a scalar start for each axis...) [sizes...]
  dynamic_update_slice,  ///< (x, update, a scalar start for each axis...)
  segment_sum,           ///< (data[n, ...], ids[n]) [segments]
  segment_max,           ///< (data[n, ...], ids[n]) [segments]
  spmv,                  ///< (indptr, indices, data, x) The first two are int32 or int64, alike.

  /// (indptr, indices, data) [k, columns] For each row, the sum of its entries in the column that is k further on.
  sparse_diagonal,

  spmv_transposed,  ///< (indptr, indices, data, x) [columns] A column's products come in their stored order.

  /// (terms[p..., rest...], places[p...]) [see `TallyForm`] A float `segment_sum` with many terms for each place.
  tally,

  // Only the compiler makes these.
  partial_tally,  ///< The same for a piece that starts at a leaf. Gives accumulators.
  /// (targets, sources, weights, x) [rows] `segment_sum(x[sources] * weights, targets)`, with all indices in range.
  edge_product,
  /// [its attributes..., an operation on slots] In place of b: int32 indices, and two arrays that those count through.
  picked_slots,
  lean_matmul,  ///< (a, b, perhaps a counter) [see `LeanProduct`]

  check_row,  ///< (row, its first entry, its end) [entries, an operation] Fails in that one's name, as it would.
  find_hubs,  ///< (indices) [places] False only if they make no hub: see hub_sums.h.
  reorder,    ///< (x, picks) [see reorder.h]

  // A `scatter_add` in batches. These and `scatter_open` have the attributes of an `OpenSums`.
  open_sums,   ///< (x)
  close_sums,  ///< (x if the terms have only queued, open sums)

  // With these, workers make lists of int32 from indices that the compiler has counted. None can fail. An index counts
  // from the end of `size` if it is negative.
  /// (indices) [size, first, end, a begin and end for each run that is marked anyway...] A set of the rows from `first`
  /// to `end`: for each 64, a word of bits and the number of marks before it.
  mark_rows,
  list_rows,     ///< (marks) [begin, count, origin] `count` marked rows from `begin` on, less `origin`.
  renumber,      ///< (indices, marks) [size, first] For each index, the number of marks before its own.
  find_terms,    ///< (indices) [size, begin, end, count] The positions of those from `begin` to `end`.
  entry_rows,    ///< (indptr) [first row, entries] The row of each entry.
  sort_entries,  ///< (rows) [size, first, count] An `indptr`, and after it the positions of its entries.
  pick,          ///< (x, list, perhaps more rows, which count on from those of x) [axis] As `take`.

  // These send only what has changed: see parcels.h. None can fail.
  apply_changes,  ///< (x, parcel of changes)
  pack_changes,   ///< (x, an earlier x) [see `changes_attrs`]

  // An exchange among many workers: see bundles.h. The runtime does these two, and no kernel.
  exchange,  ///< (a bundle of each sender...) Gives bool[0]. Nothing else reads those bundles.
  /// (exchange, perhaps an invitation) [see `Receipt`] A receiver's bundle. No sender's can be made before the
  /// invitation, which is a bundle that the receiver sends.
  receive,

  // With these, workers exchange rows and terms by computed indices. None can fail.
  first_stray,  ///< (indices) [least, end] The first that lies outside, or else 0.
  make_room,    ///< (anything that it waits for) [dtype, shape...] Its elements may be anything.
  route_rows,   ///< (indices, cuts, an earlier route if it has one, anything that it waits for...) [see `RouteForm`]
  route_terms,  ///< (indices, cuts, anything that it waits for...) [see `RouteForm`]
  count_rounds,  ///< (counts) [see `CallForm`] How many this owner needs.
  unpack_rows,   ///< (x, rows, route, calls) [axis, see `RouteForm`] Puts each row where the route lists it.
  /// (x, terms, the owner's own terms or the only one, its route, its calls) [see `TermRound`] It may lack the last few.
  apply_terms,
  unpack_boxes,  ///< (parts of tiles, a list of those tiles, a list of the wanted box) [dtype, shape...]
  // These give bundles. Their first attribute is its length.
  pack_counts,  ///< (route) [see `RouteForm`] A `ListedCounts` for each owner.
  pack_calls,   ///< (counts, the round's number) [see `CallForm`] A `CalledEntries` for each who has a route.
  pack_boxes,   ///< (tile, a list of the wanted boxes' starts and sizes, anything that it waits for...) [length, its start...]
  pack_listed,  ///< (route, calls, perhaps terms) [see `RouteForm`] The called rows, and their terms.
  pack_rows,    ///< (x, listed rows) [length, the dtype of those, readers, axis]

  // `spmv` of a matrix that a loop doesn't change, and a float vector: see packed_matrix.h.
  pack_pattern,  ///< (indptr, indices) [see `PackedColumns`] Keeps any fault for the product to report.
  pack_entries,  ///< (packed pattern, indptr, data)
  /// (packed pattern, packed entries, own part of x) [rows, first own column] Only the rows that need no other part.
  interior_product,
  /// (interior product, packed pattern, packed entries, the three parts of x) Fills in the other rows.
  boundary_product,

  // Stable orderings. NaN is the greatest value.
  sort, argsort,  ///< (x) [axis]
  top_k,          ///< (x) [k] The indices of the greatest along the last axis; a tie goes to the lower index.
  searchsorted,   ///< (rising vector, x) [whether equal ones count] How many of the vector's elements are less.

  // As for `take`, an index out of range fails the run, and a negative one counts from the end.
  ravel_index,  ///< (indices of one shape, for each axis...) [sizes...] Their places in row-major order.
  /// (x, places[p...], updates[p..., rest...]) [how many of x's axes come before `rest`] In the order of `places`.
  scatter, scatter_add, scatter_mul, scatter_min, scatter_max,
  scatter_open,  ///< (open sums, places, updates) Only the compiler makes it.

  // Square matrices, after any batch axes. None fails: a singular or indefinite matrix gives infinities or NaN.
  lu,                ///< (a) Both factors in [n, n], and one more column: the row of `a` that each row came from.
  cholesky,          ///< (a) The lower factor, from the lower triangle.
  solve_triangular,  ///< (a[batch..., n, n], b[batch..., n, k]) [lower, unit diagonal]
  eigh,              ///< (a) From the lower triangle. Each row is an eigenvector and then its value, the least first.
  svd,               ///< (a) Each row is a right singular vector and then its value, the greatest first.
  qr,                ///< (a[batch..., m, n]) [k] The first k columns of Q, and beside them R in [m, n].
  lu_panel,          ///< (a[batch..., m, n]) As `lu`, with m >= n.

  // Unscaled Fourier transforms along one axis. A complex result has its two parts along a new first axis.
  fft,    ///< (real part, imaginary part) [axis] With the parts swapped on both sides, it is the inverse.
  rfft,   ///< (x) [axis] Up to the middle frequency.
  irfft,  ///< (real part, imaginary part) [axis, the result's length]

  // Products of sparse matrices whose rows all have one number of slots. Each row is on its own, and none fails.
  /// (columns[n, m], weights[n, m]) [slots] Gives [n, 2, slots]: the first column and the heaviest others, and their
  /// summed weights. Spare slots have the first column again, with no weight.
  heaviest_columns,
  /// (a row's columns[n, slots], columns[n, u, v]) The uint8 place of each, or 0 if the row lacks it. From where one of
  /// the u lists repeats its first column, it gets 255.
  find_slots,
  /// (counts[n], a[n, p, u, q], perhaps slots[n, u, v], b[n, u, q, v, r]) [slots] Gives [n, p, slots, r]. For so many of
  /// each row's u, it adds each product of two blocks to its slot, up to a slot that doesn't exist. With no slots, v is 1.
  slot_product,
  // These too read only so many of a row's u. An *entry* is a column and then a block. A negative column ends a row.
  /// (counts[n], a[n, p, u, q], first columns[n], entries b[n, u, v, 1 + q * r]) [slots] Gives the product's entries,
  /// [n, slots, 1 + p * r]. If they are too many, the lightest are added to the first.
  merge_rows,
  /// (counts[n], entries[n, u, 1 + p * p], entries b[n, u, v, 1 + p * p]) [p] Gives [n, p, u, p]: the mean of each block
  /// and the transpose of that in b which has the row's first column. It is zero if there is none.
  mean_with_mirrors,
  /// (counts[n], uint8 pulls[n, u], int32 b[n, u]) Of the positive b that pull at all, the greatest that pulls most, or 0.
  strongest_link,

  map,  ///< (arrays with a row for each call..., arrays that all calls share...) [see `MapForm`]

  // Sweeps within each diagonal block of a sparse matrix: see block_factors.h. None fails.
  /// (starts[blocks, rows + 1], columns[blocks, room]) Both are int32 and count within the block. The diagonal, and what
  /// lies outside the block, are left out.
  block_pattern,
  /// (pattern, data[blocks, room], diagonal[blocks, rows]) [Factorization]
  block_factors,
  block_solve,  ///< (pattern, factors, b[blocks, rows] or b[blocks, rows, k])

  check,  ///< (booleans) [message, in Graph::strings] Fails the run unless all hold. Gives bool[0]; never pruned.
  // clang-format on
};

constexpr size_t kOpCount = static_cast<size_t>(Op::check) + 1;

std::string_view name_of(Op op);
Op parse_op(std::string_view name);

/// Whether the operation is computed by a kernel, as opposed to giving the graph its structure.
constexpr bool has_kernel(Op op) { return op > Op::emit; }
constexpr bool is_elementwise(Op op) { return op >= Op::neg && op <= Op::add_n; }
constexpr bool converts(Op op) { return (op >= Op::real && op <= Op::cast) || op == Op::complex; }
/// Those that reduce any set of axes to values, which leaves out `argmax` and `argmin`.
constexpr bool is_reduction(Op op) { return op >= Op::sum && op <= Op::all; }
constexpr bool is_dense_product(Op op) { return op == Op::matmul || op == Op::partial_matmul || op == Op::lean_matmul; }
constexpr bool is_movement(Op op) { return op >= Op::reshape && op <= Op::iota; }
constexpr bool has_computed_indices(Op op) { return op >= Op::take && op <= Op::spmv; }
/// Its first operands are a matrix's `indptr`, `indices` and `data`.
constexpr bool reads_sparse_matrix(Op op) { return op >= Op::spmv && op <= Op::spmv_transposed; }
constexpr bool makes_lists(Op op) { return op >= Op::mark_rows && op <= Op::sort_entries; }
constexpr bool is_in_transit(Op op) { return op == Op::exchange || op == Op::receive; }
constexpr bool exchanges_by_indices(Op op) { return op >= Op::first_stray && op <= Op::pack_rows; }
constexpr bool gives_bundle(Op op) { return op >= Op::pack_counts && op <= Op::pack_rows; }
/// It stays with its worker and in its region, and is made once.
constexpr bool is_part_of_exchange(Op op) { return op >= Op::exchange && op <= Op::pack_rows; }
constexpr bool is_packed(Op op) { return op >= Op::pack_pattern && op <= Op::boundary_product; }
/// Its kernel may trust its attributes, so no graph file may hold it.
constexpr bool is_compilers_own(Op op) {
  return (op >= Op::partial_tally && op <= Op::boundary_product) || op == Op::scatter_open || op == Op::multiply_add;
}
constexpr bool is_fourier(Op op) { return op >= Op::fft && op <= Op::irfft; }
constexpr bool has_slots(Op op) {
  return (op >= Op::heaviest_columns && op <= Op::strongest_link) || op == Op::picked_slots;
}
/// Its last operand has a row of another matrix for each slot.
constexpr bool reads_rows_by_slot(Op op) { return op >= Op::slot_product && op <= Op::strongest_link; }
constexpr bool is_scatter(Op op) { return op >= Op::scatter && op <= Op::scatter_open; }
/// Its result is its first operand with a part changed, so it is cheap only in place.
constexpr bool is_indexed_update(Op op) {
  return op == Op::dynamic_update_slice || op == Op::close_sums || op == Op::unpack_rows || is_scatter(op);
}
constexpr bool has_value(Op op) { return op != Op::loop && op != Op::branch && op != Op::emit; }

/// Whether some operand values make the kernel fail the run. Such an operation is never moved or copied.
bool can_fail(Op op, DType result);

/// The shape rule of an operation that has a kernel. Throws `ErrorKind::invalid`, naming what is wrong.
Type infer_type(Op op, std::span<const Type* const> operands, const Attrs& attrs);

}  // namespace loomsplit
