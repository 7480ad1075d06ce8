// See packed_pattern.h.
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <ranges>

#include "kernels/families.h"
#include "kernels/indices.h"
#include "kernels/slice_extents.h"

namespace loomsplit::kernels {
namespace {

/// Bits are compared, since the two zeros differ.
template <class T>
bool is_same(T one, T other) {
  using Bits = std::conditional_t<sizeof(T) == 8, uint64_t, uint32_t>;
  return std::bit_cast<Bits>(one) == std::bit_cast<Bits>(other);
}

template <class T, class Stored, class Index>
class EntryPacker {
 public:
  EntryPacker(void* result, Operands in, int64_t rows)
      : pattern_(*static_cast<const PackedHeader*>(in[0])),
        slices_(reinterpret_cast<const Slice*>(&pattern_ + 1), pattern_.interior_slices + pattern_.boundary_slices),
        starts_(static_cast<const Index*>(in[1])),
        data_(static_cast<const T*>(in[2])),
        rows_(rows),
        header_(*static_cast<EntriesHeader*>(result)),
        places_(reinterpret_cast<int32_t*>(&header_ + 1)),
        packed_(reinterpret_cast<Stored*>(bytes(result) + bytes_before_entries(rows))) {}

  void run(bool is_bus_full) {
    // The images of long rows come late from the cache, so those gain only where bytes are all that counts.
    constexpr int64_t kMostVectorsOfShortRows = 24;
    const bool may_mirror = is_bus_full || pattern_.mirror_vectors <= kMostVectorsOfShortRows;
    header_ = {.are_narrow = sizeof(Stored) < sizeof(T)};
    if (pattern_.entries >= kLeastToCompress && (share() || (may_mirror && mirror()))) return;
    used_ = 0;
    for (const Slice& slice : slices_) keep(slice);
  }

 private:
  template <class Record>
  const Record* records_of(const Slice& slice) const {
    return reinterpret_cast<const Record*>(reinterpret_cast<const int32_t*>(&pattern_) + slice.first_word);
  }
  std::span<const Diagonal> steps_of(const Slice& slice) const { return {records_of<Diagonal>(slice), slice.steps}; }

  SliceExtents extents_of(const Slice& slice) const {
    return {starts_, rows_, slice.first_row,
            slice.kind == Slice::Kind::diagonals ? kAdjacentRows : *records_of<SliceRows>(slice)};
  }
  int32_t& place_of(const Slice& slice) { return places_[&slice - slices_.data()]; }

  /// Gives the slice entries of its own.
  void keep(const Slice& slice) {
    SliceExtents extents = extents_of(slice);
    Stored* out = packed_ + used_;
    place_of(slice) = static_cast<int32_t>(std::exchange(used_, used_ + extents.entries));
    const auto take = [&](unsigned mask) {
      for_each_lane(mask, [&](int lane) { *out++ = static_cast<Stored>(data_[extents.begin[lane]++]); });
    };
    if (slice.kind == Slice::Kind::diagonals) {
      for (const Diagonal& step : steps_of(slice)) take(step.mask);
    } else if (slice.kind == Slice::Kind::rows) {
      for (int64_t lane = 0; lane < kSliceRows; ++lane)
        out = std::copy_n(data_ + extents.begin[lane], extents.length(lane), out);
    } else {
      const auto* masks = reinterpret_cast<const uint8_t*>(records_of<SliceRows>(slice) + 1);
      for (const uint8_t mask : std::span(masks, slice.steps)) take(mask);
    }
  }

  /// False as soon as too few slices repeat an earlier one.
  bool share() {
    std::array<const Slice*, 4096> recent{};
    int64_t seen = 0;
    for (const Slice& slice : slices_) {
      const int64_t count = extents_of(slice).entries;
      const Slice* twin = nullptr;
      if (slice.kind == Slice::Kind::diagonals) {
        const T* own = data_ + starts_[slice.first_row];
        const Slice*& last = recent[XXH3_64bits_withSeed(own, count * sizeof(T), slice.first_word) % recent.size()];
        if (last != nullptr && last->first_word == slice.first_word && last->steps == slice.steps &&
            std::memcmp(own, data_ + starts_[last->first_row], count * sizeof(T)) == 0)
          twin = last;
        last = &slice;
      }
      twin != nullptr ? void(place_of(slice) = place_of(*twin)) : keep(slice);
      if (used_ > (seen += count) / 3 + std::min<int64_t>(pattern_.entries / 16, 1 << 19)) return false;
    }
    return true;
  }

