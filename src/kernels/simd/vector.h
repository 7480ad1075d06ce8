// Vectors as wide as the instruction set being compiled for. This folder follows the rule at the top of scalar.h.
#pragma once

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include "kernels/loops.h"
#include "kernels/scalar.h"

// A result overlaps an operand wholly or not at all, so no iteration depends on another.
#ifdef __clang__
#define LOOMSPLIT_INDEPENDENT _Pragma("clang loop vectorize(assume_safety)")
#else
#define LOOMSPLIT_INDEPENDENT _Pragma("GCC ivdep")
#endif

namespace loomsplit::kernels {
namespace {

#if defined(__AVX512BW__)
inline constexpr int kVectorBytes = 64;
#elif defined(__AVX2__)
inline constexpr int kVectorBytes = 32;
#else
inline constexpr int kVectorBytes = 16;
#endif

template <class T, int kBytes>
struct VectorOf {
  using Type [[gnu::vector_size(kBytes)]] = T;
};

template <class T, int kBytes = kVectorBytes>
using Vector = typename VectorOf<T, kBytes>::Type;

template <class T>
constexpr int kWidth = kVectorBytes / sizeof(T);

/// Booleans and integers as the unsigned type in which their arithmetic wraps.
template <class T>
using Wrapping = decltype(scalar::wrapping(T{}));

template <class T>
Vector<T> splat(T x) {
  return x - Vector<T>{};
}

template <class T>
Vector<T> load(const T* from) {
  Vector<T> v;
  __builtin_memcpy(&v, from, sizeof v);
  return v;
}

template <class T>
void store(T* to, Vector<T> v) {
  __builtin_memcpy(to, &v, sizeof v);
}

#ifdef __AVX512BW__
template <class T>
__mmask64 first_bytes(int64_t count) {
  return count <= 0 ? 0 : ~uint64_t{0} >> (64 - lesser(count, kWidth<T>) * sizeof(T));
}
#endif

/// Elements `at` to `end`, as far as they fit, and then `fill`. Reads nothing from `end` on.
template <class T>
Vector<T> load_until(const T* from, int64_t at, int64_t end, T fill) {
  Vector<T> v = splat(fill);
  if (at >= end) return v;
#ifdef __AVX512BW__
  return (Vector<T>)_mm512_mask_loadu_epi8((__m512i)v, first_bytes<T>(end - at), from + at);
#else
  if (end - at >= kWidth<T>) return load(from + at);
  for (int i = 0; i < kWidth<T> - 1; ++i) v[i] = at + i < end ? from[at + i] : fill;
  return v;
#endif
}

template <class T>
void store_until(T* to, int64_t at, int64_t end, Vector<T> v) {
  if (at >= end) return;
#ifdef __AVX512BW__
  _mm512_mask_storeu_epi8(to + at, first_bytes<T>(end - at), (__m512i)v);
#else
  if (end - at >= kWidth<T>) return store(to + at, v);
  for (int i = 0; i < kWidth<T> && at + i < end; ++i) to[at + i] = v[i];
#endif
}

template <int kCount>
void widen_halves(float* to, const Float16* from) {
#ifdef __F16C__  // GCC 12 would convert them one at a time.
  if constexpr (kCount == 4) return _mm_storeu_ps(to, _mm_cvtph_ps(_mm_loadu_si64(from)));
  if constexpr (kCount == 8) return _mm256_storeu_ps(to, _mm256_cvtph_ps(_mm_loadu_si128((const __m128i*)from)));
#endif
#ifdef __AVX512BW__
  if constexpr (kCount == 16) return _mm512_storeu_ps(to, _mm512_maskz_cvtph_ps(-1, _mm256_loadu_epi16(from)));
#endif
  for (int i = 0; i < kCount; ++i) to[i] = from[i];
}

/// `load`, from elements that may be of a narrower dtype.
template <class T, class Stored>
[[gnu::always_inline]] inline Vector<T> load_as(const Stored* from) {
  if constexpr (std::is_same_v<T, Stored>) {
    return load(from);
  } else {
    using Floats = Vector<float, 4 * kWidth<T>>;
    using Words = Vector<int32_t, sizeof(Floats)>;
    // GCC makes one instruction of such a loop, and several of a conversion of vectors.
    Words words{};
    for (int i = 0; i < kWidth<T>; ++i) {
      if constexpr (std::is_same_v<Stored, BFloat16>) words[i] = from[i].bits;
      if constexpr (std::is_integral_v<Stored>) words[i] = from[i];
    }
    if constexpr (std::is_integral_v<T>) return (Vector<T>)words;
    Floats floats = std::is_integral_v<Stored> ? __builtin_convertvector(words, Floats) : (Floats)(words << 16);
    if constexpr (std::is_same_v<Stored, Float16>) widen_halves<kWidth<T>>((float*)&floats, from);
    return __builtin_convertvector(floats, Vector<T>);
  }
}

template <class T, class Stored>
[[gnu::noinline]] Vector<T> load_few_as(const Stored* from, int64_t count) {
  Stored some[kWidth<T>] = {};
  for (int64_t i = 0; i < count; ++i) some[i] = from[i];
  return load_as<T>(some);
}

/// Likewise `load_until`, with zeros after the end.
template <class T, class Stored>
[[gnu::always_inline]] inline Vector<T> load_as(const Stored* from, int64_t at, int64_t end) {
  if constexpr (std::is_same_v<T, Stored>) {
    return load_until(from, at, end, T{0});
  } else {
    return end - at >= kWidth<T> ? load_as<T>(from + at) : load_few_as<T>(from + at, end - at);
  }
}

/// Operand `kIndex` of a loop: an array, or one value that is read before anything is written.
template <class T, unsigned kRepeated, int kIndex>
struct Operand {
  static constexpr bool kOneValue = (kRepeated >> kIndex) & 1;

  explicit Operand(const void* from) : data(static_cast<const T*>(from)), value(kOneValue ? *data : T{}) {}
  T operator[](int64_t i) const { return kOneValue ? value : data[i]; }
  Vector<T> vector(int64_t at) const { return kOneValue ? splat(value) : load(data + at); }
  Vector<T> vector(int64_t at, int64_t end) const { return kOneValue ? splat(value) : load_until(data, at, end, T{1}); }

  const T* data;
  T value;
};

/// Combines the upper half of a vector with the lower half until one element is left.
template <class T, int kBytes = kVectorBytes>
T fold(Vector<T, kBytes> v, auto combine) {
  if constexpr (kBytes == 2 * sizeof(T)) {
    return combine(v[0], v[1]);
  } else {
    Vector<T, kBytes / 2> halves[2];
    __builtin_memcpy(halves, &v, kBytes);
    return fold<T, kBytes / 2>(combine(halves[0], halves[1]), combine);
  }
}

}  // namespace
}  // namespace loomsplit::kernels
