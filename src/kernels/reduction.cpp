#include <algorithm>
#include <cstring>

#include "kernels/families.h"
#include "kernels/scalar.h"
#include "kernels/sum_order.h"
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

Op combining_op(Op op) {
  if (op == Op::sum) return Op::add;
  if (op == Op::max || op == Op::any) return Op::maximum;
  if (op == Op::min || op == Op::all) return Op::minimum;
  no_kernel(op);
}

template <class T>
T identity_of(Op reduction) {
  const Op op = combining_op(reduction);
  if (op == Op::add) return 0;
  if (op == Op::maximum) return kLeast<T>;
  if (op == Op::minimum) return kGreatest<T>;
  no_kernel(reduction);
}

template <class T>
struct Reducer {
  ReduceLoop along_rows;
  MapLoop combine;
  T identity;

  void run(const AroundAxis& pass, T* out, const T* in) const {
    if (pass.inner == 1) return along_rows(out, in, pass.outer, pass.length);
    std::fill_n(out, pass.outer * pass.inner, identity);
    for (int64_t o = 0; o < pass.outer; ++o, out += pass.inner) {
      for (int64_t i = 0; i < pass.length; ++i, in += pass.inner) combine(out, out, in, nullptr, pass.inner);
    }
  }
};

template <class T>
KernelPtr make_typed_reduction(const Signature& signature, const Loops& loops) {
  const DType dtype = signature.result.dtype;
  const T identity = identity_of<T>(signature.op);
  if (signature.operands[0].elements() == 0) {
    return kernel_from([identity, count = signature.result.elements()](void* result, Operands, void*) {
      std::fill_n(static_cast<T*>(result), count, identity);
    });
  }
  const Reducer<T> reducer{loops.reduce(signature.op, dtype), map_loop(loops, combining_op(signature.op), dtype),
                           identity};
  return kernel_from([reducer, passes = passes_of(signature)](void* result, Operands operands, void* workspace) {
    const T* in = static_cast<const T*>(operands[0]);
    T* spare = static_cast<T*>(workspace);
    for (const AroundAxis& pass : std::span(passes).first(passes.size() - 1)) {
      reducer.run(pass, spare, in);
      in = spare;
      spare += pass.outer * pass.inner;
    }
    reducer.run(passes.back(), static_cast<T*>(result), in);
  });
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
  return with_type(signature.result.dtype, [&]<class T>() { return make_typed_reduction<T>(signature, loops); });
}

KernelPtr make_arg_reduction(const Signature& signature, const Loops& loops) {
  const Type& x = signature.operands[0];
  const AroundAxis shape = around_axis(x.shape, signature.attrs[0]);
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
  const AroundAxis shape = around_axis(signature.result.shape, signature.attrs[0]);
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

KernelPtr make_matmul(const Signature& signature, const Loops& loops) {
  const std::span<const int64_t> a = signature.operands[0].shape, b = signature.operands[1].shape;
  const int64_t m = a[a.size() - 2], k = a.back(), n = b.back(), item = size_of(signature.result.dtype);
  if (k == 0) {
    return kernel_from(
        [size = signature.result.bytes()](void* result, Operands, void*) { std::memset(result, 0, size); });
  }
  const auto batch_of = [](std::span<const int64_t> shape) { return shape.first(shape.size() - 2); };
  const auto batch = batch_of(signature.result.shape);
  const Walk<3> walk(batch,
                     {dense_strides(batch, m * n * item), broadcast_strides(batch_of(a), batch.size(), m * k * item),
                      broadcast_strides(batch_of(b), batch.size(), k * n * item)});
  return kernel_from([=, loop = loops.matmul(signature.result.dtype)](void* result, Operands in, void* workspace) {
    walk.for_each([&](const auto& at) {
      loop(bytes(result) + at[0], bytes(in[0]) + at[1], bytes(in[1]) + at[2], m, k, n, workspace);
    });
  });
}

}  // namespace loomsplit::kernels
