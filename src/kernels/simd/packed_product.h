// The product of a packed matrix and a vector: see packed_pattern.h. Each lane of a vector sums one row.
#pragma once

#include "kernels/packed_pattern.h"
#include "kernels/row_sum.h"
#include "kernels/simd/binning.h"
#include "kernels/simd/vector.h"

namespace loomsplit::kernels {
namespace {

template <class T>
using SliceOf = Vector<T, kSliceRows * sizeof(T)>;

/// Finds the elements of the vector. An interior slice needn't ask which part a column is in.
template <class T, bool kIsInterior>
struct Parts {
  uintptr_t base_of(int64_t column) const {
    return product.bases[kIsInterior ? 1 : (column >= product.own_begin) + (column >= product.own_end)];
  }
  static const T* at(uintptr_t base, int64_t column) {
    return reinterpret_cast<const T*>(base + column * sizeof(T));  // NOLINT(performance-no-int-to-ptr)
  }
  T from(int64_t origin, int64_t offset) const { return at(base_of(origin + offset), origin)[offset]; }

  const PackedProduct& product;
};

template <class Column>
Column column_at(const char* columns, int64_t index) {
  Column column;
  __builtin_memcpy(&column, columns + index * sizeof column, sizeof column);
  return column;
}

#ifdef __AVX512BW__

template <class T, class Stored>
SliceOf<T> widened(SliceOf<Stored> entries) {
  if constexpr (sizeof(Stored) < sizeof(T)) {
    return _mm512_maskz_cvtps_pd(-1, entries);
  } else {
    return entries;
  }
}

/// The lanes outside a mask add +0, which changes no sum.
template <class T>
struct RowSums {
  template <class Stored>
  static SliceOf<T> whole(const Stored* from) {
    SliceOf<Stored> lanes;
    __builtin_memcpy(&lanes, from, sizeof lanes);
    return widened<T, Stored>(lanes);
  }
  static SliceOf<T> some(unsigned mask, const double* from) { return _mm512_maskz_loadu_pd(mask, from); }
  static SliceOf<T> some(unsigned mask, const float* from) {
    return widened<T, float>(_mm256_maskz_loadu_ps(mask, from));
  }
  /// Fills the lanes of the mask from adjacent entries.
  static SliceOf<T> spread(unsigned mask, const double* entries) { return _mm512_maskz_expandloadu_pd(mask, entries); }
  static SliceOf<T> spread(unsigned mask, const float* entries) {
    return widened<T, float>(_mm256_maskz_expandloadu_ps(mask, entries));
  }

  void add_diagonal(unsigned mask, const auto* entries, const T* x) {
    sums += mask == kAllLanes ? whole(entries) * whole(x) : spread(mask, entries) * some(mask, x);
  }

  /// Each lane has a place among the entries, whether or not it takes part.
  void add_padded(unsigned mask, const auto* entries, const T* x) { sums += some(mask, entries) * some(mask, x); }

  template <class Column, bool kIsInterior>
  void add_columns(unsigned mask, const auto* entries, const char* columns, int32_t origin, Parts<T, kIsInterior> x) {
    // Eight loads are quicker than a gather instruction. The spare ones read the next step's columns.
    const auto at = [&](int lane) { return x.from(origin, column_at<Column>(columns, lane)); };
    const SliceOf<T> found{at(0), at(1), at(2), at(3), at(4), at(5), at(6), at(7)};
    if (mask == kAllLanes) {
      sums += whole(entries) * found;
    } else if constexpr (sizeof(T) == 8) {
      sums += spread(mask, entries) * _mm512_maskz_expand_pd(mask, found);
    } else {
      sums += spread(mask, entries) * _mm256_maskz_expand_ps(mask, found);
    }
  }

  SliceOf<T> sums{};
};

#else

template <class T>
struct RowSums {
  void add_diagonal(unsigned mask, const auto* entries, const T* x) {
    if (mask == kAllLanes) {
      for (int lane = 0; lane < kSliceRows; ++lane) sums[lane] += entries[lane] * x[lane];
      return;
    }
    for (; mask != 0; mask &= mask - 1) sums[__builtin_ctz(mask)] += *entries++ * x[__builtin_ctz(mask)];
  }

  template <class Column, bool kIsInterior>
  void add_columns(unsigned mask, const auto* entries, const char* columns, int32_t origin, Parts<T, kIsInterior> x) {
    const auto term = [&](int entry) { return entries[entry] * x.from(origin, column_at<Column>(columns, entry)); };
    if (mask == kAllLanes) {
      for (int lane = 0; lane < kSliceRows; ++lane) sums[lane] += term(lane);
      return;
    }
    for (int entry = 0; mask != 0; mask &= mask - 1) sums[__builtin_ctz(mask)] += term(entry++);
  }

  void add_padded(unsigned mask, const auto* entries, const T* x) {
    for (int lane = 0; lane < kSliceRows; ++lane) {
      if (mask >> lane & 1) sums[lane] += entries[lane] * x[lane];
    }
  }

