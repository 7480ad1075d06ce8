// Matrix products. Vectors run along a row of the result, so each element adds its products in the order of k.
#pragma once

#include "kernels/simd/reduce.h"

namespace loomsplit::kernels {
namespace {

inline constexpr int kTileRows = 4;
inline constexpr int kTileVectors = kVectorBytes == 64 ? 4 : 2;
inline constexpr int64_t kPanelDepth = kMatmulWorkspaceBytes / (kTileVectors * kVectorBytes);

template <class T>
Vector<T> times(Vector<T> a, Vector<T> b) {
  if constexpr (Boolean<T>) {
    return a & b;
  } else {
    return a * b;
  }
}

/// Some rows of `b`, as wide as a tile, and where they meet `a` and the result.
template <class T>
struct Panel {
  const T* b;
  int64_t b_stride, a_stride, out_stride;
  int64_t depth, columns;
  bool is_first;
};

template <class T, int kRows, int kVectors>
void multiply_tile(T* out, const T* a, const Panel<T>& panel) {
  Vector<T> sums[kRows][kVectors];
  for (int r = 0; r < kRows; ++r) {
    for (int v = 0; v < kVectors; ++v) {
      sums[r][v] = load_until(out + r * panel.out_stride, v * kWidth<T>, panel.is_first ? 0 : panel.columns, T{0});
    }
  }
  for (int64_t k = 0; k < panel.depth; ++k) {
    for (int r = 0; r < kRows; ++r) {
      const Vector<T> x = splat(a[r * panel.a_stride + k]);
      for (int v = 0; v < kVectors; ++v) {
        sums[r][v] = kAdd<T>(sums[r][v], times<T>(x, load(panel.b + k * panel.b_stride + v * kWidth<T>)));
      }
    }
  }
  for (int r = 0; r < kRows; ++r) {
    for (int v = 0; v < kVectors; ++v)
      store_until(out + r * panel.out_stride, v * kWidth<T>, panel.columns, sums[r][v]);
  }
}

template <class T, int kVectors>
void multiply_panel(T* out, const T* a, int64_t rows, const Panel<T>& panel) {
  int64_t r = 0;
  for (; r + kTileRows <= rows; r += kTileRows) {
    multiply_tile<T, kTileRows, kVectors>(out + r * panel.out_stride, a + r * panel.a_stride, panel);
  }
  for (; r < rows; ++r) multiply_tile<T, 1, kVectors>(out + r * panel.out_stride, a + r * panel.a_stride, panel);
}

/// Copies a panel to where it is dense, aligned and filled up with zeros.
template <class T>
void pack(Panel<T>& panel, T* packed) {
  constexpr int64_t kColumns = kTileVectors * kWidth<T>;
  for (int64_t k = 0; k < panel.depth; ++k) {
    for (int64_t j = 0; j < kColumns; j += kWidth<T>) {
      store(packed + k * kColumns + j, load_until(panel.b + k * panel.b_stride, j, panel.columns, T{0}));
    }
  }
  panel.b = packed;
  panel.b_stride = kColumns;
}

template <class T>
void dots(void* result, const void* left, const void* right, int64_t m, int64_t k) {
  const T *a = static_cast<const T*>(left), *b = static_cast<const T*>(right);
  for (int64_t row = 0; row < m; ++row, a += k) {
    static_cast<T*>(result)[row] = reduce_lanes<T>(
        k, 0, [=](int64_t i) { return times<T>(load(a + i), load(b + i)); },
        [=](int64_t i) { return times<T>(load_until(a, i, k, T{0}), load_until(b, i, k, T{0})); }, kAdd<T>);
  }
}

template <class T>
void matmul(void* result, const void* left, const void* right, const Product& product, void* workspace) {
  constexpr int64_t kColumns = kTileVectors * kWidth<T>;
  const auto [m, k, n, a_stride, b_stride] = product;
  T* out = static_cast<T*>(result);
  const T *a = static_cast<const T*>(left), *b = static_cast<const T*>(right);
  // With few rows a panel is read too seldom to pay for packing, and a shallow one streams through `b`.
  const bool reused = m > 4 * kTileRows;
  const int64_t depth = reused ? kPanelDepth : 32;
  for (int64_t first = 0; first < k; first += depth) {
    for (int64_t j = 0; j < n; j += kColumns) {
      Panel<T> panel{b + first * b_stride + j, b_stride,  a_stride, n, lesser(depth, k - first),
                     lesser(kColumns, n - j),  first == 0};
      if (reused || panel.columns < kColumns) pack(panel, static_cast<T*>(workspace));
      if (panel.columns <= kWidth<T>) {
        multiply_panel<T, 1>(out + j, a + first, m, panel);
      } else {
        multiply_panel<T, kTileVectors>(out + j, a + first, m, panel);
      }
    }
  }
}

inline DotsLoop find_dots(DType dtype) {
  return with_type(dtype, []<class T>() -> DotsLoop { return dots<Wrapping<T>>; });
}

inline MatmulLoop find_matmul(DType dtype) {
  return with_type(dtype, []<class T>() -> MatmulLoop { return matmul<Wrapping<T>>; });
}

}  // namespace
}  // namespace loomsplit::kernels
