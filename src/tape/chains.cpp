#include "tape/chains.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "base/rounding.h"
#include "graph/attributes.h"

namespace loomsplit::tape {
namespace {

constexpr int64_t kFewestStrips = 4, kManyStrips = 16;
/// Where strips have that many parts, this fills the strides of generated loops, and keeps their vectors aligned.
constexpr int64_t kRoundParts = 64;
/// A strip may be this many times as large as is best, if its rows or leaves are.
constexpr int64_t kMostExcess = 16;
/// A wide matrix stands for this many arrays, so that each of its rows is read in long bursts.
constexpr int64_t kArraysOfAWideMatrix = 8;
/// Bounds the recursion through views of views.
constexpr int kMostViews = 64;

/// One fused loop or call, or several.
struct Link {
  std::set<ValueId> members, views;
  std::set<RowChain::Input> inputs;
  int64_t parts = 0, granule = 1, bulk = 1, widest_bytes = 0;
  bool has_call = false;
  bool ends_a_sweep = false;  ///< It has a call, or rows too long to take turns by.

  void add(const Link& other) {
    members.insert(other.members.begin(), other.members.end());
    views.insert(other.views.begin(), other.views.end());
    inputs.insert(other.inputs.begin(), other.inputs.end());
    add_sizes(other);
  }
  void add_sizes(const Link& other) {
    parts = std::gcd(parts, other.parts);
    granule = std::lcm(granule, other.granule);
    bulk = std::max(bulk, other.bulk);
    widest_bytes = std::max(widest_bytes, other.widest_bytes);
    has_call |= other.has_call;
    ends_a_sweep |= other.ends_a_sweep;
  }
};

class Finder {
 public:
  Finder(const Listing& listing, const RowAxes& axes, const Thresholds& thresholds)
      : listing_(listing), axes_(axes), thresholds_(thresholds), groups_(listing), waits_for_(listing.size()) {}

  std::vector<RowChain> run() && {
    for (ValueId value = 0; value < listing_.size(); ++value) {
      const Role role = groups_[value].role;
      if (role == Role::view) note_operands(value);
      if (role == Role::call || (role == Role::fused && groups_[value].root == value)) visit(value);
    }
    close();
    return std::move(chains_);
  }

 private:
  bool is_large(ValueId value) const { return listing_.type(value).bytes() >= thresholds_.large_bytes; }
  bool waits(ValueId value) const { return waits_for_[value] == open_number_; }

  void note_operands(ValueId value) {
    if (std::ranges::any_of(listing_.operands(value), [&](ValueId operand) { return waits(operand); }))
      waits_for_[value] = open_number_;
  }

  /// Whether it lies in memory as it is, so that nothing is copied to pass it to the strips.
  bool is_dense(ValueId value) const {
    for (; groups_[value].role == Role::view; value = listing_.operands(value)[0]) {
      const Node& node = listing_.node(value);
      if (node.op == Op::reshape) continue;
      const Shape& whole = listing_.type(listing_.operands(value)[0]).shape;
      const size_t axis = outermost_axis(node.type.shape);
      if (node.op != Op::slice || axis == whole.size() || slice_along(node, axis).step != 1 ||
          !std::equal(whole.begin() + axis + 1, whole.end(), node.type.shape.begin() + axis + 1)) {
        return false;
      }
    }
    return true;
  }

  /// Adds an operation's sizes, and what it reads. False if it can't be cut, or only by copying a view.
  bool add_reads(Link& link, ValueId value, const RowCut& cut, bool may_copy, int depth = 0) const {
    link.add_sizes({.parts = cut.parts, .granule = cut.granule, .bulk = cut.bulk});
    if (cut.joining == RowCut::Joining::rows) link.add_sizes({.widest_bytes = listing_.type(value).bytes()});
    for (size_t k = 0; const ValueId operand : listing_.operands(value)) {
      const bool is_cut = cut.cuts_operand[k], is_wide = cut.wide_operand == k;
      const bool is_start = k++ == 0 && cut.joining == RowCut::Joining::in_place;
      if (is_cut && (link.members.contains(operand) || link.views.contains(operand))) continue;
      if (is_cut && groups_[operand].role == Role::view && depth < kMostViews) {
        if (const std::optional<RowCut> own = row_cut_of(listing_, axes_, operand)) {
          link.views.insert(operand);
          if (!add_reads(link, operand, *own, may_copy, depth + 1)) return false;
          continue;
        }
      }
      if (link.members.contains(operand) || (!may_copy && is_large(operand) && !is_dense(operand))) return false;
      link.inputs.insert({operand, is_cut, is_start, is_wide});
      if (is_cut) link.add_sizes({.widest_bytes = listing_.type(operand).bytes()});
      if (is_wide) link.add_sizes({.widest_bytes = listing_.type(operand).bytes() / kArraysOfAWideMatrix});
    }
    return true;
  }

  std::optional<Link> link_of(ValueId root) const {
    const auto is_big = [&](ValueId value) { return is_large(value); };
    bool has_large = false, can_cut = true;
    groups_.for_each_member(root, [&](ValueId member) {
      has_large = has_large || is_large(member) || std::ranges::any_of(listing_.operands(member), is_big);
    });
    if (!has_large && open_.empty()) return std::nullopt;
    const bool is_call = groups_[root].role == Role::call;
    Link link{
        .has_call = is_call,
        .ends_a_sweep = is_call || groups_[root].ending == Ending::reduction || listing_.type(root).shape.size() == 1};
    groups_.for_each_member(root, [&](ValueId member) {
      const std::optional<RowCut> cut = can_cut ? row_cut_of(listing_, axes_, member) : std::nullopt;
      can_cut = cut && add_reads(link, member, *cut, is_call);
      link.members.insert(member);
    });
    return can_cut ? std::optional(std::move(link)) : std::nullopt;
  }