  T sums[kSliceRows] = {};
};

#endif

#if defined(__AVX2__) && !defined(__AVX512BW__)

/// `RowSums` for the table of diagonals alone, which stays in registers.
template <class T>
struct PaddedSums {
  static __m256d some(__m256i lanes, __m128i, const double* from) { return _mm256_maskload_pd(from, lanes); }
  static __m256d some(__m256i, __m128i lanes, const float* from) {
    return _mm256_cvtps_pd(_mm_maskload_ps(from, lanes));
  }

  void add_padded(unsigned mask, const auto* entries, const T* x) {
    const __m256i all = _mm256_set1_epi32(mask);
    const __m256i lanes = _mm256_sllv_epi32(all, _mm256_setr_epi32(31, 30, 29, 28, 27, 26, 25, 24));
    if constexpr (sizeof(T) == 4) {
      sums[0] += _mm256_maskload_ps(entries, lanes) * _mm256_maskload_ps(x, lanes);
    } else {
      const __m256i low = _mm256_sllv_epi64(all, _mm256_setr_epi64x(63, 62, 61, 60));
      const __m256i high = _mm256_sllv_epi64(all, _mm256_setr_epi64x(59, 58, 57, 56));
      sums[0] += some(low, _mm256_castsi256_si128(lanes), entries) * _mm256_maskload_pd(x, low);
      sums[1] += some(high, _mm256_extracti128_si256(lanes, 1), entries + 4) * _mm256_maskload_pd(x + 4, high);
    }
  }

  Vector<T> sums[sizeof(T) / 4] = {};
};

#else

template <class T>
using PaddedSums = RowSums<T>;

#endif

constexpr int64_t kMirrorRowsAhead = 64;

/// Memory delivers the entries sooner if it is asked this far ahead.
inline void prefetch_entries(const void* entries) { __builtin_prefetch(static_cast<const char*>(entries) + 2048); }

template <class T, bool kIsInterior>
[[gnu::always_inline]] inline RowSums<T> sum_diagonals(const Slice& slice, const auto* entries, const int32_t* words,
                                                       Parts<T, kIsInterior> x) {
  RowSums<T> rows;
  const auto* steps = reinterpret_cast<const Diagonal*>(words);
  for (const Diagonal *step = steps, *end = steps + slice.steps; step < end; ++step) {
    prefetch_entries(entries);
    const uintptr_t base = x.product.bases[kIsInterior ? 1 : step->part];
    rows.add_diagonal(step->mask, entries, x.at(base, int64_t{slice.origin} + step->offset));
    entries += __builtin_popcount(step->mask);
  }
  return rows;
}

template <class T, bool kIsInterior>
[[gnu::always_inline]] inline PaddedSums<T> sum_mirrored(const Slice& slice, const auto* table, const int32_t* words,
                                                         Parts<T, kIsInterior> x) {
  PaddedSums<T> rows;
  const T* const near = x.at(x.product.bases[1], slice.origin);
  const auto* const own = table + slice.first_row;
  const auto* steps = reinterpret_cast<const Diagonal*>(words);
  for (const Diagonal *step = steps, *end = steps + slice.steps; step < end; ++step) {
    __builtin_prefetch(own + step->place + kMirrorRowsAhead);
    rows.add_padded(step->mask, own + step->place, near + step->offset);
  }
  return rows;
}

/// Where some steps have no place in the table, as those that read another worker's part of the vector.
template <class T, class Stored, bool kIsInterior>
PaddedSums<T> sum_partly_mirrored(const Slice& slice, const Stored* table, const Stored* others, const int32_t* words,
                                  Parts<T, kIsInterior> x) {
  const Stored* const own = table + slice.first_row;
  const auto* steps = reinterpret_cast<const Diagonal*>(words);
  PaddedSums<T> rows;
  for (const Diagonal *step = steps, *end = steps + slice.steps; step < end; ++step) {
    const T* const near = x.at(x.product.bases[kIsInterior ? 1 : step->part], int64_t{slice.origin} + step->offset);
    const Stored* const entries = step->place == Diagonal::kNoPlace ? others : own + step->place;
    __builtin_prefetch(entries + kMirrorRowsAhead);
    if (step->place != Diagonal::kNoPlace || step->mask == kAllLanes) {
      rows.add_padded(step->mask, entries, near);
    } else {
      Stored lanes[kSliceRows] = {};
      for (int lane = 0, next = 0; lane < kSliceRows; ++lane) {
        if (step->mask >> lane & 1) lanes[lane] = entries[next++];
      }
      rows.add_padded(step->mask, lanes, near);
    }
    if (step->place == Diagonal::kNoPlace) others += __builtin_popcount(step->mask);
  }
  return rows;
}

template <class T>
[[gnu::always_inline]] inline void write_adjacent(T* out, int64_t rows, const auto found) {
  if (rows >= kSliceRows) [[likely]] {
    __builtin_memcpy(out, &found.sums, sizeof found.sums);
  } else {
    T all[kSliceRows];
    __builtin_memcpy(all, &found.sums, sizeof all);
    for (int64_t row = 0; row < rows; ++row) out[row] = all[row];
  }
}

/// The steps of a slice of columns that are still to come. Step `i` has each row's entry `i`.
template <class Column, class T, class Stored, bool kIsInterior>
struct ColumnSteps {
  [[gnu::always_inline]] RowSums<T> sum_next(int64_t steps) {
    RowSums<T> rows;
    for (const uint8_t* end = mask + steps; mask < end; ++mask) {
      prefetch_entries(entries);
      rows.template add_columns<Column>(*mask, entries, columns, origin, x);
      entries += __builtin_popcount(*mask);
      columns += __builtin_popcount(*mask) * sizeof(Column);
    }
    return rows;
  }

