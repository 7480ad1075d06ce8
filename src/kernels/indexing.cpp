// Operations with computed indices. Each checks all of them, even when its result is empty.
#include <algorithm>
#include <cstring>
#include <span>

#include "graph/attributes.h"
#include "kernels/cutoff.h"
#include "kernels/families.h"
#include "kernels/indices.h"
#include "kernels/scalar.h"
#include "kernels/walk.h"

namespace loomsplit::kernels {
namespace {

/// Copies rows of `kBytes`, if that isn't 0. A short copy of a known size needs no call.
template <int64_t kBytes = 64>
KernelPtr make_take(const Signature& signature) {
  const AroundAxis shape = around_axis(signature.operands[0].shape, axis_of(signature));
  const int64_t row_bytes = shape.inner * size_of(signature.result.dtype);
  if constexpr (kBytes > 0) {
    if (row_bytes != kBytes)
      return make_take<(kBytes > 32 ? kBytes - 16 : kBytes > 4 ? kBytes - 4 : kBytes / 2)>(signature);
  }
  return kernel_from([=, count = signature.operands[1].elements()](void* result, Operands operands, void*) {
    const int64_t outer = shape.outer, length = shape.length, size = kBytes > 0 ? kBytes : row_bytes;
    const auto indices = indices_at(operands[1], count);
    if (outer * size == 0) {
      for (const int64_t index : indices) checked_from_either_end(index, length);
      return;
    }
    char* out = bytes(result);
    const char* in = bytes(operands[0]);
    for (int64_t o = 0; o < outer; ++o, in += length * size) {
      for (const int64_t index : indices) {
        std::memcpy(out, in + checked_from_either_end(index, length) * size, size);
        out += size;
      }
    }
  });
}

template <class T>
KernelPtr make_banded_take(const Signature& signature, Band band) {
  const AroundAxis shape = around_axis(signature.operands[0].shape, band.axis);
  return kernel_from([=, count = signature.operands[1].elements()](void* result, Operands operands, void*) {
    T* out = static_cast<T*>(result);
    for (int64_t o = 0; o < shape.outer; ++o) {
      const T* in = static_cast<const T*>(operands[0]) + o * shape.length * shape.inner;
      for (const int64_t index : indices_at(operands[1], count)) {
        const int64_t row = checked_from_either_end(index, band.whole_extent) - band.first;
        out = row >= 0 && row < shape.length ? std::copy_n(in + row * shape.inner, shape.inner, out)
                                             : std::fill_n(out, shape.inner, scalar::kAbsent<T>);
      }
    }
  });
}

template <class T>
KernelPtr make_take_along_axis(const Signature& signature) {
  const Shape &x = signature.operands[0].shape, &shape = signature.result.shape;
  const int64_t axis = axis_of(signature), length = x[axis];
  Shape strides = broadcast_strides(x, shape.size(), 1);
  const int64_t stride = std::exchange(strides[axis], 0);
  Walk<3> walk(shape,
               {dense_strides(shape, 1), strides, broadcast_strides(signature.operands[1].shape, shape.size(), 1)});
  const auto innermost = walk.take_innermost();
  return kernel_from([=](void* result, Operands operands, void*) {
    walk.for_each([&](const auto& at) {
      const auto row = innermost;
      T* out = static_cast<T*>(result) + at[0];
      const T* in = static_cast<const T*>(operands[0]) + at[1];
      const int64_t* indices = static_cast<const int64_t*>(operands[1]) + at[2];
      for (int64_t i = 0; i < row.extent; ++i) {
        out[i] = in[i * row.strides[1] + checked_from_either_end(indices[i * row.strides[2]], length) * stride];
      }
    });
  });
}

template <class T, T (*kCombine)(T, T)>
KernelPtr make_segment(const Signature& signature, MapLoop combine_rows, T identity) {
  const AroundAxis shape = around_axis(signature.operands[0].shape, 0);
  return kernel_from([=, segments = signature.result.shape[0]](void* result, Operands operands, void*) {
    T* out = static_cast<T*>(result);
    const T* in = static_cast<const T*>(operands[0]);
    const int64_t inner = shape.inner;
    std::fill_n(out, segments * inner, identity);
    for (const int64_t id : indices_at(operands[1], shape.length)) {
      T* row = out + checked(id, segments) * inner;
      if (inner == 1) {
        *row = kCombine(*row, *in);
      } else {
        combine_rows(row, row, in, nullptr, inner);
      }
      in += inner;
    }
  });
}

}  // namespace

KernelPtr make_indexing(const Signature& signature, const Loops& loops) {
  const DType dtype = signature.result.dtype;
  return with_type(dtype, [&]<class T>() {
    switch (signature.op) {
      case Op::take:
        return band_of(signature) ? make_banded_take<T>(signature, *band_of(signature)) : make_take(signature);
      case Op::take_along_axis:
        return make_take_along_axis<T>(signature);
      case Op::segment_sum:
        return make_segment<T, scalar::add<T>>(signature, map_loop(loops, Op::add, dtype), 0);
      case Op::segment_max:
        return make_segment<T, scalar::maximum<T>>(signature, map_loop(loops, Op::maximum, dtype), kLeast<T>);
      default:
        no_kernel(signature.op);
    }
  });
}

}  // namespace loomsplit::kernels
