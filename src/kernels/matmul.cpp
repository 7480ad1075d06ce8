// `matmul`, `partial_matmul` and `lean_matmul`: the batch axes, the leaves of a long inner axis, and what is skipped.
#include <algorithm>
#include <cstring>

#include "graph/lean_matmul.h"
#include "kernels/accumulator.h"
#include "kernels/families.h"
#include "kernels/walk.h"

namespace loomsplit::kernels {
namespace {

LeanProduct form_of(const Signature& signature) {
  return LeanProduct::of(signature.op, signature.attrs, signature.operands[1].shape);
}

/// In a strip, an operand may have more columns than are read: see `tape::RowCut::wide_operand`.
Product product_of(const Signature& signature) {
  const Shape &a = signature.operands[0].shape, &b = signature.operands[1].shape, &result = signature.result.shape;
  const LeanProduct form = form_of(signature);
  const int64_t k = b[b.size() - 2], n = result[result.size() - (form.is_partial ? 2 : 1)];
  if (form.is_transposed)
    return {.m = a.back(), .k = k, .n = n, .a_stride = 1, .a_step = a.back(), .b_stride = b.back()};
  return {.m = a[a.size() - 2], .k = k, .n = n, .a_stride = a.back(), .a_step = 1, .b_stride = b.back()};
}

/// Multiplies two matrices, or their first rows and columns. A product with leaves is done for one block of the result
/// and a few leaves at a time. The workspace holds that of the loop, the block's accumulators, and the leaves' sums.
class Multiplier {
 public:
  Multiplier(const Signature& signature, const Loops& loops) {
    const LeanProduct form = form_of(signature);
    const DType a = signature.operands[0].dtype, b = signature.operands[1].dtype, dtype = is_for_storage(a) ? b : a;
    const Product whole = product_of(signature);
    item_ = size_of(dtype);
    a_item_ = size_of(a), b_item_ = size_of(b);
    multiply_ = loops.matmul(dtype, form.has_runs ? a : b, form.has_runs);
    loop_workspace_ = form.has_runs && !form.is_transposed ? 0 : kMatmulWorkspaceBytes;
    // A leaf of a narrow row is too short for the processor to fetch ahead, unless it soon goes on in that row.
    most_rows_ = form.is_transposed ? 4 * kBlockRows
                 : a == dtype       ? kBlockRows
                 : form.has_runs    ? 8
                                    : std::clamp<int64_t>(whole.n / 4 * 8, 32, kBlockRows);
    if (a != dtype && !form.has_runs) {
      widen_ = map_loop(loops, Op::cast, a, dtype, 0);
      loop_workspace_ += most_rows_ * std::min(whole.k, kMostShortTerms) * item_;
    }
    if (!form.is_partial && !(is_float(dtype) && leaf_of_product({whole.m, whole.k}, {whole.k, whole.n}))) return;
    rows_ = std::min(whole.m, most_rows_);
    columns_ = std::min(whole.n, kBlockElements / rows_);
    leaves_ = std::clamp<int64_t>(leaves_of(whole.k, kLeafLength), 1, kHeldSums / (rows_ * columns_));
    bin_ = loops.bin(dtype);
    round_ = form.is_partial ? nullptr : round_loop(dtype);
  }

  size_t workspace_bytes() const {
    return loop_workspace_ + rows_ * columns_ * (sizeof(Accumulator) + leaves_ * item_);
  }

  void operator()(char* out, const char* a, const char* b, const Product& whole, char* workspace) const {
    if (bin_ == nullptr) return multiply(out, a, b, whole, workspace);
    auto* sums = reinterpret_cast<Accumulator*>(workspace + loop_workspace_);
    for (int64_t j = 0; j < whole.n; j += columns_) {
      for (int64_t i = 0; i < whole.m; i += rows_) {
        Product block = whole;
        block.m = std::min(rows_, whole.m - i);
        block.n = std::min(columns_, whole.n - j);
        sum_block(sums, a + i * whole.a_stride * a_item_, b + j * b_item_, block, workspace);
        for (int64_t row = 0; row < block.m; ++row) write(out, (i + row) * whole.n + j, sums + row * block.n, block.n);
      }
    }
  }

 private:
  static constexpr int64_t kBlockRows = 128, kBlockElements = 128 * kBlockRows, kHeldSums = 8 * kBlockElements;

