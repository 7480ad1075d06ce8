// Reductions down columns. Vectors run along a row, so each column takes its elements in index order.
#pragma once

#include "kernels/simd/reduce.h"

namespace loomsplit::kernels {
namespace {

template <class T, bool kMax>
Vector<T> extreme_or_nan(Vector<T> a, Vector<T> b) {
  const Vector<T> extreme = extreme_of<T, kMax>(a, b);
  if constexpr (!Float<T>) return extreme;
  return (Vector<T>)((Vector<int>)extreme | (Vector<int>)scalar::unordered(a) | (Vector<int>)scalar::unordered(b));
}

template <class T>
void combine_rows(T* out, const T* in, int64_t rows, int64_t columns, T start, auto combine) {
  // Wide rows are taken a few at a time, so that memory is read in few streams.
  const int64_t step = columns <= kWidth<T> ? rows : 8;
  for (int64_t first = 0; first < rows; first += step) {
    const int64_t end = lesser(first + step, rows);
    int64_t j = 0;
    for (; j + kWidth<T> <= columns; j += kWidth<T>) {
      Vector<T> total = first == 0 ? splat(start) : load(out + j);
      for (int64_t row = first; row < end; ++row) total = combine(total, load(in + row * columns + j));
      store(out + j, total);
    }
    if (j == columns) continue;
    Vector<T> total = load_until(out, j, first == 0 ? 0 : columns, start);
    // The lanes past a row's end read the next row, and are dropped.
    for (int64_t row = first; row < end; ++row)
      total = combine(total, load_until(in, row * columns + j, rows * columns, start));
    store_until(out, j, columns, total);
  }
}

template <class T, Op kOp>
void reduce_columns(void* result, const void* in, int64_t count, int64_t rows, int64_t columns) {
  for (int64_t i = 0; i < count; ++i) {
    T* out = static_cast<T*>(result) + i * columns;
    const T* matrix = static_cast<const T*>(in) + i * rows * columns;
    if constexpr (kOp == Op::sum) {
      combine_rows<T>(out, matrix, rows, columns, 0, kAdd<T>);
    } else {
      combine_rows<T>(out, matrix, rows, columns, kOp == Op::max ? kLeast<T> : kGreatest<T>,
                      [](auto a, auto b) { return extreme_or_nan<T, kOp == Op::max>(a, b); });
    }
  }
}

inline ColumnsLoop find_reduce_columns(Op op, DType dtype) {
  return with_type(dtype, [op]<class T>() -> ColumnsLoop {
    if (op == Op::sum) return reduce_columns<Wrapping<T>, Op::sum>;
    if (op == Op::max || op == Op::any) return reduce_columns<T, Op::max>;
    if (op == Op::min || op == Op::all) return reduce_columns<T, Op::min>;
    return nullptr;
  });
}

}  // namespace
}  // namespace loomsplit::kernels
