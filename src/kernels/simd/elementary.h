// The commonest transcendental functions, from additions, multiplications and divisions in a fixed order, so that
// the bits depend neither on the processor nor on the other lanes.
#pragma once

#include "kernels/simd/vector.h"

namespace loomsplit::kernels {
namespace {
namespace vector {

/// The polynomials stand for what is left of each series after its first terms. A constant in several parts has
/// few enough bits in all but the last for their products with a whole number to be exact.
template <class T>
struct Format;

template <>
struct Format<double> {
  using Word = uint64_t;
  static constexpr int kFraction = 52, kBias = 1023;
  static constexpr double kLeastNormal = 0x1p-1022, kExpRange[] = {-746, 710};
  static constexpr double kLargestAngle = 0x1p20, kLeastRestATurn = 0x1p-60;
  static constexpr double kLn2[] = {0x1.62e42fefa4p-1, -0x1.8432a1b0e2634p-43};
  static constexpr double kHalfPi[] = {0x1.921fb544p+0, 0x1.0b4611a6p-34, 0x1.3198a2e037073p-69};
  static constexpr double kExp[] = {0.5,
                                    0.1666666666666667,
                                    0.04166666666666667,
                                    0.008333333333326136,
                                    0.001388888888888375,
                                    0.00019841269874815834,
                                    2.480158732554432e-05,
                                    2.7557255406285044e-06,
                                    2.7557273647451087e-07,
                                    2.5105214474751413e-08,
                                    2.0914685161418067e-09};
  static constexpr double kLog[] = {0.666666666666667,   0.3999999999989945,  0.28571428626001427, 0.22222211130560726,
                                    0.18182889433757515, 0.15331711346672997, 0.14616576421644387};
  static constexpr double kFineLog[] = {0.6,
                                        0.4285714285714405,
                                        0.3333333333248386,
                                        0.272727275030814,
                                        0.23076892444611202,
                                        0.20002206995436506,
                                        0.1755935572322456,
                                        0.1758475524119861};
  static constexpr double kTanh[] = {-0.3333333333333333,    0.13333333333333042,    -0.05396825396789699,
                                     0.021869488519008305,   -0.008863235103240878,  0.0035921217511549627,
                                     -0.0014557754120478074, 0.000589660657775715,   -0.00023759064960559304,
                                     9.257116129564701e-05,  -3.120110142589373e-05, 6.485163482843551e-06};
  static constexpr double kSin[] = {-0.16666666666666666,   0.008333333333333331,    -0.0001984126984126502,
                                    2.7557319219304477e-06, -2.5052106220409384e-08, 1.605852971266686e-10,
                                    -7.586584848459799e-13};
  static constexpr double kCos[] = {0.041666666666666664,   -0.0013888888888887382, 2.4801587298744625e-05,
                                    -2.755731726081361e-07, 2.087614399539826e-09,  -1.1382468815765352e-11};
};

template <>
struct Format<float> {
  using Word = uint32_t;
  static constexpr int kFraction = 23, kBias = 127;
  static constexpr float kLeastNormal = 0x1p-126, kExpRange[] = {-104, 89};
  static constexpr float kLargestAngle = 0x1p12, kLeastRestATurn = 0x1p-20;
  static constexpr float kLn2[] = {0x1.62e4p-1, 0x1.7f7d1cp-20};
  static constexpr float kHalfPi[] = {0x1.922p+0, -0x1.2aep-18, -0x1.de973ep-31};
  static constexpr float kExp[] = {0.5F, 0.16666667F, 0.041666467F, 0.0083333105F, 0.0013933647F, 0.00019890988F};
  static constexpr float kLog[] = {0.6666667F, 0.40000123F, 0.28550816F, 0.23330574F};
  static constexpr float kTanh[] = {-0.33333334F, 0.13333304F,   -0.053959258F,
                                    0.021768918F, -0.008343945F, 0.0022927448F};
  static constexpr float kSin[] = {-0.16666667F, 0.008333332F, -0.00019840083F, 2.7249355e-06F};
  static constexpr float kCos[] = {0.041666664F, -0.0013888301F, 2.4547471e-05F};
};

template <class T>
using Word = typename Format<T>::Word;
template <class T>
using Bits = Vector<Word<T>>;

template <class T>
constexpr Word<T> kSignBit = Word<T>{1} << (8 * sizeof(T) - 1);
/// Adding this rounds to a whole number, and leaves that in the lowest bits.
template <class T>
constexpr T kRounder = T(Word<T>{3} << (Format<T>::kFraction - 1));

template <class T>
Vector<T> magnitude(Vector<T> x) {
  return (Vector<T>)((Bits<T>)x & ~kSignBit<T>);
}

template <class T>
Vector<T> power_of_two(Bits<T> biased_exponent) {
  return (Vector<T>)(biased_exponent << Format<T>::kFraction);
}

/// Estrin's scheme, whose chains of dependent operations are short.
template <class T, int kCount>
[[gnu::always_inline]] inline Vector<T> polynomial(Vector<T> x, const T (&coefficients)[kCount]) {
  Vector<T> terms[kCount];
#pragma GCC unroll 16
  for (int i = 0; i < kCount; ++i) terms[i] = splat(coefficients[i]);
#pragma GCC unroll 4
  for (int step = 1; step < kCount; step *= 2, x *= x) {
#pragma GCC unroll 8
    for (int i = 0; i + step < kCount; i += 2 * step) terms[i] += x * terms[i + step];
  }
  return terms[0];
}

/// e^(x + extra) = 2^k (1 + head + tail), for a tiny `extra`.
template <class T>
struct Exponential {
  [[gnu::always_inline]] Exponential(Vector<T> x, T least, T greatest, int offset, Vector<T> extra = Vector<T>{}) {
    using F = Format<T>;
    x = x < least ? least : x;
    x = x > greatest ? greatest : x;
    const T rounder = kRounder<T> + offset;
    const Vector<T> rounded = x * T(1.4426950408889634) + rounder, k = rounded - rounder;
    const Vector<T> rest = k * F::kLn2[1] - extra;
    head = x - k * F::kLn2[0];
    const Vector<T> r = head - rest;
    tail = r * r * polynomial(r, F::kExp) - rest;
    exponent = (Bits<T>)rounded;
  }

