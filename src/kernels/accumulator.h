// A sum that ignores the order of its terms, after Demmel and Nguyen, "Parallel reproducible summation" (2015).
// This header follows the rule at the top of scalar.h.
#pragma once

#include "graph/sum_order.h"
#include "kernels/scalar.h"

namespace loomsplit::kernels {

/// Each term is written in signed digits, at places that are the same for all terms. A bin adds up one place's digits,
/// with no carry. Only the bins of the greatest term's leading places are kept, so one that is dropped never affected
/// another. All zeros is the empty sum.
struct Accumulator {
  static constexpr int kBins = kAccumulatorWords - 1;
  /// Leaves room in a bin for as many digits as an array can have elements.
  static constexpr int kDigitBits = 30;
  /// Place 0 counts the least subnormal `double`.
  static constexpr int kLeastExponent = -1074;
  /// These stand in `place` once such a term has been seen. A NaN sets both.
  static constexpr uint64_t kPlusInfinity = 128, kMinusInfinity = 256, kNan = kPlusInfinity | kMinusInfinity;

  uint64_t place;        ///< That of the first bin.
  uint64_t bins[kBins];  ///< In two's complement, the least significant first.
};

namespace {

inline void merge(Accumulator& into, const Accumulator& other) {
  if (const uint64_t not_finite = (into.place | other.place) & Accumulator::kNan) {
    into = {not_finite, {}};
  } else if (into.place == other.place) {
    for (int i = 0; i < Accumulator::kBins; ++i) into.bins[i] += other.bins[i];
  } else {
    const Accumulator low = into.place < other.place ? into : other;
    if (into.place < other.place) into = other;
    for (uint64_t i = 0, from = into.place - low.place; from < Accumulator::kBins; ++i, ++from) {
      into.bins[i] += low.bins[from];
    }
  }
}

inline double power_of_two(int64_t exponent) {
  return __builtin_bit_cast(double, static_cast<uint64_t>(exponent + 1023) << 52);
}

/// The nearest number to what the bins hold.
template <Float T>
T rounded(const Accumulator& sum) {
  constexpr int kBits = Accumulator::kDigitBits;
  constexpr __int128_t kBase = 1 << kBits, kLargestToExtend = __int128_t{1} << (125 - kBits);
  if (const uint64_t not_finite = sum.place & Accumulator::kNan) {
    if (not_finite == Accumulator::kNan) return static_cast<T>(__builtin_nan(""));
    return not_finite == Accumulator::kPlusInfinity ? kGreatest<T> : kLeast<T>;
  }
  const auto bin = [&](int i) { return static_cast<int64_t>(sum.bins[i]); };
  static_assert(Accumulator::kBins == 4);
  __int128_t total = (bin(3) * kBase + bin(2)) * kBase + bin(1) + (bin(0) >> kBits);
  const int64_t rest = bin(0) & (kBase - 1);
  int exponent = static_cast<int>(sum.place % Accumulator::kPlusInfinity) * kBits + Accumulator::kLeastExponent;
  if (total > -kLargestToExtend && total < kLargestToExtend) {
    total = total * kBase + rest;
  } else {
    total |= rest != 0;  // This far down, it can only break a tie.
    exponent += kBits;
  }
  const auto sign = static_cast<int64_t>(total >> 127);  // A branch on it would be missed half the time.
  const __uint128_t size = (total ^ sign) - sign;
  const auto high = static_cast<uint64_t>(size >> 62);
  const int dropped = 63 - __builtin_clzll(2 * high + 1);
  const int64_t leading = static_cast<int64_t>(size >> dropped) | (size >> dropped << dropped != size);
  const double nearest = static_cast<T>((leading ^ sign) - sign);
  exponent += dropped;
  // Scaling rounds nothing: like its terms, a subnormal sum is a multiple of the least subnormal.
  return static_cast<T>(nearest * power_of_two(exponent / 2) * power_of_two(exponent - exponent / 2));
}

}  // namespace
}  // namespace loomsplit::kernels
