// See packed_pattern.h.
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>

#include "graph/hub_sums.h"
#include "kernels/families.h"
#include "kernels/indices.h"
#include "kernels/mirror_table.h"
#include "kernels/slice_extents.h"

namespace loomsplit::kernels {
namespace {

template <class Record>
constexpr int64_t kWordsOf = sizeof(Record) / 4;

constexpr int64_t kMostSteps = UINT16_MAX;
/// Steps with fewer lanes at work than this, on average, are slower than one row after another.
constexpr int64_t kFewestLanes = 3;
/// A diagonal is loaded in about a third of the time that gathering takes.
constexpr int64_t kDiagonalsAGather = 3;
/// Rows are sorted by length among this many. More would spoil the order in which they read the vector.
constexpr int64_t kWindowRows = 256;

/// Of some columns.
struct Span {
  int64_t least = INT64_MAX, most = -1;

  void include(Span other) { *this = {std::min(least, other.least), std::max(most, other.most)}; }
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
        slices_(reinterpret_cast<Slice*>(&header_ + 1), slices_of(rows_)),
        interior_(slices_.data()),
        boundary_(slices_.data() + slices_.size()),
        used_(kWordsOf<PackedHeader> + kWordsOf<Slice> * slices_of(rows_)),
        mirrors_(std::span(starts_, rows_ + 1), std::span(indices_, entries_), columns_) {}

  void run() {
    header_ = {
        .entries = static_cast<int32_t>(entries_), .mirror_vectors = mirrors_.vectors(), .plane = mirrors_.plane()};
    for (first_row_ = 0; first_row_ < rows_; first_row_ += kWindowRows) {
      if (!check_window()) return;
      pack_window();
    }
    std::reverse(boundary_, slices_.data() + slices_.size());
    header_.interior_slices = static_cast<int32_t>(interior_ - slices_.data());
    header_.boundary_slices = static_cast<int32_t>(slices_.size()) - header_.interior_slices;
  }

 private:
  struct Stored {
    int32_t first_word = 0, words = 0;
  };

  /// False if it finds a fault. It looks in the order in which `spmv` does.
  bool check_window() {
    spans_.fill({});
    for (int64_t row = first_row_; row < std::min(first_row_ + kWindowRows, rows_); ++row) {
      const int64_t first = starts_[row], end = starts_[row + 1];
      if (first < 0 || end < first || end > entries_) return note(PackedHeader::Fault::extent, row, first, end);
      const std::span indices(indices_ + first, indices_ + end);
      const auto is_wrong = [&](int64_t index) { return index < 0 || index >= columns_.count; };
      Span span;
      for (const int64_t index : indices) span.include({index, index});
      if (span.least < 0 || span.most >= columns_.count)
        return note(PackedHeader::Fault::index, row, *std::ranges::find_if(indices, is_wrong), columns_.count);
      spans_[row - first_row_] = span;
    }
    return true;
  }

  bool note(PackedHeader::Fault::Kind kind, int64_t row, int64_t first, int64_t end) {
    header_.fault = {kind, static_cast<int32_t>(row), {}, {}};
    std::memcpy(header_.fault.first, &first, sizeof first);
    std::memcpy(header_.fault.end, &end, sizeof end);
    return false;
  }

  bool is_own(Span span) const { return span.least >= columns_.own_begin && span.most < columns_.own_end; }

  /// The rows that lie on no diagonals are dealt into slices, the longest first and the boundary's last. Those past the
  /// matrix's end fill up the last slice.
  void pack_window() {
    std::array<uint8_t, kWindowRows> rest;
    size_t count = 0;
    for (int64_t first = 0; first < std::min(kWindowRows, rows_ - first_row_); first += kSliceRows) {
      if (pack_diagonals(first)) continue;
      for (int64_t lane = 0; lane < kSliceRows; ++lane) rest[count++] = first + lane;
    }
    sort_rows(std::span(rest).first(count));
    for (size_t first = 0; first < count; first += kSliceRows) {
      SliceRows lanes;
      std::copy_n(&rest[first], kSliceRows, lanes.past_first);
      pack_columns(lanes);
    }
  }