  Vector<T> fraction() const { return 1 + (head + tail); }

  Vector<T> head, tail;
  Bits<T> exponent;  ///< k + offset, in the lowest bits.
};

template <class T>
[[gnu::always_inline]] inline Vector<T> exp(Vector<T> x) {
  using F = Format<T>;
  const Exponential<T> e(x, F::kExpRange[0], F::kExpRange[1], 2 * F::kBias);
  // In two steps, since 2^k itself may be out of range.
  const Bits<T> half = e.exponent >> 1;
  return e.fraction() * power_of_two<T>(half) * power_of_two<T>(e.exponent - half);
}

template <class T>
[[gnu::always_inline]] inline Vector<T> expm1(Vector<T> x) {
  using F = Format<T>;
  // A quarter of the result can't overflow early.
  const Exponential<T> e(x, -40, F::kExpRange[1], F::kBias - 2);
  const Vector<T> scale = power_of_two<T>(e.exponent);
  const Vector<T> y = 4 * ((scale - T(0.25) + scale * e.head) + scale * e.tail);
  return magnitude<T>(x) < T(0x1p-60) ? x : y;
}

template <class T>
[[gnu::always_inline]] inline Vector<T> tanh(Vector<T> x) {
  const Vector<T> a = magnitude<T>(x), square = a * a;
  const Exponential<T> e(a + a, 0, 40, Format<T>::kBias);
  const Vector<T> small = a + a * square * polynomial(square, Format<T>::kTanh);
  const Vector<T> large = 1 - 2 / (e.fraction() * power_of_two<T>(e.exponent) + 1);
  return (Vector<T>)((Bits<T>)(a < T(0.625) ? small : large) | ((Bits<T>)x & kSignBit<T>));
}

/// A positive x as 2^k (1 + f), with 1 + f between the roots of 1/2 and 2. With s = f / (2 + f), its logarithm is
/// k log(2) + 2 atanh(s).
template <class T>
struct SplitNumber {
  [[gnu::always_inline]] explicit SplitNumber(Vector<T> x) {
    using F = Format<T>;
    const auto subnormal = x < F::kLeastNormal;
    const Bits<T> bits = (Bits<T>)(subnormal ? x * T(0x1p60) : x), one = (Bits<T>)splat(T{1});
    const Bits<T> exponent = (bits + (one - (Bits<T>)splat(T(0.7071067811865476)))) >> F::kFraction;
    const Vector<T> rounder = splat(kRounder<T>);
    k = (Vector<T>)((Bits<T>)rounder + exponent) - (subnormal ? rounder + 60 : rounder) - F::kBias;
    f = (Vector<T>)(bits + one - (exponent << F::kFraction)) - 1;
  }

