// QR by Householder's reflections, and eigenvalues and singular values by Jacobi's rotations. Sums are in index order,
// so vectorising along a row changes no bit.
#include <algorithm>
#include <cmath>
#include <limits>

#include "kernels/families.h"

namespace loomsplit::kernels {
namespace {

/// Convergence is quadratic, and takes about ten.
constexpr int kMostSweeps = 60;

template <class T>
struct Matrix {
  T* data;
  int64_t rows, columns, stride;

  T* operator[](int64_t row) const { return data + row * stride; }
  Matrix from(int64_t row, int64_t column) const {
    return {(*this)[row] + column, rows - row, columns - column, stride};
  }
  void fill(auto element) const {
    for (int64_t i = 0; i < rows; ++i) {
      for (int64_t j = 0; j < columns; ++j) (*this)[i][j] = element(i, j);
    }
  }
  void make_identity() const {
    fill([](int64_t i, int64_t j) { return static_cast<T>(i == j); });
  }

  /// NaN if any is.
  T greatest_magnitude() const {
    T greatest = 0;
    for (int64_t i = 0; i < rows; ++i) {
      for (const T x : std::span((*this)[i], columns)) {
        if (std::abs(x) > greatest || std::isnan(x)) greatest = std::abs(x);
      }
    }
    return greatest;
  }
};

/// Dividing by this power of two rounds nothing, and keeps squares from overflowing.
template <class T>
T unit_for(T magnitude) {
  return magnitude > 0 && std::isfinite(magnitude) ? std::ldexp(T{1}, std::ilogb(magnitude)) : T{1};
}

/// Clears a column below its first element, as LAPACK does. The reflection's vector takes that room, less its
/// leading 1. Gives the reflection's weight.
template <class T>
T make_reflection(Matrix<T> column) {
  if (column.rows == 1 || column.from(1, 0).greatest_magnitude() == 0) return 0;
  const T unit = unit_for(column.greatest_magnitude()), first = *column[0] / unit;
  T squares = 0;
  for (int64_t i = 0; i < column.rows; ++i) squares += (*column[i] / unit) * (*column[i] / unit);
  const T image = first < 0 ? std::sqrt(squares) : -std::sqrt(squares);
  for (int64_t i = 1; i < column.rows; ++i) *column[i] = *column[i] / unit / (first - image);
  *column[0] = image * unit;
  return (image - first) / image;
}

template <class T>
void reflect(Matrix<T> target, Matrix<T> vector, T weight, T* __restrict sums) {
  if (weight == 0) return;
  std::copy_n(target[0], target.columns, sums);
  for (int64_t i = 1; i < target.rows; ++i) {
    const T factor = *vector[i], *row = target[i];
    for (int64_t j = 0; j < target.columns; ++j) sums[j] += factor * row[j];
  }
  for (int64_t i = 0; i < target.rows; ++i) {
    const T factor = i == 0 ? weight : weight * *vector[i];
    T* row = target[i];
    for (int64_t j = 0; j < target.columns; ++j) row[j] -= factor * sums[j];
  }
}

template <class T>
void factor_qr(Matrix<T> q, Matrix<T> r, T* workspace) {
  const int64_t steps = std::min(r.rows, r.columns);
  T *const weights = workspace, *const sums = workspace + steps;
  for (int64_t k = 0; k < steps; ++k) {
    weights[k] = make_reflection<T>({r[k] + k, r.rows - k, 1, r.stride});
    reflect(r.from(k, k + 1), r.from(k, k), weights[k], sums);
  }
  q.make_identity();
  for (int64_t k = std::min(steps, q.columns); k-- > 0;) reflect(q.from(k, k), r.from(k, k), weights[k], sums);
  for (int64_t i = 1; i < r.rows; ++i) std::fill_n(r[i], std::min(i, r.columns), T{0});
}

/// The smaller one that makes a symmetric matrix of two rows diagonal.
template <class T>
struct Rotation {
  Rotation(T first, T between, T second) {
    const T half = (second - first) / 2, unit = std::max(std::abs(half), std::abs(between));
    const T x = half / unit, y = between / unit, length = std::sqrt(x * x + y * y);
    tangent = y / (x < 0 ? x - length : x + length);
    cosine = 1 / std::sqrt(1 + tangent * tangent);
  }

  /// Of a matrix whose greatest element is about 1.
  static bool is_needless(T first, T between, T second) {
    constexpr T kEpsilon = std::numeric_limits<T>::epsilon();
    const T least = kEpsilon * std::sqrt(std::abs(first)) * std::sqrt(std::abs(second));
    return std::abs(between) <= std::max(least, std::numeric_limits<T>::min() / kEpsilon);
  }

  /// In Rutishauser's form, in which a small rotation makes only a small error.
  void apply(T* __restrict a, T* __restrict b, int64_t length) const {
    const T sine = tangent * cosine, half_tangent = sine / (1 + cosine);
    for (int64_t j = 0; j < length; ++j) {
      const T x = a[j], y = b[j];
      a[j] = x - sine * (y + half_tangent * x);
      b[j] = y + sine * (x - half_tangent * y);
    }
  }