  /// The loop for several columns reads single elements of `a`, so a narrow one is widened first, a block at a time.
  void multiply(char* out, const char* a, const char* b, const Product& whole, char* workspace) const {
    if (widen_ == nullptr) return multiply_(out, a, b, whole, workspace);
    char* wide = workspace + kMatmulWorkspaceBytes;
    for (int64_t i = 0; i < whole.m; i += most_rows_) {
      Product block = whole;
      block.m = std::min(most_rows_, whole.m - i);
      const int64_t run = whole.a_step == 1 ? block.k : block.m;
      const int64_t stride = std::exchange(whole.a_step == 1 ? block.a_stride : block.a_step, run);
      for (int64_t line = 0; line * run < block.m * block.k; ++line)
        widen_(wide + line * run * item_, a + (i * whole.a_stride + line * stride) * a_item_, nullptr, nullptr, run);
      multiply_(out + i * whole.n * item_, wide, b, block, workspace);
    }
  }

  void sum_block(Accumulator* sums, const char* a, const char* b, Product block, char* workspace) const {
    const int64_t elements = block.m * block.n, depth = block.k;
    char* leaf_sums = bytes(sums + elements);
    std::fill_n(sums, elements, Accumulator{});
    for (int64_t first = 0; first < depth;) {
      int64_t held = 0;
      for (; held < leaves_ && first < depth; ++held, first += kLeafLength) {
        block.k = std::min(kLeafLength, depth - first);
        multiply(leaf_sums + held * elements * item_, a + first * block.a_step * a_item_,
                 b + first * block.b_stride * b_item_, block, workspace);
      }
      bin_(sums, leaf_sums, held, elements);
    }
  }

  void write(char* out, int64_t at, const Accumulator* sums, int64_t count) const {
    if (round_ != nullptr) return round_(out + at * item_, sums, count);
    std::copy_n(sums, count, reinterpret_cast<Accumulator*>(out) + at);
  }

  int64_t item_, a_item_, b_item_, most_rows_, loop_workspace_;
  MatmulLoop multiply_;
  MapLoop widen_ = nullptr;
  int64_t rows_ = 0, columns_ = 0, leaves_ = 0;
  BinLoop bin_ = nullptr;  ///< Null unless there are leaves.
  RoundLoop round_ = nullptr;
};

KernelPtr for_each_pair(const Signature& signature, const Multiplier& multiply) {
  const Product product = product_of(signature);
  const int64_t item = size_of(signature.operands[0].dtype);
  const int64_t result_item = form_of(signature).is_partial ? int64_t{sizeof(Accumulator)} : item;
  const auto batch_of = [](std::span<const int64_t> shape) { return shape.first(shape.size() - 2); };
  const auto a = batch_of(signature.operands[0].shape), b = batch_of(signature.operands[1].shape);
  const auto batch = std::span(signature.result.shape).first(std::max(a.size(), b.size()));
  const Walk<3> walk(batch, {dense_strides(batch, product.m * product.n * result_item),
                             broadcast_strides(a, batch.size(), product.m * product.k * item),
                             broadcast_strides(b, batch.size(), product.k * product.n * item)});
  return kernel_from([=](void* result, Operands in, void* workspace) {
    walk.for_each([&](const auto& at) {
      multiply(bytes(result) + at[0], bytes(in[0]) + at[1], bytes(in[1]) + at[2], product, bytes(workspace));
    });
  });
}

/// Every sum starts from +0, so a zero changes none. A product with a row of zeros is one, if the other factor is
/// finite.
template <class T>
KernelPtr skipping_zeros(const Signature& signature, const Multiplier& multiply, ReduceLoop sum) {
  const LeanProduct form = form_of(signature);
  const Product whole = product_of(signature);
  const bool skips_results = form.filling == LeanProduct::first && !form.is_transposed;
  const size_t other = 1 - form.filling;
  return kernel_from(
      [=, others = signature.operands[other].elements(), row_bytes = signature.result.bytes() / whole.m,
       is_wide = signature.operands[2].dtype == DType::int64](void* result, Operands in, void* workspace) {
        T total;
        sum(&total, in[other], 1, others);
        Product part = whole;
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

size_t matmul_workspace(const Signature& signature) { return Multiplier(signature, kBaselineLoops).workspace_bytes(); }

KernelPtr make_matmul(const Signature& signature, const Loops& loops) {
  if (product_of(signature).k == 0) {
    return kernel_from(
        [size = signature.result.bytes()](void* result, Operands, void*) { std::memset(result, 0, size); });
  }
  const Multiplier multiply(signature, loops);
  if (form_of(signature).filling == LeanProduct::neither) return for_each_pair(signature, multiply);
  const DType dtype = signature.operands[0].dtype;
  return (dtype == DType::float32 ? skipping_zeros<float> : skipping_zeros<double>)(signature, multiply,
                                                                                    loops.reduce(Op::sum, dtype));
}

}  // namespace loomsplit::kernels