  Vector<T> k, f;
};

/// log(x) + correction.
template <class T>
[[gnu::always_inline]] inline Vector<T> corrected_log(Vector<T> x, Vector<T> correction) {
  using F = Format<T>;
  const auto [k, f] = SplitNumber<T>(x);
  const Vector<T> s = f / (2 + f), square = s * s, half_square = T(0.5) * f * f;
  const Vector<T> tail = s * (half_square + square * polynomial(square, F::kLog)) + (k * F::kLn2[1] + correction);
  const Vector<T> y = k * F::kLn2[0] + (f - (half_square - tail));
  const Vector<T> of_positive = x < kGreatest<T> ? y : x, of_others = x == 0 ? splat(kLeast<T>) : T(__builtin_nan(""));
  return x > 0 ? of_positive : of_others;
}

template <class T>
[[gnu::always_inline]] inline Vector<T> log(Vector<T> x) {
  return corrected_log<T>(x, Vector<T>{});
}

template <class T>
[[gnu::always_inline]] inline Vector<T> log1p(Vector<T> x) {
  const Vector<T> sum = 1 + x;
  return sum == 1 ? x : corrected_log<T>(sum, (x - (sum - 1)) / sum);
}

/// The first `kBits` bits of each number, so that products of a few are exact.
template <int kBits>
Vector<double> leading(Vector<double> x) {
  return (Vector<double>)((Bits<double>)x & ~uint64_t{0} << (53 - kBits));
}

struct TwoParts {
  Vector<double> high, low;  ///< The first has 26 bits.
};

/// To about 64 bits, since a power magnifies the error up to 700 times.
[[gnu::always_inline]] inline TwoParts fine_log(Vector<double> x) {
  using F = Format<double>;
  using V = Vector<double>;
  constexpr double kTwoThirds[] = {0x1.555555p-1, 0x1.5555555555555p-27};
  const auto [k, f] = SplitNumber<double>(x);
  const V inverse = 1 / (2 + f), s = f * inverse, square = s * s;
  const V divisor = leading<26>(2 + f), s_high = leading<17>(s), square_high = s_high * s_high;
  const V s_low = inverse * ((f - s_high * divisor) - s_high * (f - (divisor - 2)));
  // 3 atanh(s) = 3 s + s^3 + ..., where the terms of `s_high` are exact.
  const V first = 3 * s_high, second = square_high * s_high;
  const V rest =
      s_low * (3 + (square + s * s_high + square_high)) + square * square * s * polynomial(square, F::kFineLog);
  const V series = leading<26>(first + second + rest), series_low = ((first - series) + second) + rest;
  const V whole = k * F::kLn2[0], part = series * kTwoThirds[0];
  const V small = series * kTwoThirds[1] + series_low * (2.0 / 3) + k * F::kLn2[1];
  const V high = leading<26>(whole + part + small);
  return {high, ((whole - high) + part) + small};
}

/// NaN unless the operands are finite, `x` isn't 0, and the result is far from the ends of the range.
[[gnu::always_inline]] inline Vector<double> quick_pow(Vector<double> x, Vector<double> y) {
  using V = Vector<double>;
  const V base = magnitude<double>(x), y_high = leading<26>(y), nan = splat(__builtin_nan(""));
  const auto [high, low] = fine_log(base);
  const V product = y_high * high;
  const Exponential<double> e(product, -700, 700, Format<double>::kBias, (y - y_high) * high + y * low);
  // Rounded only once, so that powers of small whole numbers are exact.
  const V sum = 1 + e.head, z = (sum + ((1 - sum + e.head) + e.tail)) * power_of_two<double>(e.exponent);
  const V rounded = y + kRounder<double>, whole = magnitude<double>(y) < 0x1p50 ? rounded - kRounder<double> : nan;
  const V of_negative = whole == y ? (V)((Bits<double>)z | (Bits<double>)rounded << 63) : nan;
  const V of_finite = x > 0 ? z : x < 0 ? of_negative : nan;
  const V general = magnitude<double>(product) + (base - base) < 700 ? of_finite : nan;
  return y == 2 ? x * x : y == 1 ? x : general;
}

/// sin(x + kQuarters pi / 2). Lanes that are large or very near a multiple of pi / 2 need more digits of pi than
/// this has, and become NaN.
template <class T, int kQuarters>
[[gnu::always_inline]] inline Vector<T> shifted_sin(Vector<T> x) {
  using F = Format<T>;
  const Vector<T> rounded = x * T(0.6366197723675814) + kRounder<T>, k = rounded - kRounder<T>;
  const Vector<T> first = x - k * F::kHalfPi[0], step = k * F::kHalfPi[1], second = first - step;
  const Vector<T> rest = (first - second - step) - k * F::kHalfPi[2];
  const Vector<T> r = second + rest, lost = (second - r) + rest, square = r * r;
  const Vector<T> sine = r + (r * square * polynomial(square, F::kSin) + lost);
  const Vector<T> cosine = 1 - (T(0.5) * square - (square * square * polynomial(square, F::kCos) - r * lost));
  const Bits<T> quarters = (Bits<T>)rounded + kQuarters;
  const Bits<T> sign = quarters << (8 * sizeof(T) - 2) & kSignBit<T>, odd = -(quarters & 1);
  Vector<T> y = (Vector<T>)((((Bits<T>)cosine & odd) | ((Bits<T>)sine & ~odd)) ^ sign);
  if (kQuarters == 0) y = x == 0 ? x : y;
  const Vector<T> margin = magnitude<T>(x) > F::kLargestAngle ? 0 : magnitude<T>(r);
  return margin < magnitude<T>(k) * F::kLeastRestATurn ? T(__builtin_nan("")) : y;
}

}  // namespace vector
}  // namespace
}  // namespace loomsplit::kernels
