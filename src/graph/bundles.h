// A bundle is an int64 array with a part for each of some workers. It starts with the bytes at which each part begins
// and ends. In an `exchange`, part j of sender i's bundle becomes part i of receiver j's. Only the parts travel.
// In a run that has failed a bundle may hold anything, and whoever reads one still stays inside it.
#pragma once

#include <algorithm>
#include <cstring>
#include <span>

#include "base/rounding.h"
#include "graph/attributes.h"

namespace loomsplit {

/// Parts start at whole words.
constexpr int64_t bundle_words(int64_t parts, int64_t bytes) { return 3 * parts + divide_up(bytes, 8); }

inline ByteView bundle_part(ByteView bundle, size_t part) {
  std::array<uint64_t, 2> ends{};
  std::memcpy(ends.data(), bundle.data() + part * sizeof ends, sizeof ends);
  return bundle.substr(std::min<uint64_t>(ends[0] / 8 * 8, bundle.size()), ends[1] - std::min(ends[0], ends[1]));
}

/// Parts may come in any order. Those that don't come are empty.
class Bundler {
 public:
  Bundler(std::span<char> bundle, size_t parts) : bundle_(bundle), used_(16 * parts) {
    std::ranges::fill(bundle.first(used_), 0);
  }

  /// The room for a part. It is null if too little is left.
  char* add(size_t part, uint64_t bytes) {
    if (bytes > bundle_.size() - used_) return nullptr;
    const std::array ends{used_, used_ + bytes};
    std::memcpy(bundle_.data() + part * sizeof ends, ends.data(), sizeof ends);
    used_ = round_up(ends[1], 8);
    return bundle_.data() + ends[0];
  }

 private:
  std::span<char> bundle_;
  uint64_t used_;
};

inline Attrs type_attrs(const Type& type) {
  Attrs attrs = type.shape;
  attrs.insert(attrs.begin(), static_cast<int64_t>(type.dtype));
  return attrs;
}

/// Of an `exchange`. Several may share a *survey*, which is the first of them. Two workers are *partners* if its part
/// from the one to the other isn't empty, and in the later exchanges only partners send each other anything.
struct Surveying {
  enum class Role : uint8_t { none, survey, forth, back };

  Role role = Role::none;
  uint32_t survey = 0;  ///< Its number in the graph.

  static Surveying of(Attributed node) {
    const auto attrs = node.of(Op::exchange);
    return attrs.empty() ? Surveying{} : Surveying{static_cast<Role>(attrs[0]), static_cast<uint32_t>(attrs[1])};
  }
  Attrs attrs() const { return {static_cast<int64_t>(role), survey}; }
};

/// Of a `receive`.
struct Receipt {
  int64_t words = 0;
  int64_t part = 0;

  static Receipt of(Attributed node) { return {node.of(Op::receive)[0], node.of(Op::receive)[1]}; }
  Attrs attrs() const { return {words, part}; }
};

/// A *route* sorts what one worker's indices name by its owners. It is an array of integers that holds, in turn:
/// - A *list* of rows, each of which counts from its owner's first.
/// - For terms, the position of each listed one. For lookups, where `pick` finds each index's row.
/// - Where each owner's stretch of the list starts, and then the same for each earlier route whose list it goes on
/// with.
struct RouteForm {
  DType dtype = DType::int32;
  int64_t owners = 0;
  int64_t own = -1;  ///< The worker's number among them, if it has one.
  int64_t room = 0;  ///< Of the list.
  int64_t entries = 0;
  int64_t earlier = 0;
  int64_t most_rows = 0;  ///< Of an owner.

  /// Any operation that reads or makes a route has this, after the length of its result.
  static RouteForm of(Attributed node) {
    const auto attrs = node.of_family(exchanges_by_indices);
    return {static_cast<DType>(attrs[1]), attrs[2], attrs[3], attrs[4], attrs[5], attrs[6], attrs[7]};
  }
  Attrs attrs(int64_t length) const {
    return {length, static_cast<int64_t>(dtype), owners, own, room, entries, earlier, most_rows};
  }
  static constexpr size_t kAttrs = 8;
  /// Each route has room for so many, so that they can reuse one another's buffers.
  static constexpr int64_t kMostEarlier = 32;
  int64_t length() const { return room + entries + (kMostEarlier + 1) * (owners + 1); }
};

/// What an owner hears from each worker that has a route, and what it calls for in a round.
struct ListedCounts {
  int64_t for_this_owner = 0, for_all = 0;
};
struct CalledEntries {
  int64_t begin = 0, end = 0;  ///< In the owner's stretch of the list.
};

struct CallForm {
  int64_t callees = 0;
  int64_t own = -1;  ///< The owner's number among them, if it has one.
  int64_t most = 0;  ///< Entries in a round.
  bool is_in_order = false;

  static CallForm of(Attributed node) {
    const auto attrs = node.of(Op::count_rounds, Op::pack_calls);
    return {attrs[1], attrs[2], attrs[3], attrs[4] != 0};
  }
  Attrs attrs() const {
    return {bundle_words(callees, callees * int64_t{sizeof(CalledEntries)}), callees, own, most, is_in_order ? 1 : 0};
  }
};

/// In a part, the listed rows come first. Their terms, if they have any, start at the next word.
constexpr int64_t terms_offset(int64_t entries, DType listed) { return round_up(entries * size_of(listed), 8); }
/// With one more attribute, a `pack_listed` packs only the terms.
inline bool leaves_out_list(Attributed node) { return node.of(Op::pack_listed).size() > RouteForm::kAttrs; }

/// Of an `apply_terms`. The route is the owner's own, if it has one. With `concatenate` for its scatter, it lays the
/// terms end to end.
struct TermRound {
  /// Where the other senders' are. Unless they follow their places, they are the last operand: a bundle, or an array.
  enum class Terms : uint8_t { behind_places, apart, end_to_end };

  RouteForm route;
  int64_t senders = 0;
  int64_t own = -1;           ///< The owner's number among them, if it has one.
  bool has_one_term = false;  ///< All entries have the same, which doesn't travel.
  Op scatter = Op::scatter;
  Attrs scatter_attrs;
  Terms terms = Terms::behind_places;

  static TermRound of(Attributed node) {
    const auto attrs = node.of(Op::apply_terms).subspan(RouteForm::kAttrs);
    return {RouteForm::of(node),
            attrs[0],
            attrs[1],
            attrs[2] != 0,
            static_cast<Op>(attrs[3]),
            {attrs.begin() + 5, attrs.end()},
            static_cast<Terms>(attrs[4])};
  }
  Attrs attrs() const {
    Attrs all = route.attrs(0);
    all.insert(all.end(),
               {senders, own, has_one_term ? 1 : 0, static_cast<int64_t>(scatter), static_cast<int64_t>(terms)});
    all.insert(all.end(), scatter_attrs.begin(), scatter_attrs.end());
    return all;
  }
};

}  // namespace loomsplit
