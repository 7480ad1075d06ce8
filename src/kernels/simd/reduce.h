// Reductions along rows, over a fixed number of logical lanes whatever the vector width.
#pragma once

#include "kernels/simd/vector.h"
#include "kernels/sum_order.h"

namespace loomsplit::kernels {
namespace {

constexpr int kLaneVectors = kLaneBytes / kVectorBytes;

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
  for (int half = kLaneVectors / 2; half > 0; half /= 2) {
    for (int v = 0; v < half; ++v) lanes[v] = combine(lanes[v], lanes[v + half]);
  }
  return fold<T>(lanes[0], combine);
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
T sum_leaf(const T* x, int64_t length) {
  return reduce_lanes<T>(
      length, 0, [=](int64_t i) { return load(x + i); }, [=](int64_t i) { return load_until(x, i, length, T{0}); },
      kAdd<T>);
}

/// The sum of terms `first` to `end`, given `leaf(first, length)` for short ranges.
template <class T>
T sum_tree(int64_t first, int64_t end, const auto& leaf) {
  if (end - first <= kLeafLength) return leaf(first, end - first);
  int64_t span = kLeafLength;
  while ((end - first - 1) / span >= kLeafLength) span *= kLeafLength;
  T sums[kLeafLength];
  int64_t count = 0;
  for (; first < end; first += span) sums[count++] = sum_tree<T>(first, lesser(first + span, end), leaf);
  return sum_leaf(sums, count);
}

template <class T>
T sum_row(const T* x, int64_t length) {
  if (length <= kLeafLength) return sum_leaf(x, length);
  return sum_tree<T>(0, length, [x](int64_t first, int64_t count) { return sum_leaf(x + first, count); });
}

template <class T, bool kMax>
T extreme_row(const T* x, int64_t length) {
  constexpr T kStart = kMax ? kLeast<T> : kGreatest<T>;
  // NaNs are collected apart, to keep the test off the chain of comparisons.
  Vector<T> nans{};
  const auto noting = [&nans](Vector<T> v) {
    if constexpr (Float<T>) nans = (Vector<T>)((Vector<int>)nans | (Vector<int>)(v != v));
    return v;
  };
  const T extreme = reduce_lanes<T>(
      length, kStart, [&](int64_t i) { return noting(load(x + i)); },
      [&](int64_t i) { return noting(load_until(x, i, length, kStart)); },
      [](auto a, auto b) { return (kMax ? a > b : a < b) ? a : b; });
  const T nan = Float<T> ? fold<T>(nans, kAdd<T>) : 0;
  return nan != nan ? nan : extreme;
}

/// The index of the first NaN, or else of the first extreme. Only the chunk that holds it is searched.
template <class T, bool kMax>
int64_t arg_extreme_row(const T* x, int64_t length) {
  constexpr int64_t kChunk = 512;
  T best = x[0];
  int64_t at = 0;
  for (int64_t first = 0; first < length && best == best; first += kChunk) {
    const T extreme = extreme_row<T, kMax>(x + first, lesser(kChunk, length - first));
    if (kMax ? extreme <= best : extreme >= best) continue;
    best = extreme;
    at = first;
  }
  while (x[at] != best && x[at] == x[at]) ++at;
  return at;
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
      case Op::any:
        return each_row<T, extreme_row<T, true>>;
      case Op::min:
      case Op::all:
        return each_row<T, extreme_row<T, false>>;
      case Op::argmax:
        return each_row<T, arg_extreme_row<T, true>>;
      case Op::argmin:
        return each_row<T, arg_extreme_row<T, false>>;
      default:
        return nullptr;
    }
  });
}

}  // namespace
}  // namespace loomsplit::kernels
