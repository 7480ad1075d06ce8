// What each operation does to one element. The linkage is internal, and nothing here calls into the standard
// library's inline code, so that copies compiled for different instruction sets are never merged by the linker.
#pragma once

#include <cstdint>
#include <limits>
#include <type_traits>

#include "graph/elements.h"
#include "graph/op.h"

namespace loomsplit::kernels {
namespace {

template <class T>
concept Float = std::is_floating_point_v<T>;
template <class T>
concept Integer = std::is_integral_v<T> && std::is_signed_v<T>;
template <class T>
concept Boolean = std::is_same_v<T, Bool>;

template <class T>
constexpr T kGreatest = Float<T>     ? std::numeric_limits<T>::infinity()
                        : Boolean<T> ? 1
                                     : std::numeric_limits<T>::max();
template <class T>
constexpr T kLeast = Float<T> ? -std::numeric_limits<T>::infinity() : std::numeric_limits<T>::min();

constexpr int64_t lesser(int64_t a, int64_t b) { return a < b ? a : b; }

namespace scalar {

/// Works on vectors too.
auto unordered(auto x) {
  return x != x;  // NOLINT(misc-redundant-expression): only NaN differs from itself.
}

template <class T>
Bool is_nan(T x) {
  if constexpr (Half<T>) {
    return (__builtin_bit_cast(uint16_t, x) & 0x7fff) > (std::is_same_v<T, Float16> ? 0x7c00 : 0x7f80);
  } else {
    return unordered(x);
  }
}

/// Integers are computed unsigned, where overflow wraps.
template <class T>
auto wrapping(T x) {
  if constexpr (Integer<T>) {
    return static_cast<std::make_unsigned_t<T>>(x);
  } else {
    return x;
  }
}

template <class T>
T add(T a, T b) {
  if constexpr (Boolean<T>) return a | b;
  return wrapping(a) + wrapping(b);
}

template <class T>
T mul(T a, T b) {
  if constexpr (Boolean<T>) return a & b;
  return wrapping(a) * wrapping(b);
}

template <class T>
T sub(T a, T b) {
  return wrapping(a) - wrapping(b);
}
template <class T>
T neg(T x) {
  return -wrapping(x);
}
template <class T>
T div(T a, T b) {
  return a / b;
}
template <class T>
T minimum(T a, T b) {
  return unordered(a) ? a : a < b ? a : b;
}
template <class T>
T maximum(T a, T b) {
  return unordered(a) ? a : a > b ? a : b;
}
/// As the reductions `min` and `max` have it, -0 is less than +0.
template <Float T>
T least(T a, T b) {
  return a == 0 && b == 0 ? -(-a - b) : minimum(a, b);
}
template <Float T>
T greatest(T a, T b) {
  return a == 0 && b == 0 ? a + b : maximum(a, b);
}
template <class T>
T sign(T x) {
  return x > 0 ? T{1} : x < 0 ? T(-1) : x == 0 ? T{0} : x;
}
template <class T>
T bit_and(T a, T b) {
  return a & b;
}
template <class T>
T bit_or(T a, T b) {
  return a | b;
}
template <class T>
T bit_xor(T a, T b) {
  return a ^ b;
}
template <class T>
T bit_not(T x) {
  return Boolean<T> ? x ^ 1 : ~x;
}
template <class T>
Bool less(T a, T b) {
  return a < b;
}
template <class T>
Bool less_equal(T a, T b) {
  return a <= b;
}
template <class T>
Bool greater(T a, T b) {
  return a > b;
}
template <class T>
Bool greater_equal(T a, T b) {
  return a >= b;
}
template <class T>
Bool equal(T a, T b) {
  return a == b;
}
template <class T>
Bool not_equal(T a, T b) {
  return a != b;
}
template <class T>
T where(Bool condition, T a, T b) {
  return condition ? a : b;
}

template <class T>
T abs(T x) {
  if constexpr (Float<T>) return static_cast<T>(__builtin_fabs(double{x}));
  return x >= T{1} ? x : neg(x);
}

template <class T>
Bool is_finite(T x) {
  return !Float<T> || abs(x) < kGreatest<T>;
}

// IEEE 754 fixes the results of sqrt, floor and fmod, so every libm agrees on them.
template <Float T>
T sqrt(T x) {
  return sizeof(T) == 4 ? __builtin_sqrtf(x) : __builtin_sqrt(x);
}

template <class T>
T floor(T x) {
  if constexpr (Float<T>) return sizeof(T) == 4 ? __builtin_floorf(x) : __builtin_floor(x);
  return x;
}

/// The remainder with the sign of `a`.
template <class T>
T truncated_mod(T a, T b) {
  if constexpr (Float<T>) {
    return sizeof(T) == 4 ? __builtin_fmodf(a, b) : __builtin_fmod(a, b);
  } else {
    return b == 0 || b == -1 ? 0 : a % b;
  }
}

template <class T>
T mod(T a, T b) {
  const T rest = truncated_mod(a, b);
  if (rest == 0) return b < 0 ? neg(T{0}) : T{0};
  return (rest < 0) != (b < 0) ? rest + b : rest;
}

template <Integer T>
T floor_div(T a, T b) {
  if (b == 0) return 0;
  if (b == -1) return neg(a);
  return a / b - (a % b != 0 && (a ^ b) < 0);
}

template <Float T>
T floor_div(T a, T b) {
  if (b == 0) return a / b;
  const T rest = truncated_mod(a, b);
  const T nearly_whole = (a - rest) / b - T(rest != 0 && (rest < 0) != (b < 0));
  if (nearly_whole == 0) return __builtin_copysign(0.0, a / b);
  const T whole = floor(nearly_whole);
  return nearly_whole - whole > T{0.5} ? whole + 1 : whole;
}

/// The exponent is not negative.
template <Integer T>
T pow(T base, T exponent) {
  T product = 1;
  for (; exponent > 0; exponent >>= 1, base = mul(base, base)) {
    if (exponent & 1) product = mul(product, base);
  }
  return product;
}

/// A negative count is a very large one, as in NumPy.
template <Integer T>
T shift_left(T x, T count) {
  return wrapping(count) < 8 * sizeof(T) ? wrapping(x) << count : 0;
}
template <Integer T>
T shift_right(T x, T count) {
  return x >> (wrapping(count) < 8 * sizeof(T) ? count : T{8 * sizeof(T) - 1});
}

/// From Salmon et al., "Parallel random numbers: as easy as 1, 2, 3" (2011).
[[gnu::always_inline]] inline int64_t threefry(int64_t key, int64_t counter) {
  constexpr int kRotations[8] = {13, 15, 26, 6, 17, 29, 16, 24};
  const uint32_t high = key >> 32, low = key, keys[3] = {high, low, high ^ low ^ 0x1BD11BDA};
  uint32_t a = static_cast<uint32_t>(counter >> 32) + high, b = static_cast<uint32_t>(counter) + low;
#pragma GCC unroll 20
  for (uint32_t round = 1; round <= 20; ++round) {
    const int rotation = kRotations[(round - 1) % 8];
    a += b;
    b = (b << rotation | b >> (32 - rotation)) ^ a;
    if (round % 4 != 0) continue;
    a += keys[round / 4 % 3];
    b += keys[(round / 4 + 1) % 3] + round / 4;
  }
  return static_cast<int64_t>(uint64_t{a} << 32 | b);
}

template <class To, class From>
To cast(From x) {
  if constexpr (Half<From>) {
    return cast<To>(static_cast<float>(x));
  } else if constexpr (Boolean<To>) {
    return x != 0;
  } else if constexpr (Half<To>) {
    // As in NumPy and ml_dtypes, only `float16` is rounded straight from a double.
    return std::is_same_v<To, Float16> && Float<From> ? static_cast<To>(x) : To(static_cast<float>(x));
  } else if constexpr (Float<To> || !Float<From>) {
    return static_cast<To>(x);
  } else if constexpr (Integer<To> && sizeof(To) >= 4) {
    constexpr From kLowest = static_cast<From>(kLeast<To>);
    return static_cast<To>(abs(x) < -kLowest ? x : kLowest);
  } else if constexpr (sizeof(To) == 8) {
    return x >= From{0x1p63} ? cast<int64_t>(x - From{0x1p63}) ^ INT64_MIN : cast<int64_t>(x);
  } else {
    return static_cast<To>(cast<std::conditional_t<sizeof(To) == 4, int64_t, int32_t>>(x));
  }
}

/// The positive quiet NaN in place of any other.
template <class T>
T canonical(T x) {
  if constexpr (Float<T> || Half<T>) return is_nan(x) ? T(__builtin_nanf("")) : x;
  return x;
}

template <class To, class From>
To bitcast(From x) {
  return __builtin_bit_cast(To, canonical(x));
}

}  // namespace scalar
}  // namespace
}  // namespace loomsplit::kernels
