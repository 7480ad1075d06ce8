// SLEEF's `cinz` functions give the same bits on every processor. Three of them overflow early, which is mended here.
#pragma once

#include <sleef.h>

#include "kernels/simd/vector.h"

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
Vector<T> log(Vector<T> x) {
  LOOMSPLIT_SLEEF(log, x);
}
template <class T>
Vector<T> expm1(Vector<T> x) {
  LOOMSPLIT_SLEEF(expm1, x);
}
template <class T>
Vector<T> log2(Vector<T> x) {
  LOOMSPLIT_SLEEF(log2, x);
}
template <class T>
Vector<T> log10(Vector<T> x) {
  LOOMSPLIT_SLEEF(log10, x);
}
template <class T>
Vector<T> tanh(Vector<T> x) {
  LOOMSPLIT_SLEEF(tanh, x);
}
template <class T>
Vector<T> sin(Vector<T> x) {
  LOOMSPLIT_SLEEF(sin, x);
}
template <class T>
Vector<T> cos(Vector<T> x) {
  LOOMSPLIT_SLEEF(cos, x);
}
template <class T>
Vector<T> sleef_exp(Vector<T> x) {
  LOOMSPLIT_SLEEF(exp, x);
}
template <class T>
Vector<T> sleef_log1p(Vector<T> x) {
  LOOMSPLIT_SLEEF(log1p, x);
}
template <class T>
Vector<T> sleef_pow(Vector<T> x, Vector<T> y) {
  LOOMSPLIT_SLEEF(pow, x, y);
}

#undef LOOMSPLIT_SLEEF

template <class T>
bool any_infinite(Vector<T> x) {
  const Vector<T> magnitude = x < 0 ? -x : x;
  return fold<T>(magnitude == kGreatest<T> ? magnitude : 0, [](auto a, auto b) { return a + b; }) != 0;
}

template <class T>
Vector<T> exp(Vector<T> x) {
  if constexpr (sizeof(T) == 4) return sleef_exp<T>(x);
  const auto near_overflow = x > T(709.78);
  const Vector<T> y = sleef_exp<T>(near_overflow ? x - 1 : x);
  return near_overflow ? y * T(2.718281828459045) : y;
}

template <class T>
Vector<T> log1p(Vector<T> x) {
  const Vector<T> y = sleef_log1p<T>(x);
  if (!any_infinite<T>(y)) return y;
  return y == kGreatest<T> ? log<T>(x) : y;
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