  /// By counting, with one bucket for each short length, and eight for each doubling of the others.
  void sort_rows(std::span<uint8_t> rows) const {
    constexpr int kBuckets = 256;
    std::array<uint16_t, kWindowRows> keys;
    std::array<uint16_t, 2 * kBuckets + 2> next{};
    for (const uint8_t place : rows) {
      const int64_t row = first_row_ + place;
      const uint64_t length = row < rows_ ? starts_[row + 1] - starts_[row] : 0;
      const int dropped = std::bit_width(length) - 4;
      const int bucket = length < 32 ? length : 16 + 8 * dropped + (length >> dropped & 7);
      keys[place] = (is_own(spans_[place]) ? 1 : 2) * kBuckets - 1 - bucket;
      ++next[keys[place] + 1];
    }
    std::partial_sum(next.begin(), next.end(), next.begin());
    std::array<uint8_t, kWindowRows> sorted;
    for (const uint8_t place : rows) sorted[next[keys[place]]++] = place;
    std::copy_n(sorted.begin(), rows.size(), rows.begin());
  }

  Span span_of(int64_t first, const SliceRows& lanes) const {
    Span span;
    for (const uint8_t past : lanes.past_first) span.include(spans_[first + past]);
    return span;
  }

  Slice begin_slice(int64_t row, Span span) const {
    return {.first_row = static_cast<int32_t>(row),
            .entries_before = packed_entries_,
            .origin = span.most < 0 ? 0 : static_cast<int32_t>(span.least)};
  }

  void add(const Slice& slice, Span span, int64_t entries) {
    packed_entries_ += static_cast<int32_t>(entries);
    *(is_own(span) ? interior_++ : --boundary_) = slice;
  }

  bool pack_diagonals(int64_t first) {
    const SliceExtents extents(starts_, rows_, first_row_ + first, kAdjacentRows);
    const Span span = span_of(first, kAdjacentRows);
    Slice slice = begin_slice(first_row_ + first, span);
    const bool may_repeat = extents.entries > 0 && slice.first_row + kSliceRows <= rows_ && is_own(span);
    Slice& last = last_diagonals_[may_repeat ? hash_of(extents, span, slice.first_row) : 0];
    if (may_repeat && repeats(slice, last, extents)) {
      slice.first_word = last.first_word, slice.steps = last.steps;
    } else {
      if (!write_diagonals(slice, extents)) return false;
      mirrors_.place({reinterpret_cast<Diagonal*>(words_ + used_), slice.steps},
                     slice.origin - columns_.own_begin - slice.first_row);
      slice.first_word = keep_or_share(kWordsOf<Diagonal> * slice.steps);
    }
    if (may_repeat) last = slice;
    add(slice, span, extents.entries);
    return true;
  }

  static uint8_t hash_of(const SliceExtents& extents, Span span, int64_t row) {
    uint64_t hash = (span.least - row) ^ (span.most - row) << 31;
    for (int64_t lane = 0; lane < kSliceRows; ++lane) hash = std::rotl(hash, 5) + extents.length(lane);
    return hash * 0x9E3779B97F4A7C15 >> 56;
  }

  /// Whether it is an earlier slice, moved along the main diagonal. Most of a stencil's are.
  bool repeats(const Slice& slice, const Slice& earlier, const SliceExtents& extents) const {
    const auto shift = static_cast<Index>(slice.first_row - earlier.first_row);
    if (earlier.steps == 0 || slice.origin - earlier.origin != shift) return false;
    const Index *own = starts_ + slice.first_row, *theirs = starts_ + earlier.first_row;
    if (!is_shifted(own, theirs, kSliceRows + 1, own[0] - theirs[0])) return false;
    return is_shifted(indices_ + own[0], indices_ + theirs[0], extents.entries, shift);
  }

  static bool is_shifted(const Index* own, const Index* theirs, int64_t count, Index shift) {
    Index differences = 0;
    for (int64_t k = 0; k < count; ++k) differences |= (own[k] - theirs[k]) ^ shift;
    return differences == 0;
  }

