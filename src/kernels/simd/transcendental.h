// SLEEF's `cinz` functions give the same bits on every processor. Its `pow` and `lgamma` overflow early, which is
// mended here.
#pragma once

#include <sleef.h>

#include "kernels/simd/elementary.h"

namespace loomsplit::kernels {
namespace {
namespace vector {

#if defined(__AVX512BW__)
#define LOOMSPLIT_SLEEF(name, ulps, ...)                            \
  if constexpr (sizeof(T) == 8)                                     \
    return Sleef_cinz_##name##d8_##ulps##avx512fnofma(__VA_ARGS__); \
  else                                                              \
    return Sleef_cinz_##name##f16_##ulps##avx512fnofma(__VA_ARGS__)
#elif defined(__AVX2__)
#define LOOMSPLIT_SLEEF(name, ulps, ...)                   \
  if constexpr (sizeof(T) == 8)                            \
    return Sleef_cinz_##name##d4_##ulps##avx(__VA_ARGS__); \
  else                                                     \
    return Sleef_cinz_##name##f8_##ulps##avx(__VA_ARGS__)
#elif defined(__SSE2__)
#define LOOMSPLIT_SLEEF(name, ulps, ...)                    \
  if constexpr (sizeof(T) == 8)                             \
    return Sleef_cinz_##name##d2_##ulps##sse2(__VA_ARGS__); \
  else                                                      \
    return Sleef_cinz_##name##f4_##ulps##sse2(__VA_ARGS__)
#else
#define LOOMSPLIT_SLEEF(name, ulps, ...)                            \
  if constexpr (sizeof(T) == 8)                                     \
    return Sleef_cinz_##name##d2_##ulps##advsimdnofma(__VA_ARGS__); \
  else                                                              \
    return Sleef_cinz_##name##f4_##ulps##advsimdnofma(__VA_ARGS__)
#endif

#define LOOMSPLIT_UNARY(ours, name, ulps) \
  template <class T>                      \
  Vector<T> ours(Vector<T> x) {           \
    LOOMSPLIT_SLEEF(name, ulps, x);       \
  }

LOOMSPLIT_UNARY(log2, log2, u10)
LOOMSPLIT_UNARY(log10, log10, u10)
LOOMSPLIT_UNARY(sleef_sin, sin, u10)
LOOMSPLIT_UNARY(sleef_cos, cos, u10)
LOOMSPLIT_UNARY(tan, tan, u10)
LOOMSPLIT_UNARY(asin, asin, u10)
LOOMSPLIT_UNARY(acos, acos, u10)
LOOMSPLIT_UNARY(atan, atan, u10)
LOOMSPLIT_UNARY(cbrt, cbrt, u10)
LOOMSPLIT_UNARY(erf, erf, u10)
LOOMSPLIT_UNARY(erfc, erfc, u15)
LOOMSPLIT_UNARY(sleef_lgamma, lgamma, u10)

template <class T>
Vector<T> atan2(Vector<T> y, Vector<T> x) {
  LOOMSPLIT_SLEEF(atan2, u10, y, x);
}
template <class T>
Vector<T> sleef_pow(Vector<T> x, Vector<T> y) {
  LOOMSPLIT_SLEEF(pow, u10, x, y);
}

#undef LOOMSPLIT_UNARY
#undef LOOMSPLIT_SLEEF

template <class T>
bool any_infinite(Vector<T> x) {
  return fold<T>(magnitude<T>(x) == kGreatest<T> ? splat(T{1}) : 0, [](auto a, auto b) { return a + b; }) != 0;
}

template <class T>
Vector<T> pow(Vector<T> x, Vector<T> y) {
  Vector<T> z = sleef_pow<T>(x, y);
  if (any_infinite<T>(z)) {
    const Vector<T> root = sleef_pow<T>(x < 0 ? -x : x, y / 2);
    // The root is 1 if halving took the least exponent to 0.
    const Vector<T> square = root > 1 ? root * root : kGreatest<T>;
    z = z == kGreatest<T> ? square : z == kLeast<T> ? -square : z;
  }
  return y == 2 ? x * x : y == 1 ? x : z;
}

template <class T>
Vector<T> lgamma(Vector<T> x) {
  const Vector<T> y = sleef_lgamma<T>(x);
  if (!any_infinite<T>(y)) return y;
  // So far out, the rest of Stirling's series is below the last digit.
  return ((y == kGreatest<T>)&(x > 1)) ? x * (log<T>(x) - 1) : y;
}

}  // namespace vector
}  // namespace
}  // namespace loomsplit::kernels
