// Rows of `int8` times transposed `int8`, summed in `int32`. Such sums are exact but for wrapping, so any order will
// do.
#pragma once

#include "kernels/loops.h"
#include "kernels/simd/vector.h"

namespace loomsplit::kernels {
namespace {

using ByteSums = Vector<uint32_t>;

/// Widens both factors, and multiplies them in pairs.
struct BytePairs {
  static constexpr int kBytes = kVectorBytes / 2;
  static constexpr uint32_t kBias = 0;

  static Vector<int16_t> row(const int8_t* from) {
    Vector<int16_t> wide;
    for (int i = 0; i < kBytes; ++i) wide[i] = from[i];  // NOLINT(bugprone-signed-char-misuse)
    return wide;
  }
  static Vector<int16_t> column(const int8_t* from) { return row(from); }
  static void add(ByteSums& sums, Vector<int16_t> row, Vector<int16_t> column) {
#if defined(__AVX512BW__)
    sums += (ByteSums)_mm512_madd_epi16((__m512i)row, (__m512i)column);
#elif defined(__AVX2__)
    sums += (ByteSums)_mm256_madd_epi16((__m256i)row, (__m256i)column);
#elif defined(__x86_64__)
    sums += (ByteSums)_mm_madd_epi16((__m128i)row, (__m128i)column);
#else
    for (int i = 0; i < kBytes; ++i) sums[i / 2] += row[i] * column[i];
#endif
  }
};

#ifdef __AVX512BW__
/// VNNI takes one factor as unsigned, so each element of a column counts as `kBias` more.
struct ByteQuads {
  static constexpr int kBytes = kVectorBytes;
  static constexpr uint32_t kBias = 128;

  static Vector<int8_t> row(const int8_t* from) { return load(from); }
  static Vector<int8_t> column(const int8_t* from) { return load(from) ^ INT8_MIN; }
  static void add(ByteSums& sums, Vector<int8_t> row, Vector<int8_t> column) {
    asm("vpdpbusd %2, %1, %0" : "+v"(sums) : "v"(column), "v"(row));  // This file isn't built for VNNI.
  }
};
#endif

/// Lane i is the total of vector i.
template <int kCount>
[[gnu::always_inline]] inline ByteSums totals_of(const ByteSums* vectors) {
  if constexpr (kCount == 1) {
    return vectors[0];
  } else {
    const ByteSums low = totals_of<kCount / 2>(vectors), high = totals_of<kCount / 2>(vectors + kCount / 2);
    return [&]<int... kLane>(std::integer_sequence<int, kLane...>) {
      return __builtin_shufflevector(low, high, (2 * kLane)...) +
             __builtin_shufflevector(low, high, (2 * kLane + 1)...);
    }
    (std::make_integer_sequence<int, kWidth<uint32_t>>());
  }
}

/// A tile has as many sums as a vector has lanes. Past an edge it repeats the last row or column.
template <class Way, int kRows>
class ByteProduct {
 public:
  [[gnu::flatten]] static void write(uint32_t* out, const int8_t* a, const int8_t* b, const Product& product) {
    // A block of `a` stays in the second-level cache, and meets a few rows of `b` that stay in the first.
    constexpr int64_t kBlockBytes = 384 << 10, kMostRows = 256;
    const int64_t height = lesser(kMostRows, (kBlockBytes / product.k / kRows + 1) * kRows);
    for (int64_t top = 0; top < product.m; top += height) {
      const int64_t rows = lesser(height, product.m - top);
      const int8_t* block = a + top * product.a_stride;
      uint32_t excess[kMostRows];
      for (int64_t i = 0; i < rows; ++i) excess[i] = Way::kBias * sum_of(block + i * product.a_stride, product.k);
      for (int64_t j = 0; j < product.n; j += kColumns) {
        for (int64_t i = 0; i < rows; i += kRows) {
          const int64_t high = lesser(int64_t{kRows}, rows - i), wide = lesser(int64_t{kColumns}, product.n - j);
          const int8_t *left = block + i * product.a_stride, *right = b + j * product.b_step;
          const ByteSums sums =
              i == 0 ? tile<true>(left, high, right, wide, product) : tile<false>(left, high, right, wide, product);
          for (int64_t r = 0; r < high; ++r) {
            uint32_t* to = out + (top + i + r) * product.out_stride + j;
            for (int64_t c = 0; c < wide; ++c) to[c] = sums[r * kColumns + c] - excess[i + r];
          }
        }
      }
    }
  }

 private:
  static constexpr int kColumns = kWidth<uint32_t> / kRows;

  static uint32_t sum_of(const int8_t* row, int64_t length) {
    uint32_t sum = 0;
    for (int64_t at = 0; at < length && Way::kBias > 0; ++at) sum += row[at];
    return sum;
  }

  template <bool kFetches>
  static ByteSums tile(const int8_t* a, int64_t high, const int8_t* b, int64_t wide, const Product& product) {
    const int8_t *rows[kRows], *columns[kColumns];
    for (int r = 0; r < kRows; ++r) rows[r] = a + lesser(int64_t{r}, high - 1) * product.a_stride;
    for (int c = 0; c < kColumns; ++c) columns[c] = b + lesser(int64_t{c}, wide - 1) * product.b_step;
    const int64_t k = product.k, ahead = (kColumns < 8 ? 8 : kColumns) * product.b_step;
    ByteSums sums[kRows * kColumns] = {};
    const auto add = [&](auto row_at, auto column_at) {
      decltype(Way::row(a)) factors[kRows];
#pragma GCC unroll 4
      for (int r = 0; r < kRows; ++r) factors[r] = Way::row(row_at(r));
#pragma GCC unroll 16
      for (int c = 0; c < kColumns; ++c) {
        const auto column = Way::column(column_at(c));
#pragma GCC unroll 4
        for (int r = 0; r < kRows; ++r) Way::add(sums[r * kColumns + c], factors[r], column);
      }
    };
    int64_t at = 0;
    for (; at + Way::kBytes <= k; at += Way::kBytes) {
      for (int c = 0; c < kColumns && kFetches; ++c) __builtin_prefetch(columns[c] + ahead + at, 0, 2);
      add([&](int r) { return rows[r] + at; }, [&](int c) { return columns[c] + at; });
    }
    if (at < k) {
      int8_t ends[kRows + kColumns][Way::kBytes] = {};
      for (int line = 0; line < kRows + kColumns; ++line)
        __builtin_memcpy(ends[line], (line < kRows ? rows[line] : columns[line - kRows]) + at, k - at);
      add([&](int r) { return ends[r]; }, [&](int c) { return ends[kRows + c]; });
    }
    return totals_of<kRows * kColumns>(sums);
  }
};

template <class Way>
void multiply_bytes(void* out, const void* a, const void* b, const Product& product, void* /*workspace*/) {
  constexpr int kRows = kVectorBytes == 64 ? 4 : 2;
  (product.m == 1 ? ByteProduct<Way, 1>::write : ByteProduct<Way, kRows>::write)(
      static_cast<uint32_t*>(out), static_cast<const int8_t*>(a), static_cast<const int8_t*>(b), product);
}

inline MatmulLoop find_byte_product() {
#ifdef __AVX512BW__
  if (__builtin_cpu_supports("avx512vnni")) return multiply_bytes<ByteQuads>;
#endif
  return multiply_bytes<BytePairs>;
}

}  // namespace
}  // namespace loomsplit::kernels
