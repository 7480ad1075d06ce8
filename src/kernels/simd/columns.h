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

/// Combines `rows` rows into some whole vectors of `out`, which holds nothing yet if `is_first`.
template <class T, int kVectors>
[[gnu::always_inline]] inline void combine_strip(T* out, const T* in, int64_t rows, int64_t stride, bool is_first,
                                                 T start, auto combine) {
  Vector<T> totals[kVectors];
  for (int v = 0; v < kVectors; ++v) totals[v] = is_first ? splat(start) : load(out + v * kWidth<T>);
  for (int64_t row = 0; row < rows; ++row, in += stride) {
    for (int v = 0; v < kVectors; ++v) totals[v] = combine(totals[v], load(in + v * kWidth<T>));
  }
  for (int v = 0; v < kVectors; ++v) store(out + v * kWidth<T>, totals[v]);
}

/// This many elements from `in` on may be read.
template <class T>
void combine_rows(T* out, const T* in, int64_t rows, int64_t columns, int64_t readable, T start, auto combine) {
  // Wide rows are taken a few at a time, so that memory is read in few streams.
  const int64_t step = columns <= kWidth<T> ? rows : columns <= 64 * kWidth<T> ? 8 : 4;
  for (int64_t first = 0; first < rows; first += step, in += step * columns, readable -= step * columns) {
    const int64_t count = lesser(step, rows - first);
    int64_t j = 0;
    for (; j + 4 * kWidth<T> <= columns; j += 4 * kWidth<T>)
      combine_strip<T, 4>(out + j, in + j, count, columns, first == 0, start, combine);
    for (; j + kWidth<T> <= columns; j += kWidth<T>)
      combine_strip<T, 1>(out + j, in + j, count, columns, first == 0, start, combine);
    if (j == columns) continue;
    // The lanes past a row's end read what follows it, and are dropped.
    Vector<T> total = load_until(out, j, first == 0 ? 0 : columns, start);
    const bool may_overrun = count * columns + kWidth<T> <= readable;
    for (int64_t at = j; at < count * columns; at += columns)
      total = combine(total, may_overrun ? load(in + at) : load_until(in, at, readable, start));
    store_until(out, j, columns, total);
  }
}

/// A row that fits one vector gives a single chain of operations, so several matrices go side by side. Gives how many
/// it did. The lanes past a row's end read what follows it, and are dropped.
template <class T, int kBytes>
int64_t combine_narrow(T* out, const T* in, int64_t count, int64_t rows, int64_t columns, T start, auto combine) {
  constexpr int kChains = 4;
  const int64_t size = rows * columns, last = size - columns;
  int64_t done = 0;
  for (; done + kChains <= count; done += kChains, in += kChains * size) {
    Vector<T, kBytes> totals[kChains];
    for (auto& total : totals) total = start - Vector<T, kBytes>{};
    const auto add_row = [&](int64_t at, auto load_row) {
#pragma GCC unroll 4
      for (int chain = 0; chain < kChains; ++chain) {
        const Vector<T> wide = load_row(in + chain * size + at);
        Vector<T, kBytes> row;
        __builtin_memcpy(&row, &wide, kBytes);
        totals[chain] = combine(totals[chain], row);
      }
    };
    int64_t at = 0;
    for (; at + kWidth<T> <= size; at += columns) add_row(at, [](const T* row) { return load(row); });
    for (; at <= last; at += columns) add_row(at, [&](const T* row) { return load_until(row, 0, columns, start); });
    for (int chain = 0; chain < kChains; ++chain) {
      Vector<T> wide{};
      __builtin_memcpy(&wide, totals + chain, kBytes);
      store_until(out + (done + chain) * columns, 0, columns, wide);
    }
  }
  return done;
}

template <class T, Op kOp>
void reduce_columns(void* result, const void* terms, int64_t count, int64_t rows, int64_t columns) {
  constexpr int kNarrowBytes = kOp == Op::sum && kVectorBytes > 32 ? 32 : kVectorBytes;
  const T start = kOp == Op::sum ? 0 : kOp == Op::max ? kLeast<T> : kGreatest<T>;
  const auto combine = [](auto a, auto b) {
    if constexpr (kOp == Op::sum) {
      return kAdd<T>(a, b);
    } else {
      return extreme_or_nan<T, kOp == Op::max>(a, b);
    }
  };
  T* out = static_cast<T*>(result);
  const T* in = static_cast<const T*>(terms);
  int64_t i = 0;
  if (columns * sizeof(T) <= kNarrowBytes) {
    i = combine_narrow<T, kNarrowBytes>(out, in, count, rows, columns, start, combine);
  } else if (columns <= kWidth<T>) {
    i = combine_narrow<T, kVectorBytes>(out, in, count, rows, columns, start, combine);
  }
  for (; i < count; ++i)
    combine_rows<T>(out + i * columns, in + i * rows * columns, rows, columns, (count - i) * rows * columns, start,
                    combine);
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