  T tangent, cosine;
};

template <class T>
T dot(const T* a, const T* b, int64_t length) {
  T sum = 0;
  for (int64_t j = 0; j < length; ++j) sum += a[j] * b[j];
  return sum;
}

/// Rotates `work` until it is diagonal or its rows are orthogonal, and the rows of `vectors` with it.
template <class T>
struct Jacobi {
  Matrix<T> work, vectors;
  int64_t n = work.rows;

  bool clear_element(int64_t p, int64_t q) const {
    const T first = work[p][p], between = work[p][q], second = work[q][q];
    if (Rotation<T>::is_needless(first, between, second)) return false;
    const Rotation<T> rotation(first, between, second);
    rotation.apply(work[p], work[q], n);
    rotation.apply(vectors[p], vectors[q], n);
    work[p][p] = first - rotation.tangent * between;
    work[q][q] = second + rotation.tangent * between;
    work[p][q] = work[q][p] = 0;
    for (int64_t i = 0; i < n; ++i) work[i][p] = work[p][i], work[i][q] = work[q][i];
    return true;
  }

  bool separate_rows(int64_t p, int64_t q) const {
    T first = 0, between = 0, second = 0;
    for (int64_t j = 0; j < n; ++j) {
      first += work[p][j] * work[p][j], between += work[p][j] * work[q][j], second += work[q][j] * work[q][j];
    }
    if (Rotation<T>::is_needless(first, between / 2, second)) return false;  // The sum has its own error.
    const Rotation<T> rotation(first, between, second);
    rotation.apply(work[p], work[q], n);
    rotation.apply(vectors[p], vectors[q], n);
    return true;
  }

  T& value(int64_t row) const { return vectors[row][n]; }

  void sort(bool rising) const {
    for (int64_t i = 0; i < n; ++i) {
      int64_t best = i;
      for (int64_t j = i + 1; j < n; ++j) best = (rising ? value(j) < value(best) : value(j) > value(best)) ? j : best;
      if (best != i) std::swap_ranges(vectors[i], vectors[i] + n + 1, vectors[best]);
    }
  }

  void run(bool is_symmetric) const {
    const T greatest = work.greatest_magnitude(), unit = unit_for(greatest);
    if (!std::isfinite(greatest)) {
      std::fill_n(vectors.data, n * (n + 1), std::numeric_limits<T>::quiet_NaN());
      return;
    }
    work.fill([&](int64_t i, int64_t j) { return work[i][j] / unit; });
    vectors.make_identity();
    bool moved = true;
    for (int sweep = 0; sweep < kMostSweeps && std::exchange(moved, false); ++sweep) {
      for (int64_t p = 0; p < n; ++p) {
        for (int64_t q = p + 1; q < n; ++q) moved |= is_symmetric ? clear_element(p, q) : separate_rows(p, q);
      }
    }
    for (int64_t i = 0; i < n; ++i) value(i) = unit * (is_symmetric ? work[i][i] : std::sqrt(dot(work[i], work[i], n)));
    sort(is_symmetric);
  }
};

template <class T>
KernelPtr make_typed(const Signature& signature) {
  const AroundAxis a = around_axis(signature.operands[0].shape, std::ssize(signature.result.shape) - 2);
  const int64_t rows = a.length, columns = a.inner, stride = signature.result.shape.back();
  return kernel_from([=, op = signature.op](void* result, Operands in, void* workspace) {
    for (int64_t index = 0; index < a.outer; ++index) {
      const Matrix<const T> given{static_cast<const T*>(in[0]) + index * rows * columns, rows, columns, columns};
      const Matrix<T> out{static_cast<T*>(result) + index * rows * stride, rows, stride, stride};
      if (op == Op::qr) {
        const Matrix<T> r = out.from(0, stride - columns);
        r.fill([&](int64_t i, int64_t j) { return given[i][j]; });
        factor_qr<T>({out.data, rows, stride - columns, stride}, r, static_cast<T*>(workspace));
      } else {
        const Matrix<T> work{static_cast<T*>(workspace), rows, rows, rows};
        work.fill([&](int64_t i, int64_t j) { return op == Op::eigh && j < i ? given[i][j] : given[j][i]; });
        Jacobi<T>{work, {out.data, rows, rows, stride}}.run(op == Op::eigh);
      }
    }
  });
}

}  // namespace

size_t orthogonal_workspace(const Signature& signature) {
  const int64_t columns = signature.operands[0].shape.back();
  const int64_t elements = signature.op == Op::qr ? columns + signature.result.shape.back() : columns * columns;
  return elements * size_of(signature.result.dtype);
}

KernelPtr make_orthogonal(const Signature& signature) {
  return with_float_type(signature, [&]<class T>() { return make_typed<T>(signature); });
}

}  // namespace loomsplit::kernels
