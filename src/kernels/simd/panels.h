// Copies of a matrix's parts, laid out for a product's tiles, and the fetching of the parts that come next.
#pragma once

#include <utility>

#include "kernels/simd/vector.h"

namespace loomsplit::kernels {
namespace {

inline constexpr int64_t kLineBytes = 64;

/// Fetches some rows into the second-level cache, a burst or a few at a time, so that it doesn't hold up the
/// arithmetic.
struct Fetcher {
  static constexpr int64_t kBurstBytes = kVectorBytes == 64 ? 4 * kLineBytes : kLineBytes;

  [[gnu::always_inline]] void fetch(int64_t count) {
    count = lesser(count, bursts);
    for (bursts -= count; count > 0; --count) {
      for (int64_t line = 0; line < kBurstBytes; line += kLineBytes) __builtin_prefetch(row + at + line, 0, 2);
      at += kBurstBytes;
      if (at >= row_bytes) at = 0, row += stride;
    }
  }

  const char* row = nullptr;
  int64_t row_bytes = 0, stride = 0, bursts = 0, at = 0;
};

/// Rows of `length` elements. A copy fills them up with zeros to whole vectors.
template <class Stored>
struct Rows {
  Fetcher fetcher() const {
    constexpr int64_t kItem = sizeof(Stored);
    const int64_t runs = length == stride ? 1 : count, run_bytes = (length == stride ? count : 1) * length * kItem;
    return {reinterpret_cast<const char*>(first), run_bytes, stride * kItem,
            runs * ((run_bytes - 1) / Fetcher::kBurstBytes + 1)};
  }

  const Stored* first;
  int64_t count, length, stride;
};

template <class T, class Stored>
void copy_rows(T* to, int64_t to_stride, const Rows<Stored> from, Fetcher& later, int64_t fetches) {
  Fetcher ahead = later;
  const int64_t whole = from.length / kWidth<T> * kWidth<T>, each = fetches == 0 ? 0 : (fetches - 1) / from.count + 1;
  const Stored* row = from.first;
  for (int64_t i = 0; i < from.count; ++i, row += from.stride, to += to_stride) {
    ahead.fetch(each);
    for (int64_t j = 0; j < whole; j += kWidth<T>) {
      store(to + j, load_as<T>(row + j));
      asm("");  // Or else the compiler calls memcpy for these few vectors.
    }
    if (whole < from.length) store(to + whole, load_as<T>(row, whole, from.length));
  }
  later = ahead;
}

template <class T>
[[gnu::always_inline]] inline void transpose(Vector<T> (&square)[kWidth<T>]) {
  constexpr int kHalf = kWidth<T> / 2;
  const auto zip = []<int... kLane>(auto first, Vector<T> a, Vector<T> b, std::integer_sequence<int, kLane...>) {
    return __builtin_shufflevector(a, b, (first.value + kLane / 2 + kLane % 2 * kWidth<T>)...);
  };
  constexpr auto kLanes = std::make_integer_sequence<int, kWidth<T>>();
#pragma GCC unroll 4
  for (int step = 1; step < kWidth<T>; step *= 2) {
    Vector<T> next[kWidth<T>];
#pragma GCC unroll 8
    for (int i = 0; i < kHalf; ++i) {
      next[2 * i] = zip(std::integral_constant<int, 0>(), square[i], square[i + kHalf], kLanes);
      next[2 * i + 1] = zip(std::integral_constant<int, kHalf>(), square[i], square[i + kHalf], kLanes);
    }
#pragma GCC unroll 16
    for (int i = 0; i < kWidth<T>; ++i) square[i] = next[i];
  }
}

template <class T>
[[gnu::always_inline]] inline void turn_square(auto read, auto write) {
  Vector<T> square[kWidth<T>];
#pragma GCC unroll 16
  for (int r = 0; r < kWidth<T>; ++r) square[r] = read(r);
  transpose<T>(square);
#pragma GCC unroll 16
  for (int r = 0; r < kWidth<T>; ++r) write(r, square[r]);
}

/// Several squares for the price of one: neighbours in a row move together, as the parts of a float's word.
template <class Stored>
constexpr int kTermsOfAWord = std::is_same_v<Stored, BFloat16> || std::is_same_v<Stored, int8_t> ? 4 / sizeof(Stored)
                                                                                                 : 1;

template <class Stored>
[[gnu::always_inline]] inline Vector<float> load_words(const Stored* from) {
  if constexpr (kTermsOfAWord<Stored> == 1) return load_as<float>(from);
  return (Vector<float>)load(reinterpret_cast<const uint8_t*>(from));
}

template <class Stored>
[[gnu::always_inline]] inline Vector<float> term_of(Vector<float> words, int term) {
  const auto bits = (Vector<uint32_t>)words;
  if constexpr (kTermsOfAWord<Stored> == 1) return words;
  if constexpr (kTermsOfAWord<Stored> == 2) return (Vector<float>)(term == 0 ? bits << 16 : bits & 0xffff0000);
  return __builtin_convertvector((Vector<int32_t>)(bits << (24 - 8 * term)) >> 24, Vector<float>);
}

template <class Stored>
void turn_words(float* to, int64_t to_stride, const Stored* from, int64_t stride) {
  constexpr int kTerms = kTermsOfAWord<Stored>;
  turn_square<float>([&](int r) { return load_words(from + r * stride); },
                     [&](int r, Vector<float> words) {
#pragma GCC unroll 4
                       for (int t = 0; t < kTerms; ++t)
                         store(to + (kTerms * r + t) * to_stride, term_of<Stored>(words, t));
                     });
}

/// Each row becomes a column. It writes whole squares, so there must be room up to a multiple of a vector both ways.
template <class T, class Stored>
[[gnu::flatten]] void turn_rows(T* to, int64_t to_stride, const Rows<Stored> from, Fetcher& later, int64_t fetches) {
  constexpr int kSide = kWidth<T>;
  Fetcher ahead = later;
  const int64_t elements = from.count * from.length;
  for (int64_t i = 0, due = 0; i < from.count; i += kSide) {
    for (int64_t j = 0; j < from.length; j += kSide) {
      for (due += fetches * kSide * kSide; due > 0; due -= elements) ahead.fetch(1);
      const Stored* corner = from.first + i * from.stride + j;
      const int64_t rows = from.count - i, columns = from.length - j;
      if constexpr (std::is_same_v<T, float> && kTermsOfAWord < Stored >> 1) {
        constexpr int kRun = kTermsOfAWord<Stored> * kSide;
        if (rows >= kSide && j < from.length - from.length % kRun) {
          if (j % kRun == 0) turn_words(to + j * to_stride + i, to_stride, corner, from.stride);
          continue;
        }
      }
      const auto write = [&](int r, Vector<T> column) { store(to + (j + r) * to_stride + i, column); };
      if (rows >= kSide && columns >= kSide) {
        turn_square<T>([&](int r) { return load_as<T>(corner + r * from.stride); }, write);
      } else {
        turn_square<T>([&](int r) { return r < rows ? load_as<T>(corner + r * from.stride, 0, columns) : Vector<T>{}; },
                       write);
      }
    }
  }
  later = ahead;
}

}  // namespace
}  // namespace loomsplit::kernels
