// `matmul` and `partial_matmul`: the batch axes, and the leaves of a long inner axis.
#include <algorithm>
#include <cstring>

#include "kernels/accumulator.h"
#include "kernels/families.h"
#include "kernels/walk.h"

namespace loomsplit::kernels {
namespace {

bool is_partial(const Signature& signature) { return signature.op == Op::partial_matmul; }

bool has_leaves(const Signature& signature) {
  const Type &a = signature.operands[0], &b = signature.operands[1];
  return is_partial(signature) || (is_float(a.dtype) && leaf_of_product(a.shape, b.shape));
}

/// Whether the products are summed as runs, and not in the order of k.
bool has_runs(const Signature& signature) {
  return is_partial(signature) ? signature.attrs[0] != 0 : signature.result.shape.back() == 1;
}

Product product_of(const Signature& signature) {
  const Shape &a = signature.operands[0].shape, &b = signature.operands[1].shape;
  return {.m = a[a.size() - 2], .k = a.back(), .n = b.back(), .a_stride = a.back(), .b_stride = b.back()};
}

/// A product with leaves, done for one block of the result and a few leaves at a time. The workspace holds that of the
/// loop, the block's accumulators, and the sums of those leaves.
class LongProduct {
 public:
  LongProduct(const Signature& signature, const Loops& loops)
      : whole_(product_of(signature)),
        item_(size_of(signature.operands[0].dtype)),
        has_runs_(has_runs(signature)),
        rows_(has_runs_ ? 1 : std::min(whole_.m, kBlockRows)),
        columns_(std::min(whole_.n, kBlockElements / kBlockRows * (kBlockRows / rows_))),
        leaves_(std::clamp<int64_t>(leaves_of(whole_.k, kLeafLength), 1, kHeldSums / (rows_ * columns_))),
        multiply_(loops.matmul(signature.operands[0].dtype)),
        dots_(loops.dots(signature.operands[0].dtype)),
        bin_(loops.bin(signature.operands[0].dtype)),
        round_(is_partial(signature) ? nullptr : round_loop(signature.result.dtype)) {}

  size_t workspace_bytes() const {
    return loop_workspace() + rows_ * columns_ * (sizeof(Accumulator) + leaves_ * item_);
  }

  void operator()(char* out, const char* a, const char* b, char* workspace) const {
    auto* sums = reinterpret_cast<Accumulator*>(workspace + loop_workspace());
    for (int64_t j = 0; j < whole_.n; j += columns_) {
      for (int64_t i = 0; i < whole_.m; i += rows_) {
        Product block = whole_;
        block.m = std::min(rows_, whole_.m - i);
        block.n = std::min(columns_, whole_.n - j);
        sum_block(sums, a + i * whole_.k * item_, b + j * item_, block, workspace);
        for (int64_t row = 0; row < block.m; ++row) write(out, (i + row) * whole_.n + j, sums + row * block.n, block.n);
      }
    }
  }

 private:
  static constexpr int64_t kBlockRows = 128, kBlockElements = 128 * kBlockRows, kHeldSums = 8 * kBlockElements;

  int64_t loop_workspace() const { return has_runs_ ? 0 : kMatmulWorkspaceBytes; }

  void sum_block(Accumulator* sums, const char* a, const char* b, Product block, char* workspace) const {
    const int64_t elements = block.m * block.n;
    char* leaf_sums = bytes(sums + elements);
    std::fill_n(sums, elements, Accumulator{});
    for (int64_t first = 0; first < whole_.k;) {
      int64_t held = 0;
      for (; held < leaves_ && first < whole_.k; ++held, first += kLeafLength) {
        block.k = std::min(kLeafLength, whole_.k - first);
        char* out = leaf_sums + held * elements * item_;
        const char *left = a + first * item_, *right = b + first * whole_.n * item_;
        has_runs_ ? dots_(out, left, right, 1, block.k) : multiply_(out, left, right, block, workspace);
      }
      bin_(sums, leaf_sums, held, elements);
    }
  }

  void write(char* out, int64_t at, const Accumulator* sums, int64_t count) const {
    if (round_ != nullptr) return round_(out + at * item_, sums, count);
    std::copy_n(sums, count, reinterpret_cast<Accumulator*>(out) + at);
  }

  Product whole_;
  int64_t item_;
  bool has_runs_;
  int64_t rows_, columns_, leaves_;
  MatmulLoop multiply_;
  DotsLoop dots_;
  BinLoop bin_;
  RoundLoop round_;
};

/// Calls `multiply(out, a, b, workspace)` for each pair of matrices.
KernelPtr for_each_pair(const Signature& signature, auto multiply) {
  const Product product = product_of(signature);
  const int64_t item = size_of(signature.operands[0].dtype);
  const int64_t result_item = is_partial(signature) ? int64_t{sizeof(Accumulator)} : item;
  const auto batch_of = [](std::span<const int64_t> shape) { return shape.first(shape.size() - 2); };
  const auto a = batch_of(signature.operands[0].shape), b = batch_of(signature.operands[1].shape);
  const auto batch = std::span(signature.result.shape).first(std::max(a.size(), b.size()));
  const Walk<3> walk(batch, {dense_strides(batch, product.m * product.n * result_item),
                             broadcast_strides(a, batch.size(), product.m * product.k * item),
                             broadcast_strides(b, batch.size(), product.k * product.n * item)});
  return kernel_from([=](void* result, Operands in, void* workspace) {
    walk.for_each([&](const auto& at) {
      multiply(bytes(result) + at[0], bytes(in[0]) + at[1], bytes(in[1]) + at[2], bytes(workspace));
    });
  });
}

}  // namespace

size_t matmul_workspace(const Signature& signature) {
  if (has_leaves(signature)) return LongProduct(signature, kBaselineLoops).workspace_bytes();
  return has_runs(signature) ? 0 : kMatmulWorkspaceBytes;
}

KernelPtr make_matmul(const Signature& signature, const Loops& loops) {
  const Product product = product_of(signature);
  const DType dtype = signature.operands[0].dtype;
  if (product.k == 0) {
    return kernel_from(
        [size = signature.result.bytes()](void* result, Operands, void*) { std::memset(result, 0, size); });
  }
  if (has_leaves(signature)) return for_each_pair(signature, LongProduct(signature, loops));
  if (has_runs(signature)) {
    return for_each_pair(signature, [=, dots = loops.dots(dtype)](char* out, const char* a, const char* b, char*) {
      dots(out, a, b, product.m, product.k);
    });
  }
  return for_each_pair(signature, [=, loop = loops.matmul(dtype)](char* out, const char* a, const char* b,
                                                                  char* spare) { loop(out, a, b, product, spare); });
}

}  // namespace loomsplit::kernels
