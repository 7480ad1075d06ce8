// What the compiler learns from indices that are known before the run: counts, and never lists.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "graph/type.h"

namespace loomsplit::partition {

/// Part `i` of an axis runs from `cuts[i]` to `cuts[i + 1]`, and may be empty.
using Cuts = std::vector<int64_t>;

/// Neighbouring indices.
struct IndexRun {
  int64_t begin = 0;
  int64_t end = 0;

  int64_t size() const { return end - begin; }
  auto operator<=>(const IndexRun&) const = default;
};

inline IndexRun part_of(const Cuts& cuts, size_t part) { return {cuts[part], cuts[part + 1]}; }

/// So many things, from the first of which to the last is `span`.
struct IndexSpan {
  IndexRun span;
  int64_t count = 0;
};
/// One for each part of some cuts.
using Reaches = std::vector<IndexSpan>;

/// An array of indices into an axis, each of which is an *entry*. It only refers to the data.
class Indices {
 public:
  /// Null if one is out of range, or if entries or rows are too many for lists of int32.
  static std::unique_ptr<Indices> inspect(DType dtype, ByteView data, int64_t size);

  /// For computed indices, of which each `width` in turn are known to name one of the next `rows`, from `first` on.
  /// Counts are then those of all that may be named, so they never lead to a list.
  static std::unique_ptr<Indices> in_bands(int64_t entries, int64_t size, int64_t width, int64_t first, int64_t rows);

  int64_t size() const { return size_; }
  int64_t entries() const { return entries_; }
  bool is_known() const { return !bands_; }
  bool counts_from_end() const { return counts_from_end_; }
  bool is_sorted() const { return is_sorted_; }
  int64_t operator[](int64_t entry) const;
  /// How many entries name an earlier row. Unless they are sorted, that is an estimate.
  int64_t entries_before(int64_t row) const;

  /// Whether some row may be named so often that it is a hub: see graph/hub_sums.h.
  bool may_have_hubs() const;

  /// For each of some runs of entries, the different rows of each owner that it names.
  std::vector<Reaches> rows_named(std::span<const IndexRun> runs, const Cuts& owners) const;
  /// Those among some entries that name each owner's rows.
  const Reaches& entries_naming(IndexRun entries, const Cuts& owners) const;

  /// Calls `visit(entry, row)`.
  void for_each(IndexRun entries, auto visit) const {
    std::visit(
        [&, size = size_](auto all) {
          for (int64_t entry = entries.begin; entry < entries.end; ++entry) {
            visit(entry, all[entry] < 0 ? all[entry] + size : int64_t{all[entry]});
          }
        },
        data_);
  }

 private:
  struct Bands {
    int64_t width, first, rows;
  };

  Reaches find_rows_named(IndexRun entries, const Cuts& owners) const;

  std::optional<Bands> bands_;
  std::variant<std::span<const int32_t>, std::span<const int64_t>> data_;
  int64_t size_ = 0, entries_ = 0;
  bool counts_from_end_ = false, is_sorted_ = false;
  mutable std::optional<bool> has_hubs_;
  mutable std::vector<int64_t> sorted_sample_;
  mutable std::map<std::pair<IndexRun, Cuts>, Reaches> rows_named_, entries_naming_;
};

/// For each part of the targets, the different sources of each owner that its edges have. `sources` has one for each
/// edge, or else is the `indptr` of edges that are listed by source.
std::vector<Reaches> sources_named(const Indices& targets, const Cuts& parts, const Indices& sources, bool is_indptr,
                                   const Cuts& owners);

}  // namespace loomsplit::partition
