#include "partition/layout/indices.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <ranges>

#include "base/parallel.h"
#include "base/rounding.h"
#include "graph/hub_sums.h"
#include "kernels/kernel.h"

namespace loomsplit::partition {
namespace {

class RowSet {
 public:
  explicit RowSet(int64_t size) : words_(size / 64 + 1) {}

  void add(uint64_t row) { words_[row / 64] |= uint64_t{1} << row % 64; }

  Reaches by_owner(const Cuts& owners) const {
    Reaches reaches(owners.size() - 1);
    for (size_t owner = 0; owner < reaches.size(); ++owner) {
      IndexSpan& reach = reaches[owner];
      const auto [begin, end] = part_of(owners, owner);
      for (int64_t first = begin - begin % 64; first < end; first += 64) {
        uint64_t bits = words_[first / 64];
        if (first < begin) bits &= UINT64_MAX << (begin - first);
        if (end - first < 64) bits &= ~(UINT64_MAX << (end - first));
        if (bits == 0) continue;
        if (reach.count == 0) reach.span.begin = first + std::countr_zero(bits);
        reach.span.end = first + static_cast<int64_t>(std::bit_width(bits));
        reach.count += std::popcount(bits);
      }
    }
    return reaches;
  }

 private:
  std::vector<uint64_t> words_;
};

/// Finds a row's part through a directory of equal stretches, few of which hold a cut.
class PartFinder {
 public:
  explicit PartFinder(const Cuts& cuts)
      : cuts_(cuts), shift_(std::max<int>(std::bit_width<uint64_t>(cuts.back()), 13) - 13) {
    for (int64_t row = 0; row < cuts.back(); row += int64_t{1} << shift_) {
      directory_.push_back(std::ranges::upper_bound(cuts, row) - cuts.begin() - 1);
    }
  }

  size_t operator()(int64_t row) const {
    size_t part = directory_[row >> shift_];
    while (cuts_[part + 1] <= row) ++part;
    return part;
  }

