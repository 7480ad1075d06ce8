// The greatest few of a row, and the order of a short one, with next to no branches: those of a sort would cost more
// than all its comparisons.
#pragma once

#include "kernels/simd/vector.h"

namespace loomsplit::kernels {
namespace {

/// The row is read as a table with this many columns.
inline constexpr int kTopColumns = 32;
inline constexpr int kMostCandidates = 64;

/// Gives a value that at least `k` columns reach, and few elements.
template <class T>
T threshold_of(const T (&maxima)[kTopColumns], int64_t k) {
  Vector<T> least = splat(kGreatest<T>);
  const auto minimum = [](auto a, auto b) { return a < b ? a : b; };
  for (int first = 0; first < kTopColumns; first += kWidth<T>) {
    const Vector<T> own = load(maxima + first);
    decltype(own < own) beaten_by{};
    for (const T other : maxima) beaten_by -= own < other;
    least = beaten_by < static_cast<int>(k) ? minimum(own, least) : least;
  }
  return fold<T>(least, minimum);
}

template <class T>
bool top_few(int64_t* out, const void* in, int64_t length, int64_t k) {
  // Columns are read one by one, so the row must stay in the cache.
  if (2 * k > kTopColumns || length < kTopColumns || length > 16384) return false;
  const T* row = static_cast<const T*>(in);
  T maxima[kTopColumns];
  Vector<T> nans{};
  for (int first = 0; first < kTopColumns; first += kWidth<T>) {
    Vector<T> most = splat(kLeast<T>);
    const auto include = [&](Vector<T> x) {
      most = most > x ? most : x;
      nans = x == x ? nans : 1;
    };
    int64_t at = first;
    for (; at + kWidth<T> <= length; at += kTopColumns) include(load(row + at));
    include(load_until(row, at, length, kLeast<T>));
    store(maxima + first, most);
  }
  if (fold<T>(nans, [](auto a, auto b) { return a + b; }) != 0) return false;

  const T threshold = threshold_of(maxima, k);
  int columns[kTopColumns], chosen = 0;
  for (int column = 0; column < kTopColumns; ++column) {
    columns[chosen] = column;
    chosen += maxima[column] >= threshold;
  }
  int64_t places[kMostCandidates];
  int count = 0;
  for (int c = 0; c < chosen; ++c) {
    for (int64_t at = columns[c]; at < length; at += kTopColumns) {
      places[count] = at;
      count += row[at] >= threshold;
      if (count == kMostCandidates) return false;
    }
  }
  int64_t ranked[kMostCandidates];
  T values[kMostCandidates];
  for (int i = 0; i < count; ++i) values[i] = row[places[i]];
  for (int i = 0; i < count; ++i) {
    int64_t rank = 0;
    for (int j = 0; j < count; ++j)
      rank += (values[j] > values[i]) | ((values[j] == values[i]) & (places[j] < places[i]));
    ranked[rank] = places[i];
  }
  __builtin_memcpy(out, ranked, k * sizeof *out);
  return true;
}

/// Counts the keys that come before each, for several vectors of keys at once.
inline bool order_few(int64_t* order, int64_t* keys, int64_t count) {
  using Keys = Vector<int64_t>;
  constexpr int kVectors = 4, kLanes = kWidth<int64_t>, kGroup = kVectors * kLanes;
  if (count > kMostKeysToOrder * kGroup / kSpareKeys) return false;
  for (int v = 0; v < kVectors; ++v) store(keys + count + v * kLanes, Keys{});
  Keys lanes;
  for (int lane = 0; lane < kLanes; ++lane) lanes[lane] = lane;
  for (int64_t first = 0; first < count; first += kGroup) {
    const int64_t end = lesser(first + kGroup, count);
    Keys own[kVectors], ranks[kVectors] = {};
    for (int v = 0; v < kVectors; ++v) own[v] = load(keys + first + v * kLanes);
    const auto count_those = [&](int64_t from, int64_t to, auto precedes) {
      for (int64_t j = from; j < to; ++j) {
        for (int v = 0; v < kVectors; ++v) ranks[v] = precedes(splat(keys[j]), j, v) ? ranks[v] + 1 : ranks[v];
      }
    };
    count_those(0, first, [&](Keys other, int64_t, int v) { return other <= own[v]; });
    count_those(first, end, [&](Keys other, int64_t j, int v) {
      return (other < own[v]) | ((other == own[v]) & (splat(j - first - v * kLanes) < lanes));
    });
    count_those(end, count, [&](Keys other, int64_t, int v) { return other < own[v]; });
    int64_t places[kGroup];
    for (int v = 0; v < kVectors; ++v) store(places + v * kLanes, ranks[v]);
    for (int64_t i = first; i < end; ++i) order[places[i - first]] = i;
  }
  return true;
}

template <class T>
int64_t first_above(const void* in, int64_t bound_at, int64_t from, int64_t length) {
  constexpr int64_t kChunk = 128 / sizeof(T);
  const T *row = static_cast<const T*>(in), bound = row[bound_at];
  for (; from + kChunk <= length; from += kChunk) {
    Vector<int64_t> below = splat<int64_t>(-1);
    for (int64_t i = 0; i < kChunk; i += kWidth<T>) below &= (Vector<int64_t>)(load(row + from + i) <= bound);
    if (fold<int64_t>(below, [](auto a, auto b) { return a & b; }) != -1) break;
  }
  while (from < length && row[from] <= bound) ++from;
  return from;
}

inline SearchLoop find_first_above(DType dtype) {
  return with_type(dtype, []<class T>() -> SearchLoop { return first_above<T>; });
}

inline TopLoop find_top_few(DType dtype) {
  return with_type(dtype, []<class T>() -> TopLoop {
    if constexpr (Boolean<T>) {
      return nullptr;
    } else {
      return top_few<T>;
    }
  });
}

}  // namespace
}  // namespace loomsplit::kernels
