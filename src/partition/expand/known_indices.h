// Pieces of operations whose indices are known, for which each worker gets just the rows that it reads.
#pragma once

#include <map>

#include "partition/expand/pieces.h"
#include "partition/layout/dealing.h"
#include "partition/layout/pattern.h"

namespace loomsplit::partition {

class KnownIndices {
 public:
  KnownIndices(Pieces& pieces, const Layouts& layouts, Patterns& patterns)
      : pieces_(pieces), layouts_(layouts), patterns_(patterns) {}

  const Pattern* pattern_of(NodeId id) { return patterns_.of(id); }

  /// `boxes` has the part of each operand that the cell reads, but for the axes that the pattern governs.
  NodeId make_piece(NodeId id, const Pattern& pattern, const Cell& cell, const std::vector<Box>& boxes);

 private:
  /// Where an axis of a value is cut, and the rank of its first part.
  struct Owners {
    Cuts cuts;
    uint32_t stride = 0;
  };

  NodeId lookups(const Node& node, const Pattern& pattern, const Cell& cell, const std::vector<Box>& boxes);
  NodeId product(const Node& node, const Pattern& pattern, const Cell& cell, const std::vector<Box>& boxes);
  NodeId diagonal(const Node& node, const Pattern& pattern, const Cell& cell);
  NodeId segments(const Node& node, const Pattern& pattern, const Cell& cell, const std::vector<Box>& boxes);

  const Dealing* dealing_for(NodeId id, const Pattern& pattern);
  NodeId product_of_hand(const Node& node, const Pattern& pattern, const Hand& hand, const Owners& rows,
                         const Box& of_x, Rank rank);
  NodeId dealt_product(NodeId id, const Pattern& pattern, const Dealing& dealing, const Cell& cell, const Box& of_x);

  Owners owners_of(NodeId value, size_t axis) const;
  Runs with_small_gaps_filled(const Runs& runs, NodeId value, size_t axis, Rank rank) const;
  NodeId fetch_rows(NodeId value, size_t axis, Box box, const Runs& runs, Rank rank);
  NodeId fetch_rows(NodeId value, size_t axis, Box box, const Runs& runs, const Owners& owners, Rank rank);
  NodeId pick(NodeId value, size_t axis, const Runs& runs, Rank rank);
  NodeId table_of(const Runs& runs);
  NodeId renumbered(NodeId indices, const Box& box, const Runs& runs, DType dtype, Rank rank);
  NodeId constant(const Shape& shape, const std::vector<int64_t>& values);
  /// Made outside the loops that `value` is outside of, and once for equal arguments.
  NodeId once(NodeId value, const Box& box, const Runs& runs, int purpose, Rank rank, auto&& make);

  Pieces& pieces_;
  const Layouts& layouts_;
  Patterns& patterns_;
  std::map<std::pair<int, Runs>, uint32_t> variants_;
  std::map<std::pair<const Pattern*, Cuts>, std::optional<Dealing>> dealings_;
  std::map<NodeId, std::vector<NodeId>> dealt_products_;  ///< One for each hand.
};

}  // namespace loomsplit::partition
