#pragma once

#include <bitset>
#include <cstdint>
#include <span>
#include <vector>

#include "partition/target.h"
#include "plan/plan.h"

namespace loomsplit::partition {

using RankSet = std::bitset<kMaxWorkers>;

std::vector<plan::Rank> ranks_in(const RankSet& set);

/// The root if it is in the group, and otherwise the first.
plan::Rank head_of(std::span<const plan::Rank> group, plan::Rank root);

/// What one more message of this size adds to a level of a tree.
double message_us(const LinkCost& link, int64_t bytes);

/// Levels that each join `radix` groups, until all members are in one.
struct Fan {
  size_t radix = 2;
  double microseconds = 0;
};
/// A level takes `level_us`, and `member_us` for each group that it joins to the first.
Fan quickest_fan(size_t members, double level_us, double member_us);

struct Hop {
  plan::Rank from = 0;
  plan::Rank to = 0;
};

/// Edges away from the root. A worker's own edge comes before its children's, and larger subtrees come first.
using Tree = std::vector<Hop>;

/// The quickest tree, by the target's link costs, for a message of this size to reach `members` from `root` or to be
/// gathered from them. Subtrees are aligned runs of members, like the pairs of `add_n`. Equal arguments give equal
/// trees, which is what lets a loop's control ride with its sums and broadcasts.
Tree span(const Target& target, plan::Rank root, RankSet members, int64_t bytes);

}  // namespace loomsplit::partition
