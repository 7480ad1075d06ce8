// The innermost loops of factorisations and Fourier transforms, which are compiled once for each instruction set.
#pragma once

#include <cstdint>

#include "kernels/isa.h"

namespace loomsplit::kernels {

/// A plane rotation of a row and the next.
template <class T>
struct Givens {
  T cosine, sine;
  int64_t row;
};

/// One step of making a symmetric matrix tridiagonal. It owes the step before `v * w.T + w * v.T`.
template <class T>
struct TwoSidedStep {
  const T *v, *w, *reflector;
  T* product;  ///< Of the updated matrix and the reflector.
};

/// Some lines of an array that is seen as [outer, length, inner]. They are numbered row-major.
template <class T>
struct FourierLines {
  const T *real, *imag;  ///< The second is null for real data,
  T *to_real, *to_imag;  ///< and here for a real result.
  int64_t length, inner, first, end;
  const T *cosines, *sines;  ///< Of `2 pi k / length`.
  void* workspace;
};
/// For each element of a line, and one more.
constexpr int64_t kFourierWorkspaceBytes = 256;

template <class T>
struct Numerics {
  /// In lanes, as a `sum` is.
  T (*dot)(const T* a, const T* b, int64_t length);
  /// `row[j] -= factors[k] * others[k * stride + j]` for each `k` in turn.
  void (*subtract_rows)(T* row, int64_t length, const T* factors, int64_t count, const T* others, int64_t stride);
  /// In Rutishauser's form, in which a small rotation makes only a small error.
  void (*rotate)(T* a, T* b, int64_t length, T sine, T half_tangent);
  void (*rotate_in_turn)(T* rows, int64_t length, int64_t stride, const Givens<T>* rotations, int64_t count);
  /// Of a lower triangle.
  void (*update_and_multiply)(T* rows, int64_t count, int64_t stride, const TwoSidedStep<T>& step);
  void (*transform)(const FourierLines<T>& lines);
};

struct AllNumerics {
  Numerics<double> of_doubles;
  Numerics<float> of_floats;
};

extern const AllNumerics kBaselineNumerics, kAvx2Numerics, kAvx512Numerics;

template <class T>
const Numerics<T>& numerics_for(Isa isa) {
  const AllNumerics& all = isa == Isa::avx512 ? kAvx512Numerics : isa == Isa::avx2 ? kAvx2Numerics : kBaselineNumerics;
  if constexpr (sizeof(T) == 8) {
    return all.of_doubles;
  } else {
    return all.of_floats;
  }
}

}  // namespace loomsplit::kernels