  /// 0 if the strips would be too few or too large.
  int64_t parts_in_a_strip(const Link& link) const {
    const int64_t part_bytes = link.widest_bytes / link.parts;
    const int64_t best = std::max<int64_t>(thresholds_.strip_bytes / part_bytes, 1);
    const int64_t multiple = best < kRoundParts ? link.granule : std::lcm(link.granule, kRoundParts);
    const int64_t parts = round_up(best, multiple);
    const bool suits =
        parts * part_bytes <= link.bulk * kMostExcess * thresholds_.strip_bytes && kFewestStrips * parts <= link.parts;
    return suits ? parts : 0;
  }

  /// It may read the rows that the open chain makes, but none of its results whole.
  bool can_follow(const Link& link) const {
    Link sizes{};
    sizes.add_sizes(open_sizes_);
    sizes.add_sizes(link);
    return parts_in_a_strip(sizes) > 0 && std::ranges::none_of(link.inputs, [&](const RowChain::Input& input) {
             if (!waits(input.value)) return false;
             return !input.is_cut || groups_[input.value].role == Role::view ||
                    row_cut_of(listing_, axes_, input.value)->joining != RowCut::Joining::rows;
           });
  }

  void visit(ValueId root) {
    std::optional<Link> link = link_of(root);
    const bool follows = link && can_follow(*link);
    if (follows || (link && parts_in_a_strip(*link) > 0)) {
      if (!follows) close();
      for (const ValueId member : link->members) waits_for_[member] = open_number_;
      open_sizes_.add_sizes(*link);
      open_.push_back(std::move(*link));
      return;
    }
    // What is left out of an open chain runs before it.
    const Node& node = listing_.node(root);
    bool must_follow = is_indexed_update(node.op) || can_fail(node.op, node.type.dtype);
    must_follow |= !open_.empty() && is_large(root) && ++kept_alive_ >= Grouping::kMostKeptAlive;
    groups_.for_each_member(root, [&](ValueId member) {
      must_follow |= std::ranges::any_of(listing_.operands(member), [&](ValueId operand) { return waits(operand); });
    });
    if (must_follow) close();
  }

  /// Keeps the links from the first to the last that shares a large array with another.
  void close() {
    size_t first = open_.size(), last = 0;
    absl::flat_hash_map<ValueId, size_t> first_users;
    for (size_t index = 0; index < open_.size(); ++index) {
      for (const ValueId member : open_[index].members) first_users[member] = index;
      for (const auto [value, is_cut, is_start, is_wide] : open_[index].inputs) {
        const size_t user = is_cut || is_wide ? first_users.try_emplace(value, index).first->second : index;
        if (user == index || !(is_large(value) || waits(value))) continue;
        first = std::min(first, user);
        last = index;
      }
    }
    Link all;
    for (size_t index = first; index <= last && index < open_.size(); ++index) all.add(open_[index]);
    const bool is_left_to_pipelines = !all.has_call && all.widest_bytes >= thresholds_.far_bytes;
    if (first < last && !is_left_to_pipelines && (all.ends_a_sweep || keeps_an_array_to_itself(all))) add_chain(all);
    open_.clear();
    open_sizes_ = {};
    kept_alive_ = 0;
    ++open_number_;
  }

  /// Sweeps keep arrays in the cache too, but still write them out.
  bool keeps_an_array_to_itself(const Link& chain) const {
    absl::flat_hash_map<ValueId, uint32_t> uses;
    for (const auto* readers : {&chain.members, &chain.views}) {
      for (const ValueId reader : *readers) {
        for (const ValueId operand : listing_.operands(reader)) ++uses[operand];
      }
    }
    return std::ranges::any_of(chain.members, [&](ValueId member) {
      return groups_[member].stored && uses[member] == groups_[member].uses &&
             std::ranges::count(listing_.outputs, member) == 0;
    });
  }

  /// Shorter strips, if a member would get few, so that all get equally many.
  int64_t evened_out(int64_t parts, const Link& link) const {
    const int64_t share = divide_up(link.parts, thresholds_.members);
    if (thresholds_.members == 1 || share >= kManyStrips * parts) return parts;
    const int64_t even = divide_up(share, divide_up(share, parts));
    return round_up(even, even < kManyStrips * kRoundParts ? link.granule : std::lcm(link.granule, kRoundParts));
  }

  void add_chain(const Link& link) {
    RowChain chain{{link.members.begin(), link.members.end()}, {link.views.begin(), link.views.end()}};
    for (const RowChain::Input& input : link.inputs) {
      if (!link.members.contains(input.value)) (input.is_start ? chain.starts : chain.inputs).push_back(input);
    }
    chain.parts = link.parts;
    chain.parts_in_a_strip = evened_out(parts_in_a_strip(link), link);
    if (chain.parts_in_a_strip > 0) chains_.push_back(std::move(chain));
  }

  const Listing& listing_;
  const RowAxes& axes_;
  const Thresholds& thresholds_;
  const Grouping groups_;
  std::vector<RowChain> chains_;
  std::vector<Link> open_;  ///< The chain that is growing.
  Link open_sizes_;
  uint32_t kept_alive_ = 0;  ///< Large arrays that were made while it grew, and may wait for it.
  uint32_t open_number_ = 1;
  std::vector<uint32_t> waits_for_;  ///< For a member of a chain, or a view of one, that chain's number.
};

}  // namespace

std::vector<RowChain> find_chains(const Listing& listing, const RowAxes& axes, const Thresholds& thresholds) {
  return Finder(listing, axes, thresholds).run();
}

}  // namespace loomsplit::tape
