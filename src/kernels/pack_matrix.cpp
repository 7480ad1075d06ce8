// `pack_pattern` and `pack_entries`: see packed_pattern.h.
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <ranges>

#include "kernels/families.h"
#include "kernels/packed_pattern.h"

namespace loomsplit::kernels {
namespace {

constexpr int64_t kHeaderWords = sizeof(PackedHeader) / 4, kSliceWords = sizeof(Slice) / 4;
constexpr int64_t kMostSteps = UINT16_MAX;
/// Steps with fewer lanes at work than this, on average, are slower than one row after another.
constexpr int64_t kFewestLanes = 3;
/// A diagonal is loaded in about a third of the time that gathering takes.
constexpr int64_t kDiagonalsAGather = 3;

using Lanes = std::array<int64_t, kSliceRows>;

/// The entries of a slice's rows. Rows past the matrix's last are empty.
struct Extents {
  template <class Index>
  Extents(const Index* starts, int64_t first_row, int64_t rows) {
    for (int64_t lane = 0; lane < kSliceRows; ++lane) {
      begin[lane] = starts[std::min(first_row + lane, rows)];
      end[lane] = starts[std::min(first_row + lane + 1, rows)];
    }
  }

  int64_t entries() const { return end.back() - begin[0]; }
  int64_t longest() const {
    int64_t longest = 0;
    for (int64_t lane = 0; lane < kSliceRows; ++lane) longest = std::max(longest, end[lane] - begin[lane]);
    return longest;
  }

  Lanes begin{}, end{};
};

template <class Index>
class PatternPacker {
 public:
  PatternPacker(const Signature& signature, void* result, Operands in)
      : rows_(signature.operands[0].elements() - 1),
        entries_(signature.operands[1].elements()),
        columns_(PackedColumns::from(signature.attrs)),
        starts_(static_cast<const Index*>(in[0])),
        indices_(static_cast<const Index*>(in[1])),
        header_(*static_cast<PackedHeader*>(result)),
        words_(static_cast<int32_t*>(result)),
        slices_(reinterpret_cast<Slice*>(words_ + kHeaderWords)),
        used_(kHeaderWords + kSliceWords * slices_of(rows_)) {}

  void run() {
    header_ = {};
    Slice *interior = slices_, *const end = slices_ + slices_of(rows_), *boundary = end;
    for (int64_t row = 0; row < rows_; row += kSliceRows) {
      const std::optional<Span> span = checked_span(row);
      if (!span) return;
      const bool is_own = span->least >= columns_.own_begin && span->most < columns_.own_end;
      *(is_own ? interior++ : --boundary) = pack(row, *span);
    }
    std::reverse(boundary, end);
    header_.interior_slices = static_cast<int32_t>(interior - slices_);
    header_.boundary_slices = static_cast<int32_t>(end - boundary);
  }

 private:
  /// Of a slice's columns.
  struct Span {
    int64_t least = INT64_MAX, most = -1;
  };
  struct Stored {
    int32_t first_word = 0, words = 0;
  };

  /// Nothing if it finds a fault. It looks in the order in which `spmv` does.
  std::optional<Span> checked_span(int64_t first_row) {
    Span span;
    for (int64_t row = first_row; row < std::min(first_row + kSliceRows, rows_); ++row) {
      const int64_t first = starts_[row], end = starts_[row + 1];
      if (first < 0 || end < first || end > entries_) return note(PackedHeader::Fault::extent, row, first, end);
      for (const int64_t index : std::span(indices_ + first, indices_ + end)) {
        if (index < 0 || index >= columns_.count) return note(PackedHeader::Fault::index, row, index, columns_.count);
        span = {std::min(span.least, index), std::max(span.most, index)};
      }
    }
    return span;
  }

  std::nullopt_t note(PackedHeader::Fault::Kind kind, int64_t row, int64_t first, int64_t end) {
    header_.fault = {kind, static_cast<int32_t>(row), {}, {}};
    std::memcpy(header_.fault.first, &first, sizeof first);
    std::memcpy(header_.fault.end, &end, sizeof end);
    return std::nullopt;
  }

  Slice pack(int64_t row, Span span) {
    const Extents extents(starts_, row, rows_);
    const int64_t entries = extents.entries(), longest = extents.longest();
    const int64_t most_steps = std::min(entries / kFewestLanes, kMostSteps);
    Slice slice{.first_row = static_cast<int32_t>(row),
                .first_entry = static_cast<int32_t>(extents.begin[0]),
                .origin = entries == 0 ? 0 : static_cast<int32_t>(span.least)};
    int64_t words = 0;
    if (longest > most_steps) {
      words = write_rows(slice, extents);
    } else if (write_diagonals(slice, extents, std::min(kDiagonalsAGather * longest, most_steps))) {
      words = 2 * int64_t{slice.steps};
    } else if (span.most - span.least <= UINT16_MAX) {
      words = write_columns<uint16_t>(slice, extents, Slice::Kind::near_columns);
    } else {
      words = write_columns<int32_t>(slice, extents, Slice::Kind::far_columns);
    }
    slice.first_word = keep_or_share(words);
    return slice;
  }

  int64_t write_rows(Slice& slice, const Extents& extents) {
    slice.kind = Slice::Kind::rows;
    int32_t* out = words_ + used_;
    for (int64_t lane = 0; lane < kSliceRows; ++lane) *out++ = extents.end[lane] - extents.begin[lane];
    for (int64_t entry = extents.begin[0]; entry < extents.end.back(); ++entry) *out++ = indices_[entry] - slice.origin;
    return out - (words_ + used_);
  }

