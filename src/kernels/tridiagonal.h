// The eigenvalues and vectors of a symmetric matrix: Householder's reduction to a tridiagonal one, and then QL steps
// with Wilkinson's shift. Private to this folder.
#pragma once

#include <limits>

#include "kernels/dense.h"

namespace loomsplit::kernels {

template <class T>
class Tridiagonal {
 public:
  /// A multiple of 64.
  static int64_t workspace_bytes(int64_t n) {
    return round_up<int64_t>((n + kVectors) * stride_for(n) * sizeof(T) + kHeldSteps * n * sizeof(Givens<T>), 64);
  }

  Tridiagonal(const Numerics<T>& numerics, int64_t n, void* workspace)
      : numerics_(numerics), n_(n), vectors_{static_cast<T*>(workspace), n, n, stride_for(n)} {}

  /// It reads the lower triangle and spoils it. The greatest element is about 1.
  void run(Matrix<T> a) {
    std::fill_n(vectors_.data, (n_ + kVectors) * vectors_.stride, T{0});
    reduce(a);
    accumulate(a);
    for (int64_t first = 0; first < n_; ++first) {
      for (int step = 0; step < kMostSteps; ++step) {
        int64_t last = first;
        while (last + 1 < n_ && !is_negligible(last)) ++last;
        if (last == first) break;
        if (held_ + n_ > kHeldSteps * n_) rotate_vectors();
        take_step(first, last);
      }
    }
    rotate_vectors();
  }

  /// In no order.
  T value(int64_t index) const { return diagonal_[index]; }
  Matrix<T> vectors() const { return vectors_; }

 private:
  static constexpr int64_t kVectors = 6, kHeldSteps = 32;
  /// For one eigenvalue. Convergence is cubic, and takes about two.
  static constexpr int kMostSteps = 100;
  static constexpr T kEpsilon = std::numeric_limits<T>::epsilon();

  /// Whole strips for `rotate_in_turn`, and one more line to spread a strip over the cache's sets.
  static int64_t stride_for(int64_t n) { return round_up<int64_t>(n, 256 / sizeof(T)) + 64 / sizeof(T); }

  /// From the last row up. Each row is left with its reflection's vector.
  void reduce(Matrix<T> a) {
    const T* v = vectors_[n_ + 3];
    T *w = vectors_[n_ + 4], *product = vectors_[n_ + 5];
    for (int64_t i = n_ - 1;; --i) {
      T* row = a[i];
      for (int64_t j = 0; j <= i; ++j) row[j] -= v[i] * w[j] + w[i] * v[j];
      diagonal_[i] = row[i];
      if (i == 0) return;
      const auto [weight, image] = Reflection<T>::clearing(row, i, i - 1, numerics_);
      weights_[i] = weight, beside_[i - 1] = image;
      numerics_.update_and_multiply(a.data, i, a.stride, {v, w, row, product});
      const T share = weight * numerics_.dot(product, row, i) / 2;
      for (int64_t j = 0; j < i; ++j) w[j] = weight * (product[j] - share * row[j]);
      v = row;
    }
  }

  void accumulate(Matrix<T> a) {
    vectors_.make_identity();
    for (int64_t first = 1; first < n_; first += kReflectionsAtOnce) {
      const int64_t end = std::min(n_, first + kReflectionsAtOnce);
      for (int64_t row = 0; row < end; ++row) {
        for (int64_t i = std::max(first, row + 1); i < end; ++i)
          Reflection<T>{weights_[i]}.apply(vectors_[row], a[i], i, numerics_);
      }
    }
  }

  bool is_negligible(int64_t i) const {
    return std::abs(beside_[i]) <= kEpsilon / 4 * (std::abs(diagonal_[i]) + std::abs(diagonal_[i + 1]) + T{0x1p-10});
  }

  static T length_of(T x, T y) {
    const T squares = x * x + y * y;
    if (squares > std::numeric_limits<T>::min() / kEpsilon) return std::sqrt(squares);
    const T unit = unit_for(std::max(std::abs(x), std::abs(y)));
    return std::sqrt((x / unit) * (x / unit) + (y / unit) * (y / unit)) * unit;
  }

  /// Chases a bulge from the last row of an unbroken stretch to its first.
  void take_step(int64_t first, int64_t last) {
    T *const d = diagonal_, *const e = beside_;
    const T half = (d[first + 1] - d[first]) / 2, reach = length_of(half, e[first]);
    T pivot = d[last] - d[first] + e[first] * (e[first] / (half < 0 ? half - reach : half + reach));
    T sine = 1, cosine = 1, moved = 0;
    for (int64_t i = last - 1; i >= first; --i) {
      const T bulge = sine * e[i], coupling = cosine * e[i], length = length_of(bulge, pivot);
      const bool has_vanished = length < std::numeric_limits<T>::min();
      e[i + 1] = length;
      sine = has_vanished ? 0 : bulge / length, cosine = has_vanished ? 1 : pivot / length;
      const T below = d[i + 1] - moved, mixed = (d[i] - below) * sine + 2 * cosine * coupling;
      moved = sine * mixed;
      d[i + 1] = below + moved;
      pivot = cosine * mixed - coupling;
      rotations_[held_++] = {cosine, sine, i};
    }
    d[first] -= moved, e[first] = pivot, e[last] = 0;
  }

  void rotate_vectors() {
    numerics_.rotate_in_turn(vectors_.data, n_, vectors_.stride, rotations_, std::exchange(held_, 0));
  }

  const Numerics<T>& numerics_;
  int64_t n_, held_ = 0;
  Matrix<T> vectors_;
  T *diagonal_ = vectors_[n_], *beside_ = vectors_[n_ + 1], *weights_ = vectors_[n_ + 2];
  Givens<T>* rotations_ = reinterpret_cast<Givens<T>*>(vectors_[n_ + kVectors]);
};

}  // namespace loomsplit::kernels
