// Pieces of operations whose indices are known, for which each worker gets just the rows or terms that it needs.
#pragma once

#include "partition/expand/row_lists.h"
#include "partition/layout/pattern.h"

namespace loomsplit::partition {

class KnownIndices {
 public:
  explicit KnownIndices(RowLists& lists) : lists_(lists) {}

  NodeId make_piece(const IndexedCell& cell);

 private:
  class Piece;

  /// What one worker's terms come to, for the rows that they name.
  struct Offer {
    RowTable table;
    NodeId rows = 0;
  };

  RowLists& lists_;
  // What the pieces of an operation share.
  absl::flat_hash_map<std::tuple<NodeId, Box, Rank>, Offer> offers_;
  std::map<std::tuple<const Indices*, const Indices*, Cuts, Cuts>, std::vector<Reaches>> sources_;
};

}  // namespace loomsplit::partition
