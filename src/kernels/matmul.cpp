// `matmul`, `partial_matmul` and `lean_matmul`: the batch axes, the leaves of a long inner axis, and what is skipped.
#include <algorithm>
#include <cstring>

#include "graph/lean_matmul.h"
#include "kernels/accumulator.h"
#include "kernels/families.h"
#include "kernels/product_blocks.h"
#include "kernels/walk.h"

namespace loomsplit::kernels {
namespace {

/// A team's members take rows or columns in multiples of this, if there are at least so many.
constexpr int64_t kSharedLines = 32, kFewestLinesToShare = 256;

LeanProduct form_of(const Signature& signature) {
  return LeanProduct::of(signature.op, signature.attrs, signature.operands[1].shape);
}

/// In a strip, an operand may have more columns than are read: see `tape::RowCut::wide_operand`.
ScaledProduct product_of(const Signature& signature) {
  const Shape &a = signature.operands[0].shape, &b = signature.operands[1].shape, &result = signature.result.shape;
  const LeanProduct form = form_of(signature);
  const int64_t k = form.is_second_transposed ? b.back() : b[b.size() - 2];
  const int64_t n = result[result.size() - (form.is_partial ? 2 : 1)];
  Product product{.m = a[a.size() - 2],
                  .k = k,
                  .n = n,
                  .a_stride = a.back(),
                  .a_step = 1,
                  .b_stride = b.back(),
                  .b_step = 1,
                  .out_stride = n};
  if (form.is_transposed) product.m = a.back(), std::swap(product.a_stride, product.a_step);
  if (form.is_second_transposed) std::swap(product.b_stride, product.b_step);
  return {product};
}

/// Multiplies two matrices, or their first rows and columns. A product with leaves is done for one block of the result
/// and a few leaves at a time. The workspace holds that of the loop, the block's accumulators, and the leaves' sums.
class Multiplier {
 public:
  Multiplier(const Signature& signature, const Loops& loops) {
    const LeanProduct form = form_of(signature);
    const DType a = signature.operands[0].dtype, b = signature.operands[1].dtype, dtype = is_for_storage(a) ? b : a;
    const ScaledProduct whole = product_of(signature);
    if (LeanProduct::are_bytes(a, b)) {
      multiply_ = loops.matmul(dtype, dtype, false);
      return;
    }
    item_ = size_of(dtype);
    a_item_ = size_of(a), b_item_ = size_of(b);
    multiply_ = loops.matmul(dtype, form.has_runs ? a : b, form.has_runs);
    loop_workspace_ = !form.has_runs ? workspace_of(whole, item_) : form.is_transposed ? kMatmulWorkspaceBytes : 0;
    // A leaf of a narrow row is too short for the processor to fetch ahead, unless it soon goes on in that row.
    most_rows_ = reuses_both(whole, item_) ? rows_of_a_block(whole.m)
                 : form.is_transposed      ? 4 * kBlockRows
                 : a == dtype              ? kBlockRows
                 : form.has_runs           ? 8
                                           : std::clamp<int64_t>(whole.n / 4 * 8, 32, kBlockRows);
    if (a != dtype && !form.has_runs) {
      widen_ = map_loop(loops, Op::cast, a, dtype, 0);
      widened_at_ = loop_workspace_;
      loop_workspace_ += most_rows_ * std::min(whole.k, kMostShortTerms) * item_;
    }
    if (!form.is_partial && !(is_float(dtype) && leaf_of_product({whole.m, whole.k}, {whole.k, whole.n}))) return;
    rows_ = std::min(whole.m, most_rows_);
    const int64_t leaves = std::max<int64_t>(leaves_of(whole.k, kLeafLength), 1);
    const int64_t most_columns =
        whole.b_step != 1 && whole.m <= kFewRows ? std::min(whole.n, kPanelBytes / item_) : whole.n;
    const int64_t columns = std::min(most_columns, kSumsToTotal / (leaves * rows_) / kBlockColumns * kBlockColumns);
    if (!form.is_partial && !form.has_runs && leaves <= kMostRowsToTotal && columns > 0) {
      columns_ = columns, leaves_ = leaves, total_ = loops.totals(dtype);
      return;
    }
    columns_ = std::min(most_columns, std::max(kBlockElements / rows_, 2 * kBlockColumns));
    leaves_ = std::min(leaves, std::max(kHeldSums / (rows_ * columns_), kFewestHeldLeaves));
    bin_ = loops.bin(dtype);
    round_ = form.is_partial ? nullptr : round_loop(dtype);
  }

  size_t workspace_bytes() const {
    return loop_workspace_ + rows_ * columns_ * ((bin_ != nullptr ? sizeof(Accumulator) : 0) + leaves_ * item_);
  }

