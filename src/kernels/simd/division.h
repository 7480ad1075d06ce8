// Remainders and whole quotients by vector arithmetic. They are exact, so they have the bits of those in scalar.h.
#pragma once

#include "kernels/simd/elementary.h"

namespace loomsplit::kernels {
namespace {
namespace vector {

/// NaN unless the quotient is small enough for its products with each half of the divisor to be exact.
template <class T>
[[gnu::always_inline]] inline Vector<T> quick_mod(Vector<T> a, Vector<T> b) {
  constexpr int kLowBits = Format<T>::kFraction / 2 + 1;
  constexpr T kLargestQuotient = Word<T>{1} << (Format<T>::kFraction - kLowBits);
  const Vector<T> x = magnitude<T>(a), y = magnitude<T>(b), high = (Vector<T>)((Bits<T>)y >> kLowBits << kLowBits);
  const Vector<T> whole = (x / y + kRounder<T>)-kRounder<T>, nearest = (x - whole * high) - whole * (y - high);
  const Vector<T> size = nearest < 0 ? nearest + y : nearest, rest = a < 0 ? -size : size;
  const Vector<T> result = size == 0 ? (b < 0 ? -Vector<T>{} : 0) : (a < 0) != (b < 0) ? rest + b : rest;
  const auto is_exact = (whole <= kLargestQuotient) & (magnitude<T>(nearest) < y);
  return is_exact ? result : std::numeric_limits<T>::quiet_NaN();
}

template <class T>
Vector<T> mod(Vector<T> a, Vector<T> b) {
  for (int i = 0; i < kWidth<T>; ++i) a[i] = scalar::mod<T>(a[i], b[i]);
  return a;
}

}  // namespace vector

/// A double has bits enough to tell any two quotients of 32-bit integers apart.
template <bool kRemainder>
int32_t divide_as_doubles(int32_t a, int32_t b) {
  const auto quotient = scalar::cast<int32_t>(scalar::floor(static_cast<double>(a) / b));
  return b == 0 ? 0 : kRemainder ? scalar::sub(a, scalar::mul(quotient, b)) : quotient;
}

}  // namespace
}  // namespace loomsplit::kernels
