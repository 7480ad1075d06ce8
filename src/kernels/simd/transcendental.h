// SLEEF's `cinz` functions give the same bits on every processor. Its `pow` overflows early, which is mended here.
#pragma once

#include <sleef.h>

#include "kernels/simd/elementary.h"

namespace loomsplit::kernels {
namespace {
namespace vector {

#if defined(__AVX512BW__)
#define LOOMSPLIT_SLEEF(name, ...)                             \
  if constexpr (sizeof(T) == 8)                                \
    return Sleef_cinz_##name##d8_u10avx512fnofma(__VA_ARGS__); \
  else                                                         \
    return Sleef_cinz_##name##f16_u10avx512fnofma(__VA_ARGS__)
#elif defined(__AVX2__)
#define LOOMSPLIT_SLEEF(name, ...)                    \
  if constexpr (sizeof(T) == 8)                       \
    return Sleef_cinz_##name##d4_u10avx(__VA_ARGS__); \
  else                                                \
    return Sleef_cinz_##name##f8_u10avx(__VA_ARGS__)
#elif defined(__SSE2__)
#define LOOMSPLIT_SLEEF(name, ...)                     \
  if constexpr (sizeof(T) == 8)                        \
    return Sleef_cinz_##name##d2_u10sse2(__VA_ARGS__); \
  else                                                 \
    return Sleef_cinz_##name##f4_u10sse2(__VA_ARGS__)
#else
#define LOOMSPLIT_SLEEF(name, ...)                             \
  if constexpr (sizeof(T) == 8)                                \
    return Sleef_cinz_##name##d2_u10advsimdnofma(__VA_ARGS__); \
  else                                                         \
    return Sleef_cinz_##name##f4_u10advsimdnofma(__VA_ARGS__)
#endif

template <class T>
Vector<T> log2(Vector<T> x) {
  LOOMSPLIT_SLEEF(log2, x);
}
template <class T>
Vector<T> log10(Vector<T> x) {
  LOOMSPLIT_SLEEF(log10, x);
}
template <class T>
Vector<T> sleef_sin(Vector<T> x) {
  LOOMSPLIT_SLEEF(sin, x);
}
template <class T>
Vector<T> sleef_cos(Vector<T> x) {
  LOOMSPLIT_SLEEF(cos, x);
}
template <class T>
Vector<T> sleef_pow(Vector<T> x, Vector<T> y) {
  LOOMSPLIT_SLEEF(pow, x, y);
}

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

}  // namespace vector
}  // namespace
}  // namespace loomsplit::kernels