  void operator()(char* out, const char* a, const char* b, const ScaledProduct& whole, char* workspace) const {
    if (leaves_ == 0) return multiply(out, a, b, whole, workspace);
    const int64_t out_item = total_ != nullptr || round_ != nullptr ? item_ : int64_t{sizeof(Accumulator)};
    for (int64_t j = 0; j < whole.n; j += columns_) {
      for (int64_t i = 0; i < whole.m; i += rows_) {
        ScaledProduct block = whole;
        block.m = std::min(rows_, whole.m - i);
        block.n = std::min(columns_, whole.n - j);
        if (whole.scales != nullptr) block.scales = bytes(whole.scales) + j * item_;
        sum_block(out + (i * whole.out_stride + j) * out_item, whole.out_stride * out_item,
                  a + i * whole.a_stride * a_item_, b + j * whole.b_step * b_item_, block, workspace);
      }
    }
  }

 private:
  static constexpr int64_t kBlockRows = 128, kBlockColumns = 128, kBlockElements = kBlockRows * kBlockColumns;
  static constexpr int64_t kFewestHeldLeaves = 8, kHeldSums = kFewestHeldLeaves * kBlockElements;
  /// If all leaves are held, a block needs no accumulators.
  static constexpr int64_t kSumsToTotal = 16 * kMostBlockRows * kBlockColumns;

  /// The loop for several columns reads single elements of `a`, so a narrow one is widened first, a block at a time.
  void multiply(char* out, const char* a, const char* b, const ScaledProduct& whole, char* workspace) const {
    if (widen_ == nullptr) return multiply_(out, a, b, whole, workspace);
    char* wide = workspace + widened_at_;
    for (int64_t i = 0; i < whole.m; i += most_rows_) {
      ScaledProduct block = whole;
      block.m = std::min(most_rows_, whole.m - i);
      const int64_t run = whole.a_step == 1 ? block.k : block.m;
      const int64_t stride = std::exchange(whole.a_step == 1 ? block.a_stride : block.a_step, run);
      for (int64_t line = 0; line * run < block.m * block.k; ++line)
        widen_(wide + line * run * item_, a + (i * whole.a_stride + line * stride) * a_item_, nullptr, nullptr, run);
      multiply_(out + i * whole.out_stride * item_, wide, b, block, workspace);
    }
  }

  void sum_block(char* out, int64_t out_stride, const char* a, const char* b, ScaledProduct block,
                 char* workspace) const {
    const int64_t elements = block.m * block.n, depth = block.k;
    auto* sums = reinterpret_cast<Accumulator*>(workspace + loop_workspace_);
    char* leaf_sums = bytes(std::fill_n(sums, bin_ != nullptr ? elements : 0, Accumulator{}));
    block.out_stride = block.n;
    for (int64_t first = 0; first < depth;) {
      int64_t held = 0;
      for (; held < leaves_ && first < depth; ++held, first += kLeafLength) {
        block.k = std::min(kLeafLength, depth - first);
        multiply(leaf_sums + held * elements * item_, a + first * block.a_step * a_item_,
                 b + first * block.b_stride * b_item_, block, workspace);
      }
      if (bin_ != nullptr) bin_(sums, leaf_sums, held, elements);
    }
    for (int64_t at = 0; at < elements; at += block.n, out += out_stride) {
      if (total_ != nullptr) {
        total_(out, leaf_sums + at * item_, leaves_of(depth, kLeafLength), block.n, elements);
      } else if (round_ != nullptr) {
        round_(out, sums + at, block.n);
      } else {
        std::copy_n(sums + at, block.n, reinterpret_cast<Accumulator*>(out));
      }
    }
  }

