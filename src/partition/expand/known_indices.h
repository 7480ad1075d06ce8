// Pieces of operations whose indices are known, for which each worker gets just the rows or terms that it needs.
#pragma once

#include "partition/expand/row_lists.h"
#include "partition/layout/pattern.h"

namespace loomsplit::partition {

class KnownIndices {
 public:
  KnownIndices(Pieces& pieces, const Layouts& layouts, Patterns& patterns, const Target& target)
      : pieces_(pieces), layouts_(layouts), patterns_(patterns), lists_(pieces, target) {}

  const Pattern* pattern_of(NodeId id) { return patterns_.of(id); }

  /// `boxes` has the part of each operand that the cell reads, but for the axes that the pattern governs.
  NodeId make_piece(NodeId id, const Pattern& pattern, const Cell& cell, const std::vector<Box>& boxes);

 private:
  class Piece;

  /// What one worker's terms come to, for the rows that they name.
  struct Offer {
    RowTable table;
    NodeId rows = 0;
  };

  Pieces& pieces_;
  const Layouts& layouts_;
  Patterns& patterns_;
  RowLists lists_;
  // What the pieces of an operation share.
  absl::flat_hash_map<std::tuple<NodeId, Box, Rank>, Offer> offers_;
  std::map<std::tuple<const Indices*, const Indices*, Cuts, Cuts>, std::vector<Reaches>> sources_;
};

}  // namespace loomsplit::partition
