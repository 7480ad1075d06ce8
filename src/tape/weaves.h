// A pipeline's steps as one loop. A core that does them one after another reads, computes and writes by turns. In one
// loop it does all three at once, and what a step hands to the next stays in registers. See journal/weaves.md.
//
// Why the bits stay: steps are woven only if each needs no new result of the others but that at its own point. So
// their points can be done in any order, each by the same operations. A total's terms keep their lanes and order.
#pragma once

#include <span>

#include "tape/far_arrays.h"

namespace loomsplit::tape {

/// A woven formula has any number of totals, so only generated code can run it. This instruction adds its operand to
/// the total that goes to argument `store`. `Formula::totals` names one of them.
constexpr Op kAddToTotal = Op::sum;

/// Which steps of a pipeline can be woven.
class Weaver {
 public:
  /// Steps `first` to `end`. Its strands are those that cover most of the domain. The others do the edges.
  struct Group {
    uint32_t first = 0, end = 0;
    std::vector<uint32_t> strands;
  };
  struct Woven {
    Formula formula;
    FarArguments far;
  };

  explicit Weaver(const Pipeline& pipeline);

  /// The planes by which the step runs ahead. One that only empties rings does so as soon as they are filled.
  int64_t lead_of(uint32_t step) const { return leads_[step]; }
  /// Each has several strands.
  const std::vector<Group>& groups() const { return groups_; }

  /// `strands` are the group's, cut to the same columns. The result takes all their arguments, in turn.
  Woven weave(const Group& group, std::span<const Woven> strands) const;

 private:
  struct Ring {
    int64_t offset = 0, lead = 0;
    uint32_t last_writer = 0, last_reader = 0;
    bool has_late_readers = false;  ///< Which come to a plane after the time at which it is written.
  };

  void find_rings();
  void find_groups();
  bool is_fresh(uint32_t step, const Pipeline::Argument& argument) const;
  bool needs_neighbours(uint32_t step, const Group& group) const;
  bool matches(const Formula& formula, const Group& group) const;

  const Pipeline& pipeline_;
  std::map<uint32_t, Ring> rings_;
  std::vector<int64_t> leads_;
  std::vector<Group> groups_;
};

}  // namespace loomsplit::tape
