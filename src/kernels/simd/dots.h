// A matrix times a vector. Each element of the result is summed as one run: see `kLaneBytes`.
#pragma once

#include "kernels/simd/reduce.h"

namespace loomsplit::kernels {
namespace {

template <class T>
Vector<T> times(Vector<T> a, Vector<T> b) {
  if constexpr (Boolean<T>) {
    return a & b;
  } else {
    return a * b;
  }
}

/// Rows that go side by side share the loads of `b`, and are as many streams from memory.
template <class T, int kRows>
[[gnu::always_inline]] inline void dot_rows(T* out, const auto* a, const T* b, int64_t k, int64_t stride) {
  constexpr int64_t kLanes = kLaneBytes / sizeof(T);
  Vector<T> lanes[kRows][kLaneVectors] = {};
  const auto add = [&](int64_t first, auto read) {
#pragma GCC unroll 8
    for (int v = 0; v < kLaneVectors; ++v) {
      const Vector<T> factors = read(b, first + v * kWidth<T>);
#pragma GCC unroll 4
      for (int r = 0; r < kRows; ++r)
        lanes[r][v] = kAdd<T>(lanes[r][v], times<T>(read(a + r * stride, first + v * kWidth<T>), factors));
    }
  };
  int64_t i = 0;
  for (; i + kLanes <= k; i += kLanes) {
    for (int r = 0; r < kRows && sizeof *a < sizeof(T); ++r) __builtin_prefetch(a + r * stride + i + 1024 / sizeof *a);
    add(i, [](const auto* row, int64_t at) { return load_as<T>(row + at); });
  }
  if (i < k) add(i, [k](const auto* row, int64_t at) { return load_as<T>(row, at, k); });
  for (int r = 0; r < kRows; ++r) out[r] = fold_lanes<T>(lanes[r], kAdd<T>);
}

/// The vectors run along the result, so each lane of the runs is a row of the workspace. It takes the terms of its lane
/// a few at a time.
template <class T>
void dot_columns(T* out, const auto* a, const T* b, const Product& product, T* lanes) {
  constexpr int64_t kLanes = kLaneBytes / sizeof(T), kColumns = kMatmulWorkspaceBytes / kLaneBytes, kAtOnce = 4;
  const int64_t m = product.m, k = product.k, step = product.a_step;
  for (int64_t first = 0; first < m; first += kColumns, a += kColumns, out += kColumns) {
    const int64_t columns = lesser(kColumns, m - first);
    const int64_t ahead = m > kColumns && k <= kAtOnce * kLanes ? kColumns : step;
    for (int64_t round = 0; round < k; round += kAtOnce * kLanes) {
      for (int64_t at = round; at < lesser(round + kLanes, k); ++at) {
        T* lane = lanes + (at - round) * kColumns;
        for (int64_t j = 0; j < columns; j += kWidth<T>) {
          Vector<T> sum = round == 0 ? Vector<T>{} : load(lane + j);
          for (int64_t term = at; term < lesser(at + kAtOnce * kLanes, k); term += kLanes) {
            __builtin_prefetch(a + term * step + j + ahead, 0, 2);
            sum += load_as<T>(a + term * step, j, columns) * b[term];
          }
          store(lane + j, sum);
        }
      }
    }
    for (int64_t j = 0; j < columns; j += kWidth<T>) {
      Vector<T> sums[kLanes];
      for (int64_t lane = 0; lane < kLanes; ++lane)
        sums[lane] = lane < k ? load(lanes + lane * kColumns + j) : Vector<T>{};
      for (int64_t half = kLanes / 2; half > 0; half /= 2) {
        for (int64_t lane = 0; lane < half; ++lane) sums[lane] += sums[lane + half];
      }
      store_until(out, j, columns, sums[0]);
    }
  }
}

template <class T, class Stored = T>
[[gnu::flatten]] void dots(void* result, const void* left, const void* right, const Product& product, void* workspace) {
  constexpr int kRows = kVectorBytes == 64 ? 4 : kVectorBytes / 16;
  T* out = static_cast<T*>(result);
  const auto* a = static_cast<const Stored*>(left);
  const auto* b = static_cast<const T*>(right);
  if constexpr (Float<T>) {
    if (product.a_step != 1) return dot_columns(out, a, b, product, static_cast<T*>(workspace));
  }
  const int64_t m = product.m, k = product.k, stride = product.a_stride;
  int64_t row = 0;
  for (; row + kRows <= m; row += kRows) dot_rows<T, kRows>(out + row, a + row * stride, b, k, stride);
  for (; row < m; ++row) dot_rows<T, 1>(out + row, a + row * stride, b, k, stride);
}

}  // namespace
}  // namespace loomsplit::kernels