  /// Each step takes the lowest diagonal on which some row has its next entry. False if that needs too many.
  bool write_diagonals(Slice& slice, const Extents& extents, int64_t most_steps) {
    Lanes next = extents.begin, keys;
    const auto key_of = [&](int64_t lane) {
      if (next[lane] == extents.end[lane]) return INT64_MAX;
      const int64_t column = indices_[next[lane]];
      return 4 * (column - lane - slice.origin) + (column >= columns_.own_begin) + (column >= columns_.own_end);
    };
    auto* out = reinterpret_cast<Diagonal*>(words_ + used_);
    for (int64_t step = 0, left = extents.entries();; ++step) {
      if (left == 0) return slice.steps = step, slice.kind = Slice::Kind::diagonals, true;
      // After a few steps it is plain that an irregular slice won't do.
      if (step == most_steps || (step == kSliceRows && extents.entries() - left < 2 * step)) return false;
      for (int64_t lane = 0; lane < kSliceRows; ++lane) keys[lane] = key_of(lane);
      const int64_t key = std::ranges::min(keys);
      unsigned mask = 0;
      for (int64_t lane = 0; lane < kSliceRows; ++lane) {
        const bool takes = keys[lane] == key;
        mask |= unsigned{takes} << lane, next[lane] += takes, left -= takes;
      }
      out[step] = {static_cast<int32_t>(key >> 2), static_cast<uint8_t>(mask), static_cast<uint8_t>(key & 3), 0};
    }
  }

  template <class Column>
  int64_t write_columns(Slice& slice, const Extents& extents, Slice::Kind kind) {
    slice.steps = extents.longest(), slice.kind = kind;
    int32_t* const start = words_ + used_;
    const int64_t for_masks = mask_words(slice.steps);
    const auto in_last_step = std::ranges::count_if(std::views::iota(0, int{kSliceRows}), [&](int lane) {
      return extents.end[lane] - extents.begin[lane] == slice.steps;
    });
    const int64_t columns = extents.entries() - in_last_step + kSliceRows;
    const int64_t words = for_masks + (columns * int64_t{sizeof(Column)} + 3) / 4;
    std::fill_n(start, words, 0);
    char* out = bytes(start + for_masks);
    for (int64_t step = 0; step < slice.steps; ++step) {
      unsigned mask = 0;
      for (int64_t lane = 0; lane < kSliceRows; ++lane) {
        if (extents.begin[lane] + step >= extents.end[lane]) continue;
        const auto column = static_cast<Column>(indices_[extents.begin[lane] + step] - slice.origin);
        out = std::copy_n(bytes(&column), sizeof column, out);
        mask |= 1U << lane;
      }
      bytes(start)[step] = static_cast<char>(mask);
    }
    return words;
  }

  /// Where the words that were just written are to be found. A regular matrix has few kinds, which stay in the cache.
  int32_t keep_or_share(int64_t words) {
    const int32_t* fresh = words_ + used_;
    Stored& seen = recent_[XXH3_64bits(fresh, 4 * words) % recent_.size()];
    if (seen.words != words || !std::equal(fresh, fresh + words, words_ + seen.first_word)) {
      seen = {static_cast<int32_t>(used_), static_cast<int32_t>(words)};
      used_ += words;
    }
    return seen.first_word;
  }

  int64_t rows_, entries_;
  PackedColumns columns_;
  const Index *starts_, *indices_;
  PackedHeader& header_;
  int32_t* words_;
  Slice* slices_;
  int64_t used_;
  std::array<Stored, 1024> recent_{};
};

template <class T, class Index>
void pack_entries(T* packed, const int32_t* words, const Index* starts, const T* data, int64_t rows) {
  const auto& header = *reinterpret_cast<const PackedHeader*>(words);
  const auto* slices = reinterpret_cast<const Slice*>(words + kHeaderWords);
  for (const Slice& slice : std::span(slices, header.interior_slices + header.boundary_slices)) {
    Extents extents(starts, slice.first_row, rows);
    T* out = packed + slice.first_entry;
    const int32_t* steps = words + slice.first_word;
    if (slice.kind == Slice::Kind::rows) std::copy_n(data + slice.first_entry, extents.entries(), out);
    for (int64_t step = 0; step < slice.steps; ++step) {
      unsigned mask = slice.kind == Slice::Kind::diagonals ? reinterpret_cast<const Diagonal*>(steps)[step].mask
                                                           : static_cast<uint8_t>(bytes(steps)[step]);
      for (; mask != 0; mask &= mask - 1) *out++ = data[extents.begin[std::countr_zero(mask)]++];
    }
  }
}

KernelPtr with_index(DType dtype, auto make) { return dtype == DType::int32 ? make(int32_t{}) : make(int64_t{}); }

}  // namespace

KernelPtr make_pack_pattern(const Signature& signature) {
  return with_index(signature.operands[0].dtype, [&]<class Index>(Index) {
    return kernel_from([=](void* result, Operands in, void*) { PatternPacker<Index>(signature, result, in).run(); });
  });
}

KernelPtr make_pack_entries(const Signature& signature) {
  const int64_t rows = signature.operands[1].elements() - 1;
  const auto of_type = [&]<class T>(T) {
    return with_index(signature.operands[1].dtype, [&]<class Index>(Index) {
      return kernel_from([=](void* result, Operands in, void*) {
        pack_entries(static_cast<T*>(result), static_cast<const int32_t*>(in[0]), static_cast<const Index*>(in[1]),
                     static_cast<const T*>(in[2]), rows);
      });
    });
  };
  return signature.result.dtype == DType::float32 ? of_type(float{}) : of_type(double{});
}

}  // namespace loomsplit::kernels
