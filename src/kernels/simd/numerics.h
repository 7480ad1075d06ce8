// The loops of kernels/numerics.h. Sums have the lanes of sum_order.h, so no bit depends on a vector's width.
#pragma once

#include "graph/sum_order.h"
#include "kernels/simd/fourier.h"

namespace loomsplit::kernels {
namespace {

/// `terms(read, write)` gives one vector of terms. Those two access an array at the same place, with zeros past the
/// end.
template <class T>
[[gnu::always_inline]] inline T sum_in_lanes(int64_t length, auto terms) {
  constexpr int kVectors = kLaneBytes / kVectorBytes;
  Vector<T> sums[kVectors] = {};
  int64_t at = 0;
  while (at + kVectors * kWidth<T> <= length) {
#pragma GCC unroll 8
    for (int v = 0; v < kVectors; ++v, at += kWidth<T>)
      sums[v] += terms([=](const T* from) { return load(from + at); }, [=](T* to, Vector<T> x) { store(to + at, x); });
  }
#pragma GCC unroll 8
  for (int v = 0; v < kVectors; ++v, at += kWidth<T>) {
    sums[v] += terms([=](const T* from) { return load_until(from, at, length, T{0}); },
                     [=](T* to, Vector<T> x) { store_until(to, at, length, x); });
  }
  for (int half = kVectors / 2; half > 0; half /= 2) {
    for (int v = 0; v < half; ++v) sums[v] += sums[v + half];
  }
  return fold<T>(sums[0], [](auto a, auto b) { return a + b; });
}

template <class T>
[[gnu::flatten]] T dot_of(const T* a, const T* b, int64_t length) {
  return sum_in_lanes<T>(length, [=](auto read, auto) { return read(a) * read(b); });
}

/// Four at a time save loads and stores.
template <class T>
void subtract_rows(T* __restrict row, int64_t length, const T* factors, int64_t count, const T* others,
                   int64_t stride) {
  int64_t k = 0;
  for (; k + 4 <= count; k += 4) {
    const T *a = others + k * stride, *b = a + stride, *c = b + stride, *d = c + stride;
    const T p = factors[k], q = factors[k + 1], r = factors[k + 2], s = factors[k + 3];
    for (int64_t j = 0; j < length; ++j) row[j] = row[j] - p * a[j] - q * b[j] - r * c[j] - s * d[j];
  }
  for (; k < count; ++k) {
    const T factor = factors[k], *other = others + k * stride;
    for (int64_t j = 0; j < length; ++j) row[j] -= factor * other[j];
  }
}

template <class T>
void rotate(T* __restrict a, T* __restrict b, int64_t length, T sine, T half_tangent) {
  for (int64_t j = 0; j < length; ++j) {
    const T x = a[j], y = b[j];
    a[j] = x - sine * (y + half_tangent * x);
    b[j] = y + sine * (x - half_tangent * y);
  }
}

/// A strip of columns takes all the rotations. Those mostly climb row by row, so one row stays in registers.
/// Rows have room for whole strips of 256 bytes.
template <class T>
void rotate_in_turn(T* rows, int64_t length, int64_t stride, const Givens<T>* rotations, int64_t count) {
  constexpr int kVectors = 4;
  for (T* strip = rows; strip < rows + length; strip += kVectors * kWidth<T>) {
    for (int64_t next = 0; next < count;) {
      int64_t row = rotations[next].row + 1;
      Vector<T> held[kVectors];
      for (int v = 0; v < kVectors; ++v) held[v] = load(strip + row * stride + v * kWidth<T>);
      for (; next < count && rotations[next].row + 1 == row; ++next, --row) {
        const T cosine = rotations[next].cosine, sine = rotations[next].sine;
        for (int v = 0; v < kVectors; ++v) {
          const Vector<T> above = load(strip + (row - 1) * stride + v * kWidth<T>);
          store(strip + row * stride + v * kWidth<T>, sine * above + cosine * held[v]);
          held[v] = cosine * above - sine * held[v];
        }
      }
      for (int v = 0; v < kVectors; ++v) store(strip + row * stride + v * kWidth<T>, held[v]);
    }
  }
}

template <class T>
[[gnu::flatten]] void update_and_multiply(T* row, int64_t count, int64_t stride, const TwoSidedStep<T>& step) {
  const T *v = step.v, *w = step.w, *u = step.reflector;
  T* product = step.product;
  for (int64_t i = 0; i < count; ++i, row += stride) {
    const T v_here = v[i], w_here = w[i], u_here = u[i];
    const T sum = sum_in_lanes<T>(i, [=](auto read, auto write) {
      const Vector<T> updated = read(row) - (v_here * read(w) + w_here * read(v));
      write(row, updated);
      write(product, read(product) + u_here * updated);
      return updated * read(u);
    });
    row[i] -= 2 * v_here * w_here;
    product[i] = sum + row[i] * u_here;
  }
}

template <class T>
constexpr Numerics<T> kNumerics = {dot_of<T>,         subtract_rows<T>,       rotate<T>,
                                   rotate_in_turn<T>, update_and_multiply<T>, transform_lines<T>};

}  // namespace
}  // namespace loomsplit::kernels