  const Stored* entries;
  const uint8_t* mask;
  const char* columns;
  int32_t origin;
  Parts<T, kIsInterior> x;
};

/// A shorter row among them has one leaf, whose sum the accumulator keeps as it is.
template <class T>
[[gnu::noinline]] RowSums<T> sum_hubs(int64_t count, auto steps) {
  T sums[kSliceRows], leaves[kLeavesAtOnce * kSliceRows];
  Accumulator totals[kSliceRows];
  add_hub(sums, kSliceRows, count, leaves, totals, bin_columns<T>, [&](T* leaf, int64_t length) {
    const RowSums<T> rows = steps.sum_next(length);
    __builtin_memcpy(leaf, &rows.sums, sizeof rows.sums);
  });
  RowSums<T> rows;
  __builtin_memcpy(&rows.sums, sums, sizeof sums);
  return rows;
}

template <class Column, class T, class Stored, bool kIsInterior>
[[gnu::always_inline]] inline RowSums<T> sum_columns(const Slice& slice, const Stored* entries, const int32_t* words,
                                                     Parts<T, kIsInterior> x) {
  const auto steps = [&] {
    return ColumnSteps<Column, T, Stored, kIsInterior>{entries, reinterpret_cast<const uint8_t*>(words),
                                                       reinterpret_cast<const char*>(words + (slice.steps + 3) / 4),
                                                       slice.origin, x};
  };
  if (slice.steps > kFirstLeafOfAHub) [[unlikely]]
    return sum_hubs<T>(slice.steps, steps());
  return steps().sum_next(slice.steps);
}

template <class T, bool kIsInterior>
RowSums<T> sum_rows_apart(const Slice& slice, const auto* entries, const int32_t* words, Parts<T, kIsInterior> x) {
  RowSums<T> rows;
  const int32_t* column = words + kSliceRows;
  for (int64_t lane = 0; lane < kSliceRows; ++lane) {
    rows.sums[lane] = sum_of_row<T>(0, words[lane], bin_columns<T>, [=, origin = slice.origin](int64_t entry) {
      return entries[entry] * x.from(origin, column[entry]);
    });
    entries += words[lane], column += words[lane];
  }
  return rows;
}

template <class T, class Stored, bool kIsInterior>
void multiply_stored(const PackedProduct& given) {
  const PackedProduct product = given;  // No store can change a copy.
  const Parts<T, kIsInterior> x{product};
  for (const Slice* slice = product.slices; slice < product.slices + product.count; ++slice) {
    T* out = static_cast<T*>(product.out) + slice->first_row;
    const int32_t place = product.places[slice - product.slices];
    const auto* entries = static_cast<const Stored*>(product.entries);
    const int32_t* words = product.words + slice->first_word;
    const int64_t rows = product.rows - slice->first_row;
    if (place == EntriesHeader::kMirrored) {
      write_adjacent(out, rows, sum_mirrored(*slice, entries, words, x));
      continue;
    }
    if (place > EntriesHeader::kMirrored) {
      const Stored* const others = entries + (place - EntriesHeader::kMirrored);
      write_adjacent(out, rows, sum_partly_mirrored(*slice, entries, others, words, x));
      continue;
    }
    entries += place;
    if (slice->kind == Slice::Kind::diagonals) {
      write_adjacent(out, rows, sum_diagonals(*slice, entries, words, x));
      continue;
    }
    const SliceRows& lanes = *reinterpret_cast<const SliceRows*>(words);
    words += sizeof lanes / sizeof *words;
    const RowSums<T> found = slice->kind == Slice::Kind::near_columns ? sum_columns<uint16_t>(*slice, entries, words, x)
                             : slice->kind == Slice::Kind::far_columns ? sum_columns<int32_t>(*slice, entries, words, x)
                                                                       : sum_rows_apart(*slice, entries, words, x);
    for (int lane = 0; lane < kSliceRows; ++lane) {
      if (lanes.past_first[lane] < rows) out[lanes.past_first[lane]] = found.sums[lane];
    }
  }
}

template <class T, bool kIsInterior>
void multiply_slices(const PackedProduct& product) {
  (product.are_narrow ? multiply_stored<T, float, kIsInterior> : multiply_stored<T, T, kIsInterior>)(product);
}

inline SlicesLoop find_slices(DType dtype, bool interior) {
  if (dtype == DType::float32) return interior ? multiply_slices<float, true> : multiply_slices<float, false>;
  return interior ? multiply_slices<double, true> : multiply_slices<double, false>;
}

}  // namespace
}  // namespace loomsplit::kernels
