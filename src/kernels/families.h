// The kernels by family. Private to this folder.
#pragma once

#include <span>
#include <utility>

#include "base/error.h"
#include "graph/attributes.h"
#include "kernels/kernel.h"
#include "kernels/loops.h"
#include "kernels/share.h"

namespace loomsplit::kernels {

using KernelPtr = std::unique_ptr<Kernel>;
using Operands = const void* const*;

template <class Function>
KernelPtr kernel_from(Function function) {
  struct Wrapper final : Kernel {
    explicit Wrapper(Function function) : function(std::move(function)) {}
    void run(void* result, Operands operands, void* workspace) const override { function(result, operands, workspace); }
    Function function;
  };
  return std::make_unique<Wrapper>(std::move(function));
}

/// Ends each choice among operations, so that a new one can't run as its neighbour.
[[noreturn]] inline void no_kernel(Op op) { fail(ErrorKind::internal, "{} has no kernel", name_of(op)); }

/// `make<T>()`, for an operation whose shape rule takes only floats.
KernelPtr with_float_type(const Signature& signature, auto make) {
  if (!is_float(signature.result.dtype)) no_kernel(signature.op);
  return signature.result.dtype == DType::float64 ? make.template operator()<double>()
                                                  : make.template operator()<float>();
}

/// What a piece reads where it lacks an element, as the `T` of `with_width`: -0 or 0. Adding it changes no bit.
template <class T>
T absent_element(DType dtype) {
  if constexpr (std::is_integral_v<T>) return static_cast<T>(T{is_float(dtype)} << (8 * sizeof(T) - 1));
  return T{};
}

inline char* bytes(void* data) { return static_cast<char*>(data); }
inline const char* bytes(const void* data) { return static_cast<const char*>(data); }

inline int64_t product(std::span<const int64_t> extents) {
  int64_t count = 1;
  for (const int64_t extent : extents) count *= extent;
  return count;
}

inline std::optional<Band> band_of(const Signature& signature) {
  return band_of(signature.op, signature.attrs, signature.operands[0].shape.size());
}

/// An array seen as [outer, length, inner] around one axis.
struct AroundAxis {
  int64_t outer = 1, length = 1, inner = 1;
};

inline AroundAxis around_axis(std::span<const int64_t> shape, int64_t axis) {
  return {product(shape.first(axis)), shape[axis], product(shape.subspan(axis + 1))};
}

/// The loop of an elementwise operation whose result has its operands' dtype.
MapLoop map_loop(const Loops& loops, Op op, DType dtype);

using RoundLoop = void (*)(void* out, const Accumulator* sums, int64_t count);
RoundLoop round_loop(DType dtype);

/// Whether it is a `partial_sum`, or a float `sum` that has leaves.
bool is_long_sum(const Signature& signature);

/// One of some nearly equal stretches.
struct Portion {
  int64_t index = 0, count = 1;

  int64_t first_of(int64_t all) const { return all * index / count; }
  int64_t end_of(int64_t all) const { return all * (index + 1) / count; }
};

// The result has elements, unless the operation has indices or a condition to check.
KernelPtr make_elementwise(const Signature& signature, const Loops& loops);
KernelPtr make_add_n(const Signature& signature, const Loops& loops);
KernelPtr make_reduction(const Signature& signature, const Loops& loops);
KernelPtr make_long_sum(const Signature& signature, const Loops& loops);
KernelPtr make_merge_sums(const Signature& signature);
KernelPtr make_round_sum(const Signature& signature);
KernelPtr make_all_reduce(const Signature& signature, Isa isa);
KernelPtr make_arg_reduction(const Signature& signature, const Loops& loops);
KernelPtr make_cumsum(const Signature& signature, const Loops& loops);
KernelPtr make_matmul(const Signature& given, const Loops& loops, Portion portion = {});
bool can_share_product(const Signature& signature);
KernelPtr make_movement(const Signature& signature, Portion portion = {});
KernelPtr make_indexing(const Signature& signature);
KernelPtr make_reorder(const Signature& signature, Portion portion = {});
size_t reorder_workspace(const Signature& signature);
KernelPtr make_window(const Signature& signature, Portion portion = {});
KernelPtr make_ordering(const Signature& signature, const Loops& loops);
KernelPtr make_ravel_index(const Signature& signature);
KernelPtr make_list(const Signature& signature);
KernelPtr make_pick(const Signature& signature);
KernelPtr make_spmv(const Signature& signature, const Loops& loops, Portion portion = {});
KernelPtr make_edge_product(const Signature& signature, const Loops& loops);
KernelPtr make_sparse_diagonal(const Signature& signature, const Loops& loops);
KernelPtr make_pack_pattern(const Signature& signature);
KernelPtr make_pack_entries(const Signature& signature);
KernelPtr make_interior_product(const Signature& signature, const Loops& loops, Portion portion = {});
KernelPtr make_boundary_product(const Signature& signature, const Loops& loops);
KernelPtr make_changes(const Signature& signature);
KernelPtr make_check_row(const Signature& signature);
KernelPtr make_scatter(const Signature& signature, const Loops& loops);
KernelPtr make_find_hubs(const Signature& signature);
KernelPtr make_open_sums(const Signature& signature, const Loops& loops, bool copies = true);
KernelPtr make_shared_scatter(const Share& share, Isa isa);
KernelPtr make_tally(const Signature& signature, const Loops& loops);
KernelPtr make_linear_algebra(const Signature& signature, Isa isa, Portion portion = {});
bool can_share_sides(const Signature& signature);
KernelPtr make_orthogonal(const Signature& signature, Isa isa);
KernelPtr make_fourier(const Signature& signature, Isa isa, Portion portion = {});
KernelPtr make_searchsorted(const Signature& signature);
KernelPtr make_slots(const Signature& signature);
KernelPtr make_row_map(const Signature& signature, Isa isa);
KernelPtr make_block_sweep(const Signature& signature);

size_t add_n_workspace(const Signature& signature);
size_t all_reduce_workspace(const Signature& signature);
size_t reduction_workspace(const Signature& signature);
size_t long_sum_workspace(const Signature& signature);
size_t boundary_product_workspace(const Signature& signature);
size_t find_hubs_workspace(const Signature& signature);
size_t spmv_workspace(const Signature& signature);
size_t tally_workspace(const Signature& signature);
size_t matmul_workspace(const Signature& signature);
size_t ordering_workspace(const Signature& signature);
size_t linear_algebra_workspace(const Signature& signature);
size_t fourier_workspace(const Signature& signature);
size_t slots_workspace(const Signature& signature);
size_t row_map_workspace(const Signature& signature);
size_t orthogonal_workspace(const Signature& signature);
size_t block_sweep_workspace(const Signature& signature);

}  // namespace loomsplit::kernels