 private:
  const Cuts& cuts_;
  int shift_;
  std::vector<uint16_t> directory_;
};

/// Each is negative if any of the indices is, any step from one to the next, or any margin to the end of the range.
template <class Index>
struct Signs {
  Index indices = 0, steps = 0, margins = 0;
};

/// With no comparison, and in blocks of a fixed size, so that it becomes vector code for any processor.
template <class Index>
Signs<Index> signs_of(std::span<const Index> all, Index size) {
  using Unsigned = std::make_unsigned_t<Index>;
  constexpr size_t kBlock = 256;
  Index indices = 0, steps = 0, margins = 0;
  const auto take = [&](Index index, Index next) {
    indices |= index;
    steps |= static_cast<Index>(static_cast<Unsigned>(next) - static_cast<Unsigned>(index));
    margins |= size - 1 - (index ^ index >> std::numeric_limits<Index>::digits);
  };
  for (; all.size() > kBlock; all = all.subspan(kBlock)) {
    for (size_t i = 0; i < kBlock; ++i) take(all[i], all[i + 1]);
  }
  for (size_t i = 0; i < all.size(); ++i) take(all[i], all[std::min(i + 1, all.size() - 1)]);
  return {indices, steps, margins};
}

IndexSpan overlap(IndexRun a, IndexRun b) {
  const IndexRun both{std::max(a.begin, b.begin), std::min(a.end, b.end)};
  return both.size() > 0 ? IndexSpan{both, both.size()} : IndexSpan{};
}

}  // namespace

std::unique_ptr<Indices> Indices::in_bands(int64_t entries, int64_t size, int64_t width, int64_t first, int64_t rows) {
  auto indices = std::make_unique<Indices>();
  indices->size_ = size;
  indices->entries_ = entries;
  indices->bands_ = {width, first, rows};
  return std::max(size, entries) < INT32_MAX ? std::move(indices) : nullptr;
}

std::unique_ptr<Indices> Indices::inspect(DType dtype, ByteView data, int64_t size) {
  auto indices = std::make_unique<Indices>();
  const auto take = [&]<class Index>(Index) {
    const std::span all(reinterpret_cast<const Index*>(data.data()), data.size() / sizeof(Index));
    if (std::max(size, std::ssize(all)) >= INT32_MAX) return false;
    const Signs<Index> signs = signs_of(all, static_cast<Index>(size));
    indices->data_ = all;
    indices->size_ = size;
    indices->entries_ = std::ssize(all);
    indices->counts_from_end_ = signs.indices < 0;
    indices->is_sorted_ = (signs.indices | signs.steps) >= 0;
    return signs.margins >= 0;
  };
  return (dtype == DType::int32 ? take(int32_t{}) : take(int64_t{})) ? std::move(indices) : nullptr;
}

int64_t Indices::operator[](int64_t entry) const {
  const int64_t index = std::visit([&](auto all) -> int64_t { return all[entry]; }, data_);
  return index < 0 ? index + size_ : index;
}

int64_t Indices::entries_before(int64_t row) const {
  constexpr int64_t kSample = 1 << 16;
  if (bands_) return std::clamp<int64_t>((row - bands_->first) / bands_->rows * bands_->width, 0, entries_);
  if (is_sorted_) return std::visit([&](auto all) { return std::ranges::lower_bound(all, row) - all.begin(); }, data_);
  const int64_t count = std::min(kSample, entries_);
  if (sorted_sample_.empty()) {
    // An even step could keep to one corner of a mesh's elements.
    for (int64_t i = 0; i < count; ++i)
      sorted_sample_.push_back((*this)[i * entries_ / count + i % (entries_ / count)]);
    std::ranges::sort(sorted_sample_);
  }
  return (std::ranges::lower_bound(sorted_sample_, row) - sorted_sample_.begin()) * entries_ / count;
}

bool Indices::may_have_hubs() const {
  if (bands_) return bands_->width > kFirstLeafOfAHub;
  const auto find_hubs = [&](auto all) {
    const Type type{sizeof all[0] == 4 ? DType::int32 : DType::int64, {entries_}};
    const ByteView data(reinterpret_cast<const char*>(all.data()), all.size_bytes());
    return kernels::evaluate({Op::find_hubs, {size_}, {type}, {DType::boolean, {}}}, {&data, 1})[0] != 0;
  };
  if (!has_hubs_) has_hubs_ = std::visit(find_hubs, data_);
  return *has_hubs_;
}

Reaches Indices::find_rows_named(IndexRun entries, const Cuts& owners) const {
  if (bands_) {
    const auto [width, first, rows] = *bands_;
    const IndexRun named{first + entries.begin / width * rows, first + divide_up(entries.end, width) * rows};
    Reaches reaches;
    for (size_t owner = 0; owner + 1 < owners.size(); ++owner)
      reaches.push_back(overlap(named, part_of(owners, owner)));
    return reaches;
  }
  RowSet named(size_);
  for_each(entries, [&](int64_t, int64_t row) { named.add(row); });
  return named.by_owner(owners);
}

std::vector<Reaches> Indices::rows_named(std::span<const IndexRun> runs, const Cuts& owners) const {
  constexpr size_t kEntriesAThread = 4 << 20, kMostThreads = 8;
  std::vector<Reaches> all(runs.size());
  std::vector<size_t> missing;
  for (size_t run = 0; run < runs.size(); ++run) {
    const auto found = rows_named_.find({runs[run], owners});
    found != rows_named_.end() ? void(all[run] = found->second) : missing.push_back(run);
  }
  parallel_for(missing.size(), std::min(threads_for(bands_ ? 0 : entries_, kEntriesAThread), kMostThreads),
               [&](size_t at) { all[missing[at]] = find_rows_named(runs[missing[at]], owners); });
  for (const size_t run : missing) rows_named_.try_emplace({runs[run], owners}, all[run]);
  return all;
}

const Reaches& Indices::entries_naming(IndexRun entries, const Cuts& owners) const {
  const auto [found, added] = entries_naming_.try_emplace({entries, owners}, owners.size() - 1);
  Reaches& reaches = found->second;
  if (!added) return reaches;
  for (size_t owner = 0; bands_ && owner < reaches.size(); ++owner) {
    reaches[owner] =
        overlap(entries, {entries_before(owners[owner]), entries_before(owners[owner + 1] + bands_->rows - 1)});
  }
  if (bands_) return reaches;
  const PartFinder owner_of(owners);
  for_each(entries, [&](int64_t entry, int64_t row) {
    IndexSpan& reach = reaches[owner_of(row)];
    if (reach.count++ == 0) reach.span.begin = entry;
    reach.span.end = entry + 1;
  });
  return reaches;
}

std::vector<Reaches> sources_named(const Indices& targets, const Cuts& parts, const Indices& sources, bool is_indptr,
                                   const Cuts& owners) {
  constexpr size_t kMostBitsAtOnce = size_t{1} << 30;
  const size_t at_once = kMostBitsAtOnce / (owners.back() + 1) + 1;
  const PartFinder part_for(parts);
  std::vector<Reaches> reaches;
  while (reaches.size() + 1 < parts.size()) {
    const size_t first = reaches.size();
    std::vector<RowSet> named(std::min(at_once, parts.size() - 1 - first), RowSet(owners.back()));
    const auto add = [&](int64_t target, int64_t source) {
      if (const size_t part = part_for(target) - first; part < named.size()) named[part].add(source);
    };
    for (int64_t row = 0; is_indptr && row + 1 < sources.entries(); ++row) {
      targets.for_each({sources[row], sources[row + 1]}, [&](int64_t, int64_t target) { add(target, row); });
    }
    if (!is_indptr)
      targets.for_each({0, targets.entries()}, [&](int64_t edge, int64_t target) { add(target, sources[edge]); });
    for (const RowSet& rows : named) reaches.push_back(rows.by_owner(owners));
  }
  return reaches;
}

}  // namespace loomsplit::partition
