// A few rows times a transposed matrix, as in a step of a decoder. Each square of the matrix is turned in registers
// and used at once, so that memory is read all the time. See journal/decoders.md.
#pragma once

#include "kernels/product_blocks.h"
#include "kernels/simd/multiply_add.h"
#include "kernels/simd/panels.h"

namespace loomsplit::kernels {
namespace {

/// Their sums and a square fit in the registers.
inline constexpr int kMostRowsBySquares = kWidth<float> / 2;

template <class Stored>
[[gnu::noinline]] void turn_part(float* square, const Rows<Stored>& part) {
  Fetcher nothing;
  turn_rows(square, kWidth<float>, part, nothing, 0);
}

/// One vector of each of the result's rows. If there are fewer than `kRows`, the last is repeated.
/// It fetches the `next` rows of `b` side by side, since memory gives more to many streams than to one.
template <int kRows, bool kIsScaled, class Stored>
[[gnu::flatten]] void multiply_squares(float* out, const float* a, const Rows<Stored> b, const Product& product,
                                       const Stored* next, const float* factors) {
  constexpr int kSide = kWidth<float>, kTerms = kTermsOfAWord<Stored>;
  const float* rows[kRows];
  for (int r = 0; r < kRows; ++r) rows[r] = a + lesser(int64_t{r}, product.m - 1) * product.a_stride;
  const Vector<float> scales = kIsScaled ? load_until(factors, 0, b.count, 0.0F) : Vector<float>{};
  Vector<float> sums[kRows] = {};
  const auto add = [&](int64_t at, Vector<float> column) {
    if constexpr (kIsScaled) column *= scales;
#pragma GCC unroll 8
    for (int r = 0; r < kRows; ++r) sums[r] = multiply_add<float>(splat(rows[r][at]), column, sums[r]);
  };
  int64_t j = 0;
  for (; b.count == kSide && j + kTerms * kSide <= b.length; j += kTerms * kSide) {
    turn_square<float>([&](int i) { return load_words(b.first + i * b.stride + j); },
                       [&](int i, Vector<float> words) {
                         __builtin_prefetch(next + i * b.stride + j, 0, 2);
#pragma GCC unroll 4
                         for (int t = 0; t < kTerms; ++t) add(j + kTerms * i + t, term_of<Stored>(words, t));
                       });
  }
  for (; j < b.length; j += kSide) {
    alignas(kVectorBytes) float square[kSide * kSide];
    const Rows<Stored> part{b.first + j, b.count, lesser(int64_t{kSide}, b.length - j), b.stride};
    turn_part(square, part);
    for (int64_t i = 0; i < part.length; ++i) add(j + i, load(square + i * kSide));
  }
#pragma GCC unroll 8
  for (int r = 0; r < kRows; ++r) {
    if (r < product.m) store_until(out + r * product.out_stride, 0, b.count, sums[r] + 0.0F);
  }
}

template <class Stored, int kRows = kMostRowsBySquares>
void multiply_few_rows(float* out, const float* a, const Stored* b, const Product& product) {
  if constexpr (kRows > 1) {
    if (2 * product.m <= kRows) return multiply_few_rows<Stored, kRows / 2>(out, a, b, product);
  }
  constexpr int64_t kSide = kWidth<float>;
  for (int64_t first = 0; first < product.n; first += kSide) {
    const Rows<Stored> rows{b + first * product.b_step, lesser(kSide, product.n - first), product.k, product.b_step};
    // After a long product's leaf comes the next, and after a whole matrix mostly the next of a batch.
    const bool ends_a_leaf = first + kSide >= product.n && product.k < product.b_step;
    const Stored* next = ends_a_leaf ? b + product.k : rows.first + kSide * rows.stride;
    if (const float* scales = scales_of<float, Stored>(product)) {
      multiply_squares<kRows, kMayBeScaled<float, Stored>>(out + first, a, rows, product, next, scales + first);
    } else {
      multiply_squares<kRows, false>(out + first, a, rows, product, next, nullptr);
    }
  }
}

}  // namespace
}  // namespace loomsplit::kernels
