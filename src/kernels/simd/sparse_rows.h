// A sparse matrix times several vectors. The lanes run along a row of the result.
#pragma once

#include "kernels/simd/vector.h"

namespace loomsplit::kernels {
namespace {

/// Some columns of the result, of which only the last vector may be partly filled.
template <int kVectors, class T, class Index>
void multiply_columns(T* out, const SparseRows& product, int64_t column) {
  constexpr int64_t kEntriesAhead = 16;  // The rows of `x` lie anywhere, so they are asked for in advance.
  constexpr int kLast = (kVectors - 1) * kWidth<T>;
  const auto *starts = static_cast<const Index*>(product.starts), *indices = static_cast<const Index*>(product.indices);
  const T *data = static_cast<const T*>(product.data), *x = static_cast<const T*>(product.x) + column;
  const int64_t rows = product.rows, width = product.width, rest = width - column - kLast, last = starts[rows] - 1;
  if (rest <= 0) __builtin_unreachable();
  for (int64_t row = 0; row < rows; ++row) {
    Vector<T> sums[kVectors] = {};
    for (int64_t entry = starts[row], end = starts[row + 1]; entry < end; ++entry) {
      const T* later = x + indices[lesser(entry + kEntriesAhead, last)] * width;
      for (int at = 0; at < kVectors * kVectorBytes; at += 64)
        __builtin_prefetch(reinterpret_cast<const char*>(later) + at);
      const T* terms = x + indices[entry] * width;
      const Vector<T> factor = splat(data[entry]);
      for (int v = 0; v < kVectors - 1; ++v) sums[v] += factor * load(terms + v * kWidth<T>);
      sums[kVectors - 1] += factor * load_until(terms + kLast, 0, rest, T{0});
    }
    T* to = out + row * width + column;
    for (int v = 0; v < kVectors - 1; ++v) store(to + v * kWidth<T>, sums[v]);
    store_until(to + kLast, 0, rest, sums[kVectors - 1]);
  }
}

template <class T, class Index>
void sparse_rows(void* result, const SparseRows& product) {
  T* out = static_cast<T*>(result);
  int64_t column = 0;
  for (; product.width - column > 3 * kWidth<T>; column += 4 * kWidth<T>)
    multiply_columns<4, T, Index>(out, product, column);
  for (; product.width - column > kWidth<T>; column += 2 * kWidth<T>)
    multiply_columns<2, T, Index>(out, product, column);
  if (column < product.width) multiply_columns<1, T, Index>(out, product, column);
}

inline SparseRowsLoop find_sparse_rows(DType dtype, DType index) {
  return with_type(dtype, [=]<class T>() -> SparseRowsLoop {
    return index == DType::int32 ? sparse_rows<Wrapping<T>, int32_t> : sparse_rows<Wrapping<T>, int64_t>;
  });
}

}  // namespace
}  // namespace loomsplit::kernels
