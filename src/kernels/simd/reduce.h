// Reductions along rows, over a fixed number of logical lanes whatever the vector width.
#pragma once

#include "graph/sum_order.h"
#include "kernels/simd/vector.h"

namespace loomsplit::kernels {
namespace {

inline constexpr int kLaneVectors = kLaneBytes / kVectorBytes;

template <class T>
[[gnu::always_inline]] inline T fold_lanes(Vector<T> (&lanes)[kLaneVectors], auto combine) {
  for (int half = kLaneVectors / 2; half > 0; half /= 2) {
    for (int v = 0; v < half; ++v) lanes[v] = combine(lanes[v], lanes[v + half]);
  }
  return fold<T>(lanes[0], combine);
}

/// Combines the vectors `term(i)`. In the last round, which may pass `length`, it takes `last_term(i)`.
template <class T>
[[gnu::always_inline]] inline T reduce_lanes(int64_t length, T start, auto term, auto last_term, auto combine) {
  constexpr int64_t kLanes = kLaneBytes / sizeof(T);
  Vector<T> lanes[kLaneVectors];
  for (auto& lane : lanes) lane = splat(start);
  int64_t i = 0;
  for (; i + kLanes <= length; i += kLanes) {
    for (int v = 0; v < kLaneVectors; ++v) lanes[v] = combine(lanes[v], term(i + v * kWidth<T>));
  }
  if (i < length) {
    for (int v = 0; v < kLaneVectors; ++v) lanes[v] = combine(lanes[v], last_term(i + v * kWidth<T>));
  }
  return fold_lanes<T>(lanes, combine);
}

template <class T>
constexpr auto kAdd = [](auto a, auto b) -> decltype(a) {
  if constexpr (Boolean<T>) {
    return a | b;
  } else {
    return a + b;
  }
};

template <class T>
T sum_row(const T* x, int64_t length) {
  return reduce_lanes<T>(
      length, 0, [=](int64_t i) { return load(x + i); }, [=](int64_t i) { return load_until(x, i, length, T{0}); },
      kAdd<T>);
}

/// The greater or the lesser, where -0 is less than +0. Neither is NaN.
template <class T, bool kMax>
Vector<T> extreme_of(Vector<T> a, Vector<T> b) {
  const Vector<T> one = (kMax ? a > b : a < b) ? a : b;
  if constexpr (!Float<T>) return one;
  // The two differ only for zeros of both signs.
  const auto x = (Vector<int>)one, y = (Vector<int>)((kMax ? b > a : b < a) ? b : a);
  return (Vector<T>)(kMax ? x & y : x | y);
}

/// The zero that is the maximum or the minimum of a row, if one is.
template <Float T, bool kMax>
T extreme_zero(const T* x, int64_t length) {
  Vector<T> zeros = splat(kMax ? -T{0} : T{0});
  for (int64_t i = 0; i < length; i += kWidth<T>) zeros = extreme_of<T, kMax>(zeros, load_until(x, i, length, x[0]));
  // A sum of zeros is -0 only if all are.
  return kMax ? fold<T>(zeros, kAdd<T>) : -fold<T>(-zeros, kAdd<T>);
}

template <class T, bool kMax>
T extreme_row(const T* x, int64_t length) {
  constexpr T kStart = kMax ? kLeast<T> : kGreatest<T>;
  // NaNs are collected apart, to keep the test off the chain of comparisons.
  Vector<T> nans{};
  const auto noting = [&](Vector<T> v) {
    if constexpr (Float<T>) nans = (Vector<T>)((Vector<int>)nans | (Vector<int>)scalar::unordered(v));
    return v;
  };
  const T extreme = reduce_lanes<T>(
      length, kStart, [&](int64_t i) { return noting(load(x + i)); },
      [&](int64_t i) { return noting(load_until(x, i, length, kStart)); },
      [](auto a, auto b) { return (kMax ? a > b : a < b) ? a : b; });
  const T nan = Float<T> ? fold<T>(nans, kAdd<T>) : 0;
  return scalar::unordered(nan) ? nan : extreme;
}

/// Looks again if it finds a zero, since comparisons don't tell the signs apart.
template <class T, bool kMax>
T signed_extreme_row(const T* x, int64_t length) {
  const T extreme = extreme_row<T, kMax>(x, length);
  if constexpr (Float<T>) {
    if (extreme == 0) return extreme_zero<T, kMax>(x, length);
  }
  return extreme;
}

/// `any` and `all`, which stop once they know.
template <bool kAny>
Bool quantify_row(const Bool* x, int64_t length) {
  constexpr int64_t kChunk = 4096;
  for (int64_t first = 0; first < length; first += kChunk) {
    if (extreme_row<Bool, kAny>(x + first, lesser(kChunk, length - first)) == kAny) return kAny;
  }
  return !kAny;
}

/// Whether `x` replaces the `best` of the elements before it: the first NaN wins, or else the first extreme.
template <bool kMax, class T>
bool beats(T x, T best) {
  return !(kMax ? x <= best : x >= best) & !scalar::unordered(best);
}

/// Finds the chunk that holds the answer, and then searches only that.
template <class T, bool kMax>
int64_t arg_extreme_row(const T* x, int64_t length) {
  constexpr int64_t kChunk = 256;
  T best = x[0];
  int64_t at = 0;
  for (int64_t first = 0; first < length; first += kChunk) {
    const T extreme = extreme_row<T, kMax>(x + first, lesser(kChunk, length - first));
    if (!beats<kMax>(extreme, best)) continue;
    best = extreme;
    at = first;
  }
  int64_t found = INT64_MAX;
  for (int64_t i = at, end = lesser(at + kChunk, length); i < end; ++i) {
    const bool is_best = (x[i] == best) | scalar::unordered(x[i]);
    found = lesser(found, i | (is_best ? 0 : INT64_MAX));
  }
  return found;
}

template <class T, bool kMax>
void arg_extreme_columns(void* result, const void* in, int64_t rows, int64_t length) {
  constexpr int64_t kChunk = 1024;
  for (int64_t first = 0; first < length; first += kChunk) {
    const T* x = static_cast<const T*>(in) + first;
    const int64_t count = lesser(kChunk, length - first);
    T best[kChunk];
    int64_t at[kChunk];
    for (int64_t j = 0; j < count; ++j) best[j] = x[j], at[j] = 0;
    for (int64_t row = 1; row < rows; ++row) {
      x += length;
      for (int64_t j = 0; j < count; ++j) {
        const bool replaces = beats<kMax>(x[j], best[j]);
        at[j] = scalar::where(replaces, row, at[j]);
        best[j] = scalar::where(replaces, x[j], best[j]);
      }
    }
    __builtin_memcpy(static_cast<int64_t*>(result) + first, at, count * sizeof(int64_t));
  }
}

template <class T, auto kRow>
void each_row(void* result, const void* in, int64_t rows, int64_t length) {
  const T* x = static_cast<const T*>(in);
  auto* out = static_cast<decltype(kRow(x, length))*>(result);
  for (int64_t row = 0; row < rows; ++row) out[row] = kRow(x + row * length, length);
}

inline ReduceLoop find_reduce(Op op, DType dtype) {
  return with_type(dtype, [op]<class T>() -> ReduceLoop {
    switch (op) {
      case Op::sum:
        return each_row<Wrapping<T>, sum_row<Wrapping<T>>>;
      case Op::max:
        return each_row<T, signed_extreme_row<T, true>>;
      case Op::min:
        return each_row<T, signed_extreme_row<T, false>>;
      case Op::any:
        return each_row<Bool, quantify_row<true>>;
      case Op::all:
        return each_row<Bool, quantify_row<false>>;
      case Op::argmax:
        return each_row<T, arg_extreme_row<T, true>>;
      case Op::argmin:
        return each_row<T, arg_extreme_row<T, false>>;
      default:
        return nullptr;
    }
  });
}

inline ReduceLoop find_arg_columns(Op op, DType dtype) {
  return with_type(dtype, [op]<class T>() -> ReduceLoop {
    return op == Op::argmax ? arg_extreme_columns<T, true> : arg_extreme_columns<T, false>;
  });
}

}  // namespace
}  // namespace loomsplit::kernels