  /// Each step takes the lowest diagonal on which some row has its next entry. False if that needs too many.
  bool write_diagonals(Slice& slice, const SliceExtents& extents) {
    const int64_t most_steps =
        std::min({kDiagonalsAGather * extents.longest, extents.entries / kFewestLanes, kMostSteps});
    // A hub's leaves count its own entries, which these steps don't.
    if (extents.longest > std::min(most_steps, kFirstLeafOfAHub)) return false;
    SliceExtents::PerRow next = extents.begin, keys;
    const auto key_of = [&](int64_t lane) {
      if (next[lane] == extents.end[lane]) return INT64_MAX;
      const int64_t column = indices_[next[lane]];
      return 4 * (column - lane - slice.origin) + (column >= columns_.own_begin) + (column >= columns_.own_end);
    };
    auto* out = reinterpret_cast<Diagonal*>(words_ + used_);
    for (int64_t step = 0, left = extents.entries;; ++step) {
      if (left == 0) return slice.steps = step, slice.kind = Slice::Kind::diagonals, true;
      // After a few steps it is plain that an irregular slice won't do.
      if (step == most_steps || (step == kSliceRows && extents.entries - left < 2 * step)) return false;
      for (int64_t lane = 0; lane < kSliceRows; ++lane) keys[lane] = key_of(lane);
      const int64_t key = std::ranges::min(keys);
      unsigned mask = 0;
      for (int64_t lane = 0; lane < kSliceRows; ++lane) {
        const bool takes = keys[lane] == key;
        mask |= unsigned{takes} << lane, next[lane] += takes, left -= takes;
      }
      out[step] = {static_cast<int32_t>(key >> 2), 0, static_cast<uint8_t>(mask), static_cast<uint8_t>(key & 3)};
    }
  }

  void pack_columns(const SliceRows& lanes) {
    const SliceExtents extents(starts_, rows_, first_row_, lanes);
    const Span span = span_of(0, lanes);
    Slice slice = begin_slice(first_row_, span);
    std::memcpy(words_ + used_, &lanes, sizeof lanes);
    int32_t* out = words_ + used_ + kWordsOf<SliceRows>;
    if (extents.longest > std::min(extents.entries / kFewestLanes, kMostSteps)) {
      out = write_rows(slice, extents, out);
    } else if (span.most - slice.origin <= UINT16_MAX) {
      out = write_columns<uint16_t>(slice, extents, Slice::Kind::near_columns, out);
    } else {
      out = write_columns<int32_t>(slice, extents, Slice::Kind::far_columns, out);
    }
    slice.first_word = keep_or_share(out - (words_ + used_));
    add(slice, span, extents.entries);
    if (!is_own(span)) header_.gathered_at_boundary += static_cast<int32_t>(extents.entries);
  }

  int32_t* write_rows(Slice& slice, const SliceExtents& extents, int32_t* out) const {
    slice.kind = Slice::Kind::rows;
    for (int64_t lane = 0; lane < kSliceRows; ++lane) *out++ = extents.length(lane);
    for (int64_t lane = 0; lane < kSliceRows; ++lane) {
      for (int64_t entry = extents.begin[lane]; entry < extents.end[lane]; ++entry)
        *out++ = indices_[entry] - slice.origin;
    }
    return out;
  }

  template <class Column>
  int32_t* write_columns(Slice& slice, const SliceExtents& extents, Slice::Kind kind, int32_t* start) const {
    slice.steps = extents.longest, slice.kind = kind;
    const int64_t for_masks = mask_words(slice.steps);
    const int64_t words = for_masks + ((extents.entries + kSliceRows - 1) * int64_t{sizeof(Column)} + 3) / 4;
    std::fill_n(start, words, 0);
    char* out = bytes(start + for_masks);
    for (int64_t step = 0; step < slice.steps; ++step) {
      unsigned mask = 0;
      for (int64_t lane = 0; lane < kSliceRows; ++lane) {
        if (step >= extents.length(lane)) continue;
        const auto column = static_cast<Column>(indices_[extents.begin[lane] + step] - slice.origin);
        out = std::copy_n(bytes(&column), sizeof column, out);
        mask |= 1U << lane;
      }
      bytes(start)[step] = static_cast<char>(mask);
    }
    return start + words;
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
  std::span<Slice> slices_;
  Slice *interior_, *boundary_;  ///< The boundary's slices are written from the end.
  int64_t used_;
  MirrorTable mirrors_;
  std::array<Slice, 256> last_diagonals_{};  ///< By `hash_of`.
  int32_t packed_entries_ = 0;
  int64_t first_row_ = 0;  ///< Of the window.
  std::array<Span, kWindowRows> spans_;
  std::array<Stored, 1024> recent_{};
};

}  // namespace

KernelPtr make_pack_pattern(const Signature& signature) {
  return with_index_type(signature.operands[0], [&]<class Index>() {
    return kernel_from([=](void* result, Operands in, void*) { PatternPacker<Index>(signature, result, in).run(); });
  });
}

}  // namespace loomsplit::kernels
