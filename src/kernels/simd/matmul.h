// Matrix products. Vectors run along a row of the result, so each element adds its products in the order of k.
#pragma once

#include "kernels/simd/dots.h"

namespace loomsplit::kernels {
namespace {

inline constexpr int kTileVectors = kVectorBytes == 64 ? 4 : 2;
/// A tile's sums take half of the registers.
inline constexpr int kTileSums = 4 * kTileVectors;
inline constexpr int64_t kPanelDepth = kMatmulWorkspaceBytes / (kTileVectors * kVectorBytes);
/// Whether part of a vector loads as quickly as a whole one.
inline constexpr bool kHasMasks = kVectorBytes == 64;

/// Some rows of `b`, no wider than a tile, and where they meet `a` and the result.
template <class T>
struct Panel {
  const T* b;
  int64_t b_stride, a_stride, a_step, out_stride;
  int64_t depth, columns;
  bool is_first;
  /// A later panel, which is fetched into the cache while this one is used. It may lie past the end of `b`.
  const char* ahead;
  int64_t ahead_stride;  ///< In bytes.
};

template <int kVectors>
[[gnu::always_inline]] inline void prefetch_row(const void* row) {
  constexpr int kLineBytes = 64, kIntoSecondLevel = 2;
  for (int at = 0; at < kVectors * kVectorBytes; at += kLineBytes)
    __builtin_prefetch(static_cast<const char*>(row) + at, 0, kIntoSecondLevel);
}

/// Only the last vector of a row may be partly filled. Unless `ahead` is null, the tile fetches one row from there
/// at each `k` that has no bit of `skips`. Spread out like this, the fetches don't hold up the arithmetic.
template <class T, int kRows, int kVectors>
[[gnu::always_inline]] inline void multiply_tile(T* out, const T* a, const Panel<T>& panel, const char* ahead,
                                                 int64_t skips) {
  constexpr int kLast = (kVectors - 1) * kWidth<T>;
  const int64_t rest = panel.columns - kLast;
  if (rest <= 0) __builtin_unreachable();
  Vector<T> sums[kRows][kVectors] = {};
  for (int r = 0; r < kRows && !panel.is_first; ++r) {
    const T* row = out + r * panel.out_stride;
    for (int v = 0; v < kVectors - 1; ++v) sums[r][v] = load(row + v * kWidth<T>);
    sums[r][kVectors - 1] = load_until(row + kLast, 0, rest, T{0});
  }
  const T* b = panel.b;
  // The next tile's elements of `a`, a line at each `k`.
  const bool is_transposed = panel.a_step != 1;
  const T* later = a + (is_transposed ? kPanelDepth * panel.a_step : kRows * panel.a_stride);
  const int64_t later_stride = is_transposed ? 0 : panel.a_stride;
  for (int64_t k = 0; k < panel.depth; ++k, b += panel.b_stride, a += panel.a_step, later += panel.a_step) {
    if constexpr (kRows == 8) __builtin_prefetch(later + k % kRows * later_stride, 0, 2);
    if (ahead != nullptr && (k & skips) == 0) prefetch_row<kVectors>(ahead + k * panel.ahead_stride);
    Vector<T> row[kVectors];
    for (int v = 0; v < kVectors - 1; ++v) row[v] = load(b + v * kWidth<T>);
    row[kVectors - 1] = kHasMasks ? load_until(b + kLast, 0, rest, T{0}) : load(b + kLast);
    for (int r = 0; r < kRows; ++r) {
      const Vector<T> x = splat(a[r * panel.a_stride]);
      for (int v = 0; v < kVectors; ++v) sums[r][v] = kAdd<T>(sums[r][v], times<T>(x, row[v]));
    }
  }
  for (int r = 0; r < kRows; ++r) {
    T* row = out + r * panel.out_stride;
    for (int v = 0; v < kVectors - 1; ++v) store(row + v * kWidth<T>, sums[r][v]);
    store_until(row + kLast, 0, rest, sums[r][kVectors - 1]);
  }
}

/// Uses the tallest tiles that fit. The first few share the fetching of the later panel.
template <class T, int kVectors, int kRows = (8 * kVectors <= kTileSums ? 8 : 4)>
void multiply_rows(T* out, const T* a, int64_t rows, Panel<T>& panel) {
  const int tiles = rows / kRows;
  if (tiles > 0) {
    const Panel<T> own = panel;  // No store can change a copy.
    const int fetchers = 1 << (31 - __builtin_clz(tiles));
    const bool fetches_results = tiles > 4 && own.out_stride > own.columns;
    for (int tile = 0; tile < tiles; ++tile, out += kRows * own.out_stride, a += kRows * own.a_stride) {
      for (int r = 0; r < kRows && fetches_results; ++r) prefetch_row<kVectors>(out + (2 * kRows + r) * own.out_stride);
      if (own.ahead != nullptr && tile < fetchers) {
        multiply_tile<T, kRows, kVectors>(out, a, own, own.ahead + tile * own.ahead_stride, fetchers - 1);
      } else {
        multiply_tile<T, kRows, kVectors>(out, a, own, nullptr, 0);
      }
    }
    panel.ahead = nullptr;
  }
  if constexpr (kRows > 1) {
    if (rows % kRows != 0) multiply_rows<T, kVectors, kRows / 2>(out, a, rows % kRows, panel);
  }
}

template <class T, int kVectors = kTileVectors>
void multiply_panel(T* out, const T* a, int64_t rows, Panel<T>& panel) {
  if constexpr (kVectors > 1) {
    if (panel.columns <= (kVectors - 1) * kWidth<T>) return multiply_panel<T, kVectors - 1>(out, a, rows, panel);
  }
  multiply_rows<T, kVectors>(out, a, rows, panel);
}

/// Copies a panel to where it is dense, aligned and filled up with zeros.
template <class T>
void pack(Panel<T>& panel, const auto* b, T* packed) {
  constexpr int64_t kColumns = kTileVectors * kWidth<T>;
  for (int64_t k = 0; k < panel.depth; ++k) {
    for (int64_t j = 0; j < panel.columns; j += kWidth<T>) {
      store(packed + k * kColumns + j, load_as<T>(b + k * panel.b_stride, j, panel.columns));
    }
  }
  panel.b = packed;
  panel.b_stride = kColumns;
}

/// For rows so short that part of a vector would take longer to load and store than their elements. `k` is at most 4.
template <class T, int kColumns>
void multiply_tiny(T* out, const T* a, const T* b, const Product& product) {
  const auto [m, k, n, a_stride, a_step, b_stride] = product;
  for (int64_t i = 0; i < m; ++i, a += a_stride, out += kColumns) {
    T sums[kColumns] = {};
    for (int64_t at = 0; at < 4; ++at) {
      for (int j = 0; j < kColumns && at < k; ++j)
        sums[j] = scalar::add(sums[j], scalar::mul(a[at * a_step], b[at * b_stride + j]));
    }
    for (int j = 0; j < kColumns; ++j) out[j] = sums[j];
  }
}

/// A few long rows times a row of factors. It starts from the last columns, which a product with the transposed matrix
/// has just left in the cache.
template <class T>
[[gnu::flatten]] void combine_long_rows(T* out, const T* factors, const auto* b, const Product& product) {
  constexpr int64_t kColumns = 32768 / sizeof(T), kStreams = 4;
  for (int64_t first = (product.n - 1) / kColumns * kColumns; first >= 0; first -= kColumns) {
    const int64_t end = lesser(first + kColumns, product.n), stride = product.b_stride;
    const auto add_rows = [&]<int kRows>(int64_t k) {
      Vector<T> x[kRows];
      for (int r = 0; r < kRows; ++r) x[r] = splat(factors[(k + r) * product.a_step]);
      const auto sum_at = [&](int64_t j, auto read) {
        Vector<T> sum = k == 0 ? Vector<T>{} : read(out, j);
#pragma GCC unroll 4
        for (int r = 0; r < kRows; ++r) sum = kAdd<T>(sum, times<T>(x[r], read(b + (k + r) * stride, j)));
        return sum;
      };
      int64_t j = first;
      for (; j + kWidth<T> <= end; j += kWidth<T>) {
        for (int r = 0; r < kRows && sizeof *b < sizeof(T); ++r)
          __builtin_prefetch(b + (k + kRows + r) * stride + j, 0, 2);
        store(out + j, sum_at(j, [](const auto* row, int64_t at) { return load_as<T>(row + at); }));
      }
      store_until(out, j, end, sum_at(j, [end](const auto* row, int64_t at) { return load_as<T>(row, at, end); }));
    };
    int64_t k = 0;
    for (; k + kStreams <= product.k; k += kStreams) add_rows.template operator()<kStreams>(k);
    for (; k < product.k; ++k) add_rows.template operator()<1>(k);
  }
}

template <class T, class Stored = T>
void matmul(void* result, const void* left, const void* right, const Product& product, void* workspace) {
  constexpr int64_t kColumns = kTileVectors * kWidth<T>;
  // This many rows of `a`, as deep as a panel, stay in the second-level cache while all the columns pass.
  constexpr int64_t kBlockRows = 384;
  const auto [m, k, n, a_stride, a_step, b_stride] = product;
  T* out = static_cast<T*>(result);
  const auto* a = static_cast<const T*>(left);
  const auto* b = static_cast<const Stored*>(right);
  constexpr bool kWidens = !std::is_same_v<T, Stored>;
  if constexpr (!kWidens) {
    if (m <= 4 && k <= 4 && n == 2) return multiply_tiny<T, 2>(out, a, b, product);
    if (m <= 4 && k <= 4 && n == 3) return multiply_tiny<T, 3>(out, a, b, product);
    if (m <= 4 && k <= 4 && n == 4) return multiply_tiny<T, 4>(out, a, b, product);
  }
  if (m == 1 && n >= 16 * kColumns) return combine_long_rows(out, a, b, product);
  // With few rows a panel is read too seldom to pay for packing. Shallow ones read `b` in few streams, and take so
  // little time that memory must be asked for several in advance.
  const bool streams = m <= 16;
  const bool is_small = k <= kPanelDepth && k * b_stride <= kPanelDepth * kColumns / 2;
  const int64_t step = streams && !is_small ? 16 : kPanelDepth;
  // A narrow `b` is read from end to end, which the processor foresees.
  const bool fetches = !is_small && b_stride > kColumns;
  for (int64_t i = 0; i < m; i += kBlockRows) {
    int64_t later_row = 0, later_column = 0;
    const auto advance = [&] {
      later_column += kColumns;
      if (later_column >= product.n) later_row += step, later_column = 0;
    };
    for (int lead = !fetches ? 0 : streams ? 4 : 1; lead > 0; --lead) advance();
    for (int64_t first = 0; first < k; first += step) {
      for (int64_t j = 0; j < n; j += kColumns, advance()) {
        const Stored* corner = b + first * b_stride + j;
        Panel<T> panel{reinterpret_cast<const T*>(corner),
                       b_stride,
                       a_stride,
                       a_step,
                       n,
                       lesser(step, k - first),
                       lesser(kColumns, n - j),
                       first == 0,
                       fetches ? reinterpret_cast<const char*>(b + later_row * b_stride + later_column) : nullptr,
                       b_stride * int64_t{sizeof(Stored)}};
        if (kWidens || !streams || (!kHasMasks && panel.columns % kWidth<T> != 0))
          pack(panel, corner, static_cast<T*>(workspace));
        multiply_panel<T>(out + i * n + j, a + i * a_stride + first * a_step, lesser(kBlockRows, m - i), panel);
      }
    }
  }
}

inline MatmulLoop find_matmul(DType dtype, DType stored, bool has_runs) {
  return with_type(dtype, [&]<class T>() {
    const auto loop = [&]<class Stored>(Stored) -> MatmulLoop {
      return has_runs ? dots<Wrapping<T>, Stored> : matmul<Wrapping<T>, Stored>;
    };
    if constexpr (Float<T>) {
      if (stored == DType::float16) return loop(Float16{});
      if (stored == DType::bfloat16) return loop(BFloat16{});
      if (stored == DType::int8) return loop(int8_t{});
    }
    return loop(Wrapping<T>{});
  });
}

}  // namespace
}  // namespace loomsplit::kernels
