#include <algorithm>
#include <cstring>

#include "graph/attributes.h"
#include "graph/sum_order.h"
#include "kernels/families.h"
#include "kernels/scalar.h"
#include "kernels/walk.h"

namespace loomsplit::kernels {
namespace {

/// One pass for each run of adjacent reduced axes, innermost first. The trailing run may take two.
std::vector<AroundAxis> passes_of(const Signature& signature) {
  const std::span<const int64_t> shape = signature.operands[0].shape;
  const auto joins_run = [&](size_t axis) { return shape[axis] == 1 || std::ranges::count(signature.attrs, axis) > 0; };
  std::vector<AroundAxis> passes;
  int64_t inner = 1;
  for (size_t end = shape.size(); end > 0;) {
    size_t first = end;
    while (first > 0 && joins_run(first - 1)) --first;
    const auto run = shape.subspan(first, end - first);
    const int64_t outer = product(shape.first(first)), length = product(run);
    const int64_t row = inner == 1 && signature.op == Op::sum ? summed_row_length(run) : length;
    if (row > 1) passes.push_back({outer * (length / row), row, inner});
    if (length > row) passes.push_back({outer, length / row, inner});
    if (first == 0) break;
    end = first - 1;
    inner *= shape[end];
  }
  if (passes.empty()) passes.push_back({1, 1, inner});
  return passes;
}

/// Only `sum`, `any` and `all` take an empty axis.
KernelPtr make_empty_reduction(const Signature& signature) {
  return kernel_from([byte = int{signature.op == Op::all}, size = signature.result.bytes()](
                         void* result, Operands, void*) { std::memset(result, byte, size); });
}

template <class T>
KernelPtr make_cumsum_along_rows(AroundAxis shape) {
  return kernel_from([shape](void* result, Operands operands, void*) {
    T* out = static_cast<T*>(result);
    const T* in = static_cast<const T*>(operands[0]);
    const int64_t length = shape.length;
    for (int64_t o = 0; o < shape.outer; ++o, out += length, in += length) {
      T sum = out[0] = in[0];
      for (int64_t i = 1; i < length; ++i) out[i] = sum = scalar::add(sum, in[i]);
    }
  });
}

}  // namespace

size_t reduction_workspace(const Signature& signature) {
  if (signature.operands[0].elements() == 0) return 0;
  int64_t elements = -signature.result.elements();
  for (const AroundAxis& pass : passes_of(signature)) elements += pass.outer * pass.inner;
  return elements * size_of(signature.result.dtype);
}

KernelPtr make_reduction(const Signature& signature, const Loops& loops) {
  if (signature.operands[0].elements() == 0) return make_empty_reduction(signature);
  const ReduceLoop along_rows = loops.reduce(signature.op, signature.result.dtype);
  const ColumnsLoop down_columns = loops.reduce_columns(signature.op, signature.result.dtype);
  if (along_rows == nullptr || down_columns == nullptr) no_kernel(signature.op);
  const int64_t item = size_of(signature.result.dtype);
  return kernel_from([=, passes = passes_of(signature)](void* result, Operands operands, void* workspace) {
    const void* in = operands[0];
    char* spare = bytes(workspace);
    for (const AroundAxis& pass : passes) {
      void* out = &pass == &passes.back() ? result : std::exchange(spare, spare + pass.outer * pass.inner * item);
      pass.inner == 1 ? along_rows(out, in, pass.outer, pass.length)
                      : down_columns(out, in, pass.outer, pass.length, pass.inner);
      in = out;
    }
  });
}

KernelPtr make_arg_reduction(const Signature& signature, const Loops& loops) {
  const Type& x = signature.operands[0];
  const AroundAxis shape = around_axis(x.shape, axis_of(signature));
  if (shape.inner == 1) {
    return kernel_from([shape, loop = loops.reduce(signature.op, x.dtype)](void* result, Operands in, void*) {
      loop(result, in[0], shape.outer, shape.length);
    });
  }
  const int64_t plane = shape.length * shape.inner * size_of(x.dtype);
  return kernel_from([=, loop = loops.arg_columns(signature.op, x.dtype)](void* result, Operands in, void*) {
    for (int64_t o = 0; o < shape.outer; ++o) {
      loop(static_cast<int64_t*>(result) + o * shape.inner, bytes(in[0]) + o * plane, shape.length, shape.inner);
    }
  });
}

KernelPtr make_cumsum(const Signature& signature, const Loops& loops) {
  const DType dtype = signature.result.dtype;
  const AroundAxis shape = around_axis(signature.result.shape, axis_of(signature));
  if (shape.inner == 1) return with_type(dtype, [&]<class T>() { return make_cumsum_along_rows<T>(shape); });
  const int64_t row = shape.inner * size_of(dtype);
  return kernel_from([=, add = map_loop(loops, Op::add, dtype)](void* result, Operands operands, void*) {
    for (int64_t o = 0; o < shape.outer; ++o) {
      char* out = bytes(result) + o * shape.length * row;
      const char* in = bytes(operands[0]) + o * shape.length * row;
      std::memmove(out, in, row);
      for (int64_t i = 1; i < shape.length; ++i)
        add(out + i * row, out + (i - 1) * row, in + i * row, nullptr, shape.inner);
    }
  });
}

}  // namespace loomsplit::kernels