  int64_t item_ = 1, a_item_ = 1, b_item_ = 1, most_rows_ = 0, loop_workspace_ = 0, widened_at_ = 0;
  MatmulLoop multiply_;
  MapLoop widen_ = nullptr;
  int64_t rows_ = 0, columns_ = 0, leaves_ = 0;
  TotalsLoop total_ = nullptr;
  BinLoop bin_ = nullptr;  ///< Null unless the leaves go into accumulators.
  RoundLoop round_ = nullptr;
};

/// The products of a batch that share their second matrix are one, with more rows.
Signature with_fewest_products(Signature signature) {
  Shape &a = signature.operands[0].shape, &result = signature.result.shape;
  const Shape& b = signature.operands[1].shape;
  const size_t rank = std::max(a.size(), b.size());
  if (form_of(signature).is_transposed) return signature;
  for (size_t back = 3; back <= a.size() && (back > b.size() || b[b.size() - back] == 1); ++back) {
    a[a.size() - 2] *= std::exchange(a[a.size() - back], 1);
    result[rank - 2] *= std::exchange(result[rank - back], 1);
  }
  return signature;
}

/// A portion is some rows or some columns of each result, whichever are more.
KernelPtr for_each_pair(const Signature& signature, const Multiplier& multiply, Portion portion) {
  ScaledProduct product = product_of(signature);
  const int64_t a_item = size_of(signature.operands[0].dtype), b_item = size_of(signature.operands[1].dtype);
  const int64_t item = form_of(signature).is_partial ? int64_t{sizeof(Accumulator)} : size_of(signature.result.dtype);
  const auto batch_of = [](std::span<const int64_t> shape) { return shape.first(shape.size() - 2); };
  const auto a = batch_of(signature.operands[0].shape), b = batch_of(signature.operands[1].shape);
  const auto batch = std::span(signature.result.shape).first(std::max(a.size(), b.size()));
  const Walk<3> walk(batch, {dense_strides(batch, product.m * product.n * item),
                             broadcast_strides(a, batch.size(), product.m * product.k * a_item),
                             broadcast_strides(b, batch.size(), product.k * product.n * b_item)});
  const bool by_rows = product.m > product.n;
  int64_t& lines = by_rows ? product.m : product.n;
  const int64_t groups = divide_up(lines, kSharedLines), first = portion.first_of(groups) * kSharedLines;
  lines = std::min(lines, portion.end_of(groups) * kSharedLines) - first;
  if (lines == 0) return kernel_from([](void*, Operands, void*) {});
  const std::array<int64_t, 3> start = {first * item * (by_rows ? product.out_stride : 1),
                                        by_rows ? first * product.a_stride * a_item : 0,
                                        by_rows ? 0 : first * product.b_step * b_item};
  const bool is_scaled = form_of(signature).is_scaled(signature.operands.size());
  const int64_t first_scale = by_rows ? 0 : first * a_item;
  return kernel_from([=](void* result, Operands in, void* workspace) {
    ScaledProduct own = product;
    if (is_scaled) own.scales = bytes(in[2]) + first_scale;
    walk.for_each([&](const auto& at) {
      multiply(bytes(result) + start[0] + at[0], bytes(in[0]) + start[1] + at[1], bytes(in[1]) + start[2] + at[2], own,
               bytes(workspace));
    });
  });
}

/// Every sum starts from +0, so a zero changes none. A product with a row of zeros is one, if the other factor is
/// finite.
template <class T>
KernelPtr skipping_zeros(const Signature& signature, const Multiplier& multiply, ReduceLoop sum) {
  const LeanProduct form = form_of(signature);
  const ScaledProduct whole = product_of(signature);
  const bool skips_results = form.filling == LeanProduct::first && !form.is_transposed;
  const size_t other = 1 - form.filling;
  return kernel_from(
      [=, others = signature.operands[other].elements(), row_bytes = signature.result.bytes() / whole.m,
       is_wide = signature.operands[2].dtype == DType::int64](void* result, Operands in, void* workspace) {
        T total;
        sum(&total, in[other], 1, others);
        ScaledProduct part = whole;
        if (total - total == 0) {
          const int64_t counter = is_wide ? *static_cast<const int64_t*>(in[2]) : *static_cast<const int32_t*>(in[2]);
          int64_t& rows = skips_results ? part.m : part.k;
          rows = form.filled_rows(counter, rows);
        }
        multiply(bytes(result), bytes(in[0]), bytes(in[1]), part, bytes(workspace));
        std::memset(bytes(result) + part.m * row_bytes, 0, (whole.m - part.m) * row_bytes);
      });
}

}  // namespace

size_t matmul_workspace(const Signature& signature) {
  return Multiplier(with_fewest_products(signature), kBaselineLoops).workspace_bytes();
}

bool can_share_product(const Signature& signature) {
  const ScaledProduct product = product_of(with_fewest_products(signature));
  const int64_t lines = std::max(product.m, product.n);
  // A far longer inner axis is better shared in strips, if the result has a short side.
  return form_of(signature).filling == LeanProduct::neither && lines >= kFewestLinesToShare && product.k > 0 &&
         (product.k <= 16 * lines || std::min(product.m, product.n) > kSharedLines);
}

KernelPtr make_matmul(const Signature& given, const Loops& loops, Portion portion) {
  const Signature signature = with_fewest_products(given);
  if (product_of(signature).k == 0) {
    return kernel_from(
        [size = signature.result.bytes()](void* result, Operands, void*) { std::memset(result, 0, size); });
  }
  const Multiplier multiply(signature, loops);
  if (form_of(signature).filling == LeanProduct::neither) return for_each_pair(signature, multiply, portion);
  const DType dtype = signature.operands[0].dtype;
  return (dtype == DType::float32 ? skipping_zeros<float> : skipping_zeros<double>)(signature, multiply,
                                                                                    loops.reduce(Op::sum, dtype));
}

}  // namespace loomsplit::kernels
