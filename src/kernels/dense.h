// What the factorisations of dense matrices share. Private to this folder.
#pragma once

#include <algorithm>
#include <cmath>

#include "kernels/families.h"
#include "kernels/numerics.h"
#include "kernels/product_blocks.h"

namespace loomsplit::kernels {

/// Some rows and columns of a row-major array.
template <class T>
struct Matrix {
  T* data;
  int64_t rows, columns, stride;

  T* operator[](int64_t row) const { return data + row * stride; }
  // NOLINTNEXTLINE(google-explicit-constructor)
  operator Matrix<const T>() const { return {data, rows, columns, stride}; }
  Matrix part(int64_t row, int64_t column, int64_t height, int64_t width) const {
    return {(*this)[row] + column, height, width, stride};
  }
  Matrix from(int64_t row, int64_t column) const { return part(row, column, rows - row, columns - column); }

  void fill(auto element) const {
    for (int64_t i = 0; i < rows; ++i) {
      for (int64_t j = 0; j < columns; ++j) (*this)[i][j] = element(i, j);
    }
  }
  void make_identity() const {
    fill([](int64_t i, int64_t j) { return static_cast<T>(i == j); });
  }
  void copy(Matrix<const T> other) const {
    for (int64_t i = 0; i < rows; ++i) std::copy_n(other[i], columns, (*this)[i]);
  }
  /// In bands, so that both sides use their cache lines whole.
  void copy_transposed(Matrix<const T> other) const {
    constexpr int64_t kBand = 16;
    for (int64_t first = 0; first < columns; first += kBand) {
      part(0, first, rows, std::min(kBand, columns - first)).fill([&](int64_t i, int64_t j) {
        return other[first + j][i];
      });
    }
  }
};

/// Products by `matmul`'s loop, each element's terms in index order.
template <class T>
class Products {
 public:
  /// For matrices with up to so many rows and columns. It is a multiple of 64.
  static int64_t workspace_bytes(int64_t size) { return block_bytes(size) + loop_bytes(size); }

  Products(Isa isa, int64_t size)
      : numerics(numerics_for<T>(isa)), size_(size), loop_(loops_for(isa).matmul(kDType, kDType, false)) {}

  Products in(void* workspace) const {
    Products placed = *this;
    placed.workspace_ = bytes(workspace);
    return placed;
  }

  void multiply(Matrix<T> out, Matrix<const T> a, Matrix<const T> b) const {
    loop_(out.data, a.data, b.data, {out.rows, a.columns, out.columns, a.stride, 1, b.stride, 1, out.stride},
          workspace_);
  }

  /// `out -= a @ b`. With `is_upper`, it may skip what lies below the diagonal.
  void subtract(Matrix<T> out, Matrix<const T> a, Matrix<const T> b, bool is_upper = false) const {
    constexpr T kOne = 1;
    for (int64_t i = 0; i < out.rows; i += kRows) {
      for (int64_t j = is_upper ? i : 0; j < out.columns; j += kColumns) {
        const int64_t rows = std::min(kRows, out.rows - i), columns = std::min(kColumns, out.columns - j);
        const Matrix<T> block{reinterpret_cast<T*>(workspace_ + loop_bytes(size_)), rows, columns, columns};
        multiply(block, a.from(i, 0), b.from(0, j));
        for (int64_t r = 0; r < rows; ++r) numerics.subtract_rows(out[i + r] + j, columns, &kOne, 1, block[r], 0);
      }
    }
  }

  const Numerics<T>& numerics;

 private:
  static constexpr DType kDType = sizeof(T) == 8 ? DType::float64 : DType::float32;
  static constexpr int64_t kRows = 192, kColumns = 256;

  static int64_t block_bytes(int64_t size) {
    return round_up<int64_t>(std::min(size, kRows) * std::min(size, kColumns) * sizeof(T), 64);
  }
  static int64_t loop_bytes(int64_t size) {
    return round_up<int64_t>(workspace_of({size, size, size, size, 1, size, 1, size}, sizeof(T)), 64);
  }

  int64_t size_;
  MatmulLoop loop_;
  char* workspace_ = nullptr;
};

/// NaN if any is.
template <class T>
T greatest_magnitude(const T* values, int64_t count) {
  T greatest = 0;
  for (const T x : std::span(values, count)) {
    if (std::abs(x) > greatest || std::isnan(x)) greatest = std::abs(x);
  }
  return greatest;
}

/// Dividing by this power of two rounds nothing, and keeps squares from overflowing.
template <class T>
T unit_for(T magnitude) {
  return magnitude > 0 && std::isfinite(magnitude) ? std::ldexp(T{1}, std::ilogb(magnitude)) : T{1};
}

/// `x -= weight * (v . x) * v`, where `v` is 1 at its pivot.
template <class T>
struct Reflection {
  T weight, image;

  /// As LAPACK's, it leaves only the `image` of a vector, at the pivot. That is its first or last element. Its `v`
  /// takes the vector's place.
  static Reflection clearing(T* vector, int64_t length, int64_t pivot, const Numerics<T>& numerics) {
    const T given = std::exchange(vector[pivot], T{0}), others = greatest_magnitude(vector, length);
    Reflection made{0, given};
    if (others != 0) {
      const T unit = unit_for(std::max(others, std::abs(given))), first = given / unit;
      for (T& x : std::span(vector, length)) x /= unit;
      const T size = std::sqrt(first * first + numerics.dot(vector, vector, length)), image = first < 0 ? size : -size;
      for (T& x : std::span(vector, length)) x /= first - image;
      made = {(image - first) / image, image * unit};
    }
    vector[pivot] = 1;
    return made;
  }

  void apply(T* x, const T* v, int64_t length, const Numerics<T>& numerics) const {
    if (weight == 0) return;
    const T factor = weight * numerics.dot(v, x, length);
    numerics.subtract_rows(x, length, &factor, 1, v, 0);
  }
};

/// A vector takes so many reflections while it is in the cache.
constexpr int64_t kReflectionsAtOnce = 16;

}  // namespace loomsplit::kernels
