#include "kernels/kernel.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <ranges>

#include "base/float_environment.h"
#include "graph/attributes.h"
#include "graph/window.h"
#include "kernels/cutoff.h"
#include "kernels/families.h"
#include "kernels/hubs.h"
#include "kernels/routes.h"
#include "kernels/scalar.h"

namespace loomsplit::kernels {
namespace {

KernelPtr make_check(const Signature& signature) {
  const bool is_piece = signature.operands.size() > 1;
  const auto whole = is_piece ? checked_shape(signature) : std::span(signature.operands[0].shape);
  return kernel_from([is_piece, count = signature.operands[0].elements(), shape = Shape(whole.begin(), whole.end())](
                         void*, Operands in, void*) {
    const void* const failing = std::memchr(in[0], 0, count);
    if (failing == nullptr) return;
    int64_t place = static_cast<const char*>(failing) - static_cast<const char*>(in[0]);
    if (is_piece) place += *static_cast<const int64_t*>(in[1]);
    Shape index = shape;
    for (int64_t& along : index | std::views::reverse) along = std::exchange(place, place / along) % along;
    fail_run("{}", index.empty() ? "" : fmt::format(" (first at index [{}])", fmt::join(index, ", ")));
  });
}

/// Indices and conditions are checked even for an empty result. An elementwise operation then reads no element.
bool does_nothing(const Signature& signature) {
  const Op op = signature.op;
  if (op == Op::make_room) return true;
  return signature.result.elements() == 0 && (is_elementwise(op) || !can_fail(op, signature.result.dtype));
}

}  // namespace

Signature signature_of(const Graph& graph, NodeId id) {
  const Node& node = graph[id];
  Signature signature{node.op, node.attrs, {}, node.type};
  signature.operands.reserve(node.operands.size());
  for (const NodeId operand : node.operands) signature.operands.push_back(graph[operand].type);
  return signature;
}

std::unique_ptr<Kernel> make_kernel(const Signature& signature, Isa isa) {
  const Op op = signature.op;
  const Loops& loops = loops_for(isa);
  if (!has_kernel(op)) no_kernel(op);
  if (does_nothing(signature)) return kernel_from([](void*, Operands, void*) {});
  if (op == Op::add_n || op == Op::add_rows) return make_add_n(signature, loops);
  if (is_elementwise(op)) return make_elementwise(signature, loops);
  if (is_long_sum(signature)) return make_long_sum(signature, loops);
  if (is_reduction(op)) return make_reduction(signature, loops);
  if (is_movement(op)) return make_movement(signature);
  if (is_windowed(op)) return make_window(signature);
  if (op == Op::spmv) return make_spmv(signature, loops);
  if (op == Op::open_sums || op == Op::scatter_open || op == Op::close_sums) return make_open_sums(signature, loops);
  if (is_scatter(op) || op == Op::segment_sum || op == Op::segment_max) return make_scatter(signature, loops);
  if (has_computed_indices(op)) return make_indexing(signature);
  if (makes_lists(op)) return make_list(signature);
  if (is_fourier(op)) return make_fourier(signature, isa);
  if (has_slots(op)) return make_slots(signature);
  switch (op) {
    case Op::pack_changes:
    case Op::apply_changes:
      return make_changes(signature);
    case Op::first_stray:
    case Op::route_rows:
    case Op::route_terms:
    case Op::count_rounds:
    case Op::pack_counts:
    case Op::pack_calls:
      return make_route(signature);
    case Op::check_row:
      return make_check_row(signature);
    case Op::pack_boxes:
      return make_pack_boxes(signature);
    case Op::unpack_boxes:
      return make_unpack_boxes(signature);
    case Op::pack_listed:
    case Op::pack_rows:
    case Op::unpack_rows:
    case Op::apply_terms:
      return make_bundles(signature, isa);
    case Op::argmax:
    case Op::argmin:
      return make_arg_reduction(signature, loops);
    case Op::cumsum:
      return make_cumsum(signature, loops);
    case Op::matmul:
    case Op::partial_matmul:
    case Op::lean_matmul:
      return make_matmul(signature, loops);
    case Op::merge_sums:
      return make_merge_sums(signature);
    case Op::all_reduce:
      return make_all_reduce(signature, isa);
    case Op::round_sum:
      return make_round_sum(signature);
    case Op::sort:
    case Op::argsort:
    case Op::top_k:
      return make_ordering(signature, loops);
    case Op::searchsorted:
      return make_searchsorted(signature);
    case Op::map:
      return make_row_map(signature, isa);
    case Op::lu:
    case Op::lu_panel:
    case Op::cholesky:
    case Op::solve_triangular:
      return make_linear_algebra(signature, isa);
    case Op::eigh:
    case Op::svd:
    case Op::qr:
      return make_orthogonal(signature, isa);
    case Op::block_pattern:
    case Op::block_factors:
    case Op::block_solve:
      return make_block_sweep(signature);
    case Op::tally:
    case Op::partial_tally:
      return make_tally(signature, loops);
    case Op::spmv_transposed:
    case Op::edge_product:
      return make_edge_product(signature, loops);
    case Op::find_hubs:
      return make_find_hubs(signature);
    case Op::reorder:
      return make_reorder(signature);
    case Op::pick:
      return make_pick(signature);
    case Op::sparse_diagonal:
      return make_sparse_diagonal(signature, loops);
    case Op::pack_pattern:
      return make_pack_pattern(signature);
    case Op::pack_entries:
      return make_pack_entries(signature);
    case Op::interior_product:
      return make_interior_product(signature, loops);
    case Op::boundary_product:
      return make_boundary_product(signature, loops);
    case Op::ravel_index:
      return make_ravel_index(signature);
    case Op::check:
      return make_check(signature);
    default:
      no_kernel(op);
  }
}

bool can_share_rows(const Signature& signature) {
  const Op op = signature.op;
  if (is_dense_product(op)) return can_share_product(signature);
  if (op == Op::solve_triangular) return can_share_sides(signature);
  return is_fourier(op) || op == Op::spmv || op == Op::interior_product || op == Op::dynamic_slice ||
         op == Op::reorder || (is_movement(op) && op != Op::reshape && op != Op::shard);
}

std::unique_ptr<Kernel> make_kernel(const Share& share, Isa isa) {
  if (share.stage == Share::Stage::phase)
    return share.whole.op == Op::apply_terms ? make_bundles(share.whole, isa, &share) : make_route(share.whole, &share);
  if (share.stage == Share::Stage::uncopied) return make_open_sums(share.whole, loops_for(isa), false);
  if (share.stage != Share::Stage::rows) return make_shared_scatter(share, isa);
  const Op op = share.whole.op;
  const Portion portion{share.member, share.members};
  if (is_movement(op) || is_windowed(op)) return (is_movement(op) ? make_movement : make_window)(share.whole, portion);
  if (is_fourier(op)) return make_fourier(share.whole, isa, portion);
  if (op == Op::solve_triangular) return make_linear_algebra(share.whole, isa, portion);
  if (op == Op::reorder) return make_reorder(share.whole, portion);
  const auto make = is_dense_product(op) ? make_matmul : op == Op::spmv ? make_spmv : make_interior_product;
  return make(share.whole, loops_for(isa), portion);
}

size_t workspace_bytes(const Signature& signature) {
  if (does_nothing(signature)) return 0;
  if (is_long_sum(signature)) return long_sum_workspace(signature);
  if (is_reduction(signature.op)) return reduction_workspace(signature);
  if (signature.op == Op::apply_terms) return apply_terms_workspace(signature);
  if (exchanges_by_indices(signature.op)) return phases_of(signature, 1).bytes;
  if (adds_to_places(signature.op)) return 8 * hub_space_of(signature).words();
  if (is_fourier(signature.op)) return fourier_workspace(signature);
  if (has_slots(signature.op)) return slots_workspace(signature);
  switch (signature.op) {
    case Op::map:
      return row_map_workspace(signature);
    case Op::lu:
    case Op::lu_panel:
    case Op::cholesky:
    case Op::solve_triangular:
      return linear_algebra_workspace(signature);
    case Op::find_hubs:
      return find_hubs_workspace(signature);
    case Op::reorder:
      return reorder_workspace(signature);
    case Op::close_sums:
      return signature.operands.size() > 1 ? 8 * OpenSums::from(signature.attrs).hub_space().words() : 0;
    case Op::spmv:
      return spmv_workspace(signature);
    case Op::add_n:
    case Op::add_rows:
      return add_n_workspace(signature);
    case Op::all_reduce:
      return all_reduce_workspace(signature);
    case Op::matmul:
    case Op::partial_matmul:
    case Op::lean_matmul:
      return matmul_workspace(signature);
    case Op::sort:
    case Op::argsort:
    case Op::top_k:
      return ordering_workspace(signature);
    case Op::tally:
    case Op::partial_tally:
      return tally_workspace(signature);
    case Op::eigh:
    case Op::svd:
    case Op::qr:
      return orthogonal_workspace(signature);
    case Op::block_pattern:
    case Op::block_factors:
      return block_sweep_workspace(signature);
    case Op::boundary_product:
      return boundary_product_workspace(signature);
    default:
      return 0;
  }
}

Bytes evaluate(const Signature& signature, std::span<const ByteView> operands) {
  struct alignas(64) Line {
    std::array<char, 64> bytes;
  };
  std::vector<Line> workspace(workspace_bytes(signature) / sizeof(Line) + 1);
  std::vector<const void*> pointers;
  for (const ByteView operand : operands) pointers.push_back(operand.data());
  Bytes result(signature.result.bytes(), '\0');
  const StandardFloatEnvironment environment;
  make_kernel(signature)->run(result.data(), pointers.data(), workspace.data());
  return result;
}

bool may_overwrite(const Signature& signature, size_t operand) {
  const Op op = signature.op;
  const Type& type = signature.operands[operand];
  if (type.elements() != signature.result.elements() || type.bytes() != signature.result.bytes()) return false;
  return is_elementwise(op) || op == Op::merge_sums ||
         (operand == 0 &&
          (op == Op::reshape || op == Op::shard || op == Op::cumsum || op == Op::boundary_product ||
           op == Op::apply_terms || op == Op::apply_changes || op == Op::reorder || is_indexed_update(op)));
}

void canonicalize_nans(DType dtype, void* data, size_t elements) {
  if (is_complex(dtype)) return canonicalize_nans(computed_as(dtype), data, 2 * elements);
  with_element(dtype, [&]<class T>() {
    if constexpr (Float<T> || Half<T>) {
      for (T& x : std::span(static_cast<T*>(data), elements)) {
        if (scalar::is_nan(x)) x = scalar::canonical(x);
      }
    }
  });
}

}  // namespace loomsplit::kernels
