// Matrix products. Vectors run along a row of the result, so each element adds its products in the order of k.
// A fused product that underflows can make a sum -0. Stores add +0, so that skipping rows of zeros changes no sign.
#pragma once

#include "kernels/product_blocks.h"
#include "kernels/simd/byte_products.h"
#include "kernels/simd/dots.h"
#include "kernels/simd/few_rows.h"
#include "kernels/simd/multiply_add.h"
#include "kernels/simd/panels.h"

namespace loomsplit::kernels {
namespace {

inline constexpr int kTileVectors = kVectorBytes == 64 ? 4 : 2;
/// A tile's sums leave just enough registers for a row of `b` and an element of `a`.
inline constexpr int kTileSums = 6 * kTileVectors;
/// The fewest steps of k between a tile's fetches.
inline constexpr int64_t kFetchSteps = 8;

/// Some rows of `b`, no wider than a tile and filled up to whole vectors, and where they meet `a` and the result.
template <class T>
struct Panel {
  const T* b;
  int64_t b_stride, a_stride, a_step, out_stride;
  int64_t depth, columns;
  bool is_first;
  Fetcher ahead;
  int64_t fetches = 1, pause = kFetchSteps;  ///< It fetches so many bursts, and then takes so many steps of k.

  void spread_fetches(int64_t steps) {
    if (ahead.bursts * kFetchSteps > steps) {
      fetches = (ahead.bursts * kFetchSteps - 1) / steps + 1;
    } else {
      pause = steps / ahead.bursts;
    }
  }
};

template <class T, int kRows, int kVectors>
[[gnu::always_inline]] inline void multiply_tile(T* out, const T* a, Panel<T>& panel) {
  constexpr int kLast = (kVectors - 1) * kWidth<T>;
  const int64_t rest = panel.columns - kLast, out_stride = panel.out_stride;
  if (rest <= 0) __builtin_unreachable();
  Vector<T> sums[kRows][kVectors];
#pragma GCC unroll 8
  for (int r = 0; r < kRows; ++r) {
    const T* row = out + r * out_stride;
#pragma GCC unroll 4
    for (int v = 0; v < kVectors; ++v)
      sums[r][v] = panel.is_first     ? Vector<T>{}
                   : v < kVectors - 1 ? load(row + v * kWidth<T>)
                                      : load_until(row + kLast, 0, rest, T{0});
  }
  const T* b = panel.b;
  const int64_t a_stride = panel.a_stride, a_step = panel.a_step, b_stride = panel.b_stride;
  for (int64_t left = panel.depth; left > 0;) {
    int64_t steps = panel.ahead.bursts > 0 ? lesser(left, panel.pause) : left;
    panel.ahead.fetch(panel.fetches);
    left -= steps;
    do {
      Vector<T> row[kVectors];
#pragma GCC unroll 4
      for (int v = 0; v < kVectors; ++v) row[v] = load(b + v * kWidth<T>);
#pragma GCC unroll 8
      for (int r = 0; r < kRows; ++r) {
        const Vector<T> x = splat(a[r * a_stride]);
#pragma GCC unroll 4
        for (int v = 0; v < kVectors; ++v) sums[r][v] = multiply_add<T>(x, row[v], sums[r][v]);
      }
      a += a_step, b += b_stride;
    } while (--steps > 0);
  }
#pragma GCC unroll 8
  for (int r = 0; r < kRows; ++r) {
    T* row = out + r * out_stride;
#pragma GCC unroll 4
    for (int v = 0; v < kVectors - 1; ++v) store(row + v * kWidth<T>, sums[r][v] + T{0});
    store_until(row + kLast, 0, rest, sums[r][kVectors - 1] + T{0});
  }
}

/// Uses the tallest tiles that fit.
template <class T, int kVectors, int kRows = (8 * kVectors <= kTileSums ? 8 : 6)>
[[gnu::noinline]] void multiply_rows(T* out, const T* a, int64_t rows, Panel<T>& panel) {
  for (; rows >= kRows; rows -= kRows, out += kRows * panel.out_stride, a += kRows * panel.a_stride) {
    for (int r = kRows; r < 2 * kRows && rows >= 2 * kRows && panel.out_stride > panel.columns; ++r) {
      for (int at = 0; at <= kVectors * kVectorBytes; at += kLineBytes)
        __builtin_prefetch(out + r * panel.out_stride + at / sizeof(T), 0, 2);
    }
    multiply_tile<T, kRows, kVectors>(out, a, panel);
  }
  if constexpr (kRows > 1) {
    if (rows > 0) multiply_rows<T, kVectors, (kRows > 4 ? 4 : kRows / 2)>(out, a, rows, panel);
  }
}

template <class T, int kVectors = kTileVectors>
void multiply_panel(T* out, const T* a, int64_t rows, Panel<T>& panel) {
  if constexpr (kVectors > 1) {
    if (panel.columns <= (kVectors - 1) * kWidth<T>) return multiply_panel<T, kVectors - 1>(out, a, rows, panel);
  }
  multiply_rows<T, kVectors>(out, a, rows, panel);
}

/// For rows so short that part of a vector would take longer to load and store than their elements. `k` is at most 4.
template <class T, int kColumns>
void multiply_tiny(T* out, const T* a, const T* b, const Product& product) {
  const auto [m, k, n, a_stride, a_step, b_stride, b_step, out_stride] = product;
  for (int64_t i = 0; i < m; ++i, a += a_stride, out += out_stride) {
    T sums[kColumns] = {};
    for (int64_t at = 0; at < 4; ++at) {
      for (int j = 0; j < kColumns && at < k; ++j)
        sums[j] = multiply_add_one(a[at * a_step], b[at * b_stride + j], sums[j]);
    }
    for (int j = 0; j < kColumns; ++j) out[j] = sums[j] + T{0};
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
        for (int r = 0; r < kRows; ++r) sum = multiply_add<T>(x[r], read(b + (k + r) * stride, j), sum);
        return sum + T{0};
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

/// The panels of `b`, in the order in which they lie in memory.
template <class T, class Stored>
struct PanelWalk {
  static constexpr int64_t kColumns = kTileVectors * kWidth<T>;

  bool is_turned() const { return product.b_step != 1; }
  bool has_ended() const { return row >= product.k || column >= product.n; }
  int64_t depth() const { return lesser(step, product.k - row); }
  int64_t columns() const { return lesser(kColumns, product.n - column); }

  Rows<Stored> stored() const {
    const Stored* corner = b + row * product.b_stride + column * product.b_step;
    if (is_turned()) return {corner, columns(), depth(), product.b_step};
    return {corner, depth(), columns(), product.b_stride};
  }

  void advance() {
    if (is_turned()) {
      row += step;
      if (row >= product.k) row = 0, column += kColumns;
    } else {
      column += kColumns;
      if (column >= product.n) column = 0, row += step;
    }
  }

  const Stored* b;
  const Product& product;
  int64_t step, row = 0, column = 0;
};

/// Each block of `a`'s rows meets all the panels of `b` in turn.
template <class T, class Stored>
class BlockProduct {
 public:
  BlockProduct(const T* a, const Stored* b, const Product& product, T* workspace)
      : a_(a), b_(b), product_(product), workspace_(workspace) {}

  void write(T* out) const {
    for (int64_t top = 0; top < product_.m; top += block_rows_) write_block(out + top * product_.out_stride, top);
  }

 private:
  using Walk = PanelWalk<T, Stored>;
  static constexpr int64_t kColumns = Walk::kColumns;
  /// Such a panel stays in the first-level cache.
  static constexpr int64_t kDepth = kMatmulWorkspaceBytes / (kTileVectors * kVectorBytes);

  static constexpr int64_t kLeadingBursts = 16;

  /// Shallow panels read `b` in few streams. Deep ones cost more to copy, but pass over the result less often.
  int64_t choose_depth() const {
    if (streams_ && !is_small_) return 16;
    if (!reuses_both(product_, sizeof(T))) return kDepth;
    return product_.m > 128 ? kDeepPanel / (sizeof(T) == 8 ? 2 : 1) : lesser(kDepth, kDeepPanel);
  }

  Rows<T> part_of_a(int64_t top, int64_t first) const {
    const T* corner = a_ + top * product_.a_stride + first * product_.a_step;
    const int64_t rows = lesser(block_rows_, product_.m - top), depth = lesser(depth_, product_.k - first);
    if (product_.a_step != 1) return {corner, depth, rows, product_.a_step};
    return {corner, rows, depth, product_.a_stride};
  }

  /// A narrow `b` is read from end to end, which the processor foresees. Then it is `a` that takes the time.
  /// After the last panel comes what lies further along k, which is the next leaf of a long product.
  Fetcher ahead_of(int64_t top, const Walk& at, Walk& later) const {
    const bool is_last = top + block_rows_ >= product_.m;
    if (fetches_b_) {
      if (later.has_ended()) later.row = later.column = 0, later.b += is_last ? product_.k * product_.b_stride : 0;
      return later.stored().fetcher();
    }
    if (at.column > 0 || product_.m * product_.k < kDepth * kFewRows) return {};
    if (at.row + depth_ < product_.k) return part_of_a(top, at.row + depth_).fetcher();
    Rows<T> next = part_of_a(is_last ? 0 : top + block_rows_, 0);
    next.first += is_last ? product_.k * product_.a_step : 0;
    return is_last && product_.a_stride == product_.k ? Fetcher{} : next.fetcher();
  }

  template <class From>
  static void copy(T* to, int64_t to_stride, const Rows<From>& from, bool turns, Fetcher& ahead, int64_t fetches) {
    if constexpr (Float<T>) {
      if (turns) return turn_rows(to, to_stride, from, ahead, fetches);
    }
    copy_rows(to, to_stride, from, ahead, fetches);
  }

  const T* place_a(int64_t top, const Walk& at, Panel<T>& panel) const {
    const Rows<T> part = part_of_a(top, at.row);
    if (!copies_a_) return part.first;
    T* to = workspace_ + copied_depth(product_) * kColumns;
    panel.a_stride = copied_row_bytes(product_, sizeof(T)) / sizeof(T), panel.a_step = 1;
    if (at.column > 0) return to;
    Fetcher own = part.fetcher();
    own.fetch(kLeadingBursts);
    copy(to, panel.a_stride, part, product_.a_step != 1, own, own.bursts);
    return to;
  }

  /// With few rows a panel is read too seldom to pay for a copy. If it needs one, that takes most of the time.
  void place_b(const Walk& at, Panel<T>& panel) const {
    if constexpr (std::is_same_v<T, Stored>) {
      panel.b = at.stored().first, panel.b_stride = product_.b_stride;
      if (streams_ && panel.columns % kWidth<T> == 0) return;
    }
    copy(workspace_, kColumns, at.stored(), at.is_turned(), panel.ahead,
         product_.m <= kFewRows ? panel.ahead.bursts * 5 / 8 : 0);
    panel.b = workspace_, panel.b_stride = kColumns;
    const T* scales = scales_of<T, Stored>(product_);
    for (int64_t j = 0; scales != nullptr && j < panel.columns; j += kWidth<T>) {
      const Vector<T> factors = load_until(scales + at.column, j, panel.columns, T{0});
      for (int64_t row = 0; row < panel.depth; ++row) {
        T* const part = workspace_ + row * kColumns + j;
        store(part, load(part) * factors);
      }
    }
  }

  void write_block(T* out, int64_t top) const {
    const int64_t rows = lesser(block_rows_, product_.m - top);
    Walk at{b_, product_, depth_}, later = at;
    // Shallow panels take so little time that memory must be asked for several in advance.
    for (int lead = !fetches_b_ ? 0 : streams_ ? 4 : 1; lead > 0; --lead) later.advance();
    for (; !at.has_ended(); at.advance(), later.advance()) {
      Panel<T> panel{.a_stride = product_.a_stride,
                     .a_step = product_.a_step,
                     .out_stride = product_.out_stride,
                     .depth = at.depth(),
                     .columns = at.columns(),
                     .is_first = at.row == 0,
                     .ahead = ahead_of(top, at, later)};
      const T* a = place_a(top, at, panel);
      place_b(at, panel);
      if (panel.ahead.bursts > 0) panel.spread_fetches((rows + 7) / 8 * panel.depth);
      multiply_panel<T>(out + at.column, a, rows, panel);
    }
  }

  const T* a_;
  const Stored* b_;
  const Product& product_;
  T* workspace_;
  const bool streams_ = product_.m <= kFewRows && product_.b_step == 1;
  const bool is_small_ = product_.k <= kDepth && product_.k * product_.b_stride <= kDepth * kColumns / 2;
  const bool fetches_b_ = product_.b_step != 1 || (!is_small_ && product_.b_stride > kColumns);
  const bool copies_a_ = reuses_both(product_, sizeof(T)) && product_.b_step == 1 &&
                         (product_.a_step != 1 || (product_.n > 8 * kColumns && product_.a_stride > kDeepPanel));
  const int64_t block_rows_ = rows_of_a_block(product_.m), depth_ = choose_depth();
};

template <class T, class Stored = T>
void matmul(void* result, const void* left, const void* right, const Product& product, void* workspace) {
  T* out = static_cast<T*>(result);
  const auto* a = static_cast<const T*>(left);
  const auto* b = static_cast<const Stored*>(right);
  if constexpr (std::is_same_v<T, Stored>) {
    const bool is_tiny = product.m <= 4 && product.k <= 4 && product.b_step == 1;
    if (is_tiny && product.n == 2) return multiply_tiny<T, 2>(out, a, b, product);
    if (is_tiny && product.n == 3) return multiply_tiny<T, 3>(out, a, b, product);
    if (is_tiny && product.n == 4) return multiply_tiny<T, 4>(out, a, b, product);
  }
  if constexpr (std::is_same_v<T, float>) {
    if (product.m > 0 && product.m <= kMostRowsBySquares && product.a_step == 1 && product.b_step != 1)
      return multiply_few_rows(out, a, b, product);
  }
  if (product.m == 1 && product.n >= 16 * kTileVectors * kWidth<T> && product.b_step == 1 &&
      scales_of<T, Stored>(product) == nullptr)
    return combine_long_rows(out, a, b, product);
  BlockProduct<T, Stored>(a, b, product, static_cast<T*>(workspace)).write(out);
}

inline MatmulLoop find_matmul(DType dtype, DType stored, bool has_runs) {
  // See `LeanProduct::are_bytes`.
  if (dtype == DType::int8) return find_byte_product();
  if (dtype == DType::int32 && stored == DType::int8) return matmul<uint32_t, int8_t>;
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
