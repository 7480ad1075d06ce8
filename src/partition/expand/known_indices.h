// Pieces of operations whose indices are known, for which each worker gets just the rows that it reads.
#pragma once

#include <map>

#include "partition/expand/pieces.h"
#include "partition/layout/pattern.h"

namespace loomsplit::partition {

class KnownIndices {
 public:
  KnownIndices(Pieces& pieces, const Layouts& layouts, Patterns& patterns)
      : pieces_(pieces), layouts_(layouts), patterns_(patterns) {}

  const Pattern* pattern_of(NodeId id) { return patterns_.of(id); }

  /// `boxes` has the part of each operand that the cell reads, but for the axes that the pattern governs.
  NodeId make_piece(const Node& node, const Pattern& pattern, const Cell& cell, const std::vector<Box>& boxes);

 private:
  /// Where an axis of a value is cut, and the rank of its first part.
  struct Owners {
    Cuts cuts;
    uint32_t stride = 0;
  };

  NodeId lookups(const Node& node, const Pattern& pattern, const Cell& cell, const std::vector<Box>& boxes);
  NodeId product(const Node& node, const Pattern& pattern, const Cell& cell, const std::vector<Box>& boxes);
  NodeId segments(const Node& node, const Pattern& pattern, const Cell& cell, const std::vector<Box>& boxes);

  Owners owners_of(NodeId value, size_t axis) const;
  Runs with_small_gaps_filled(const Runs& runs, NodeId value, size_t axis) const;
  NodeId fetch_rows(NodeId value, size_t axis, Box box, const Runs& runs, Rank rank);
  NodeId renumbered(NodeId indices, const Box& box, const Runs& runs, DType dtype, Rank rank);
  NodeId constant(const Shape& shape, const std::vector<int64_t>& values);
  /// Made outside the loops that `value` is outside of, and once for equal arguments.
  NodeId once(NodeId value, const Box& box, const Runs& runs, int purpose, Rank rank, auto&& make);

  Pieces& pieces_;
  const Layouts& layouts_;
  Patterns& patterns_;
  std::map<std::pair<int, Runs>, uint32_t> variants_;
};

}  // namespace loomsplit::partition