  /// False as soon as too few slices equal their images. An image lies in an earlier row, so slices come by rows.
  bool mirror() {
    const int64_t width = pattern_.mirror_vectors, most = most_with_mirrors(pattern_.entries);
    if (width == 0) return false;
    used_ = width * mirror_rows(rows_);
    int64_t cleared = 0, credit = 64 + std::ssize(slices_) / 32;
    for (auto inner = slices_.begin(), outer = inner + pattern_.interior_slices, middle = outer;
         inner < middle || outer < slices_.end();) {
      const bool is_inner = outer == slices_.end() || (inner < middle && inner->first_row < outer->first_row);
      const Slice& slice = *(is_inner ? inner++ : outer++);
      for (; cleared < slice.first_row + kSliceRows; cleared += kMirrorRowsAtOnce) {
        for (int64_t vector = 0; vector < width; ++vector)
          std::fill_n(packed_ + vector * mirror_rows(rows_) + cleared, kMirrorRowsAtOnce, Stored{0});
      }
      const SliceExtents extents = extents_of(slice);
      if (used_ + extents.entries > most || credit < 0) return false;
      const bool is_mirrored = slice.kind == Slice::Kind::diagonals && mirror(slice, extents);
      if (!is_mirrored) keep(slice);
      credit += is_mirrored ? 1 : -1;
    }
    return header_.has_mirrors = true;
  }

  /// Writes the upper diagonals in any case. They come first, as some of its images are among them.
  bool mirror(const Slice& slice, const SliceExtents& extents) {
    Stored* const own = packed_ + slice.first_row;
    SliceExtents::PerRow next = extents.end;
    int64_t others = 0;
    bool equals = true;
    for (const Diagonal& step : steps_of(slice) | std::views::reverse) {
      const auto entry = [&](int lane) { return static_cast<Stored>(data_[--next[lane]]); };
      if (step.place == Diagonal::kNoPlace) {
        for_each_lane(step.mask, [&](int lane) { --next[lane], ++others; });
      } else if (step.is_image) {
        for_each_lane(step.mask, [&](int lane) { equals &= is_same(own[step.place + lane], entry(lane)); });
      } else {
        for_each_lane(step.mask, [&](int lane) { own[step.place + lane] = entry(lane); });
      }
    }
    if (!equals || 2 * others > extents.entries) return false;
    place_of(slice) = EntriesHeader::kMirrored + static_cast<int32_t>(others > 0 ? used_ : 0);
    for (const Diagonal& step : steps_of(slice).first(others > 0 ? slice.steps : 0)) {
      for_each_lane(step.mask, [&](int lane) {
        if (step.place == Diagonal::kNoPlace) packed_[used_++] = static_cast<Stored>(data_[next[lane]]);
        ++next[lane];
      });
    }
    return true;
  }

  [[gnu::always_inline]] static void for_each_lane(unsigned mask, auto visit) {
#pragma GCC unroll 8
    for (int lane = 0; lane < kSliceRows; ++lane) {
      if (mask >> lane & 1) visit(lane);
    }
  }

  const PackedHeader& pattern_;
  std::span<const Slice> slices_;
  const Index* starts_;
  const T* data_;
  int64_t rows_;
  EntriesHeader& header_;
  int32_t* places_;
  Stored* packed_;
  int64_t used_ = 0;
};

template <class T, class Index>
KernelPtr make_typed(const Signature& signature) {
  const int64_t rows = signature.operands[1].elements() - 1, entries = signature.operands[2].elements();
  return kernel_from([=, is_full = is_bus_full(signature.attrs)](void* result, Operands in, void*) {
    if constexpr (std::is_same_v<T, double>) {
      const auto fits = [](double entry) { return static_cast<float>(entry) == entry; };
      if (entries >= kLeastToCompress && std::ranges::all_of(std::span(static_cast<const T*>(in[2]), entries), fits))
        return EntryPacker<T, float, Index>(result, in, rows).run(is_full);
    }
    EntryPacker<T, T, Index>(result, in, rows).run(is_full);
  });
}

}  // namespace

KernelPtr make_pack_entries(const Signature& signature) {
  return with_index_type(signature.operands[1], [&]<class Index>() {
    return (signature.result.dtype == DType::float32 ? make_typed<float, Index> : make_typed<double, Index>)(signature);
  });
}

}  // namespace loomsplit::kernels
