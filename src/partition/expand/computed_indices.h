// Operations whose indices only the run will tell. Each worker that has indices sorts them into a route, and tells each
// owner how many entries it has for it. In each round the owners call for as many as they have room for, and those
// travel in bundles (graph/bundles.h). So a hot place costs time, and no memory. Nothing crosses twice, and what a
// worker names of its own rows isn't packed at all.
//
// Round 0 comes last, and mostly is the only one. The others are a loop before it, so round 0's bundles travel while
// that loop finds out that it isn't needed.
//
// Why the bits stay: each piece first checks its first index that is out of range, in the operation's name. Nothing
// else in the exchange can fail, and its kernels stay inside their arrays whatever they are given.
// - Rows. A route lists each row once, and none that the last route into the same table has brought. An owner divides
//   a reader's list evenly over as many rounds of B as the busier of the two needs. So in a round neither has more
//   than B rows, and one more for each of its partners.
// - Terms. Senders hold consecutive stretches and keep their order, so all their lists for an owner, end to end, are in
//   index order. It calls for the next B of those in each round, and takes the senders in turn. Its own terms need no
//   room, and go in the round in which their turn falls.
#pragma once

#include <memory>

#include "partition/expand/owners_terms.h"
#include "partition/expand/row_lists.h"

namespace loomsplit::partition {

/// Operations with the same indices share their routes, and lookups in one table the rows that they bring.
class Rounds {
 public:
  Rounds(RowLists& lists, OwnersTerms owners_terms);
  Rounds(const Rounds&) = delete;
  Rounds& operator=(const Rounds&) = delete;
  ~Rounds();

  /// Makes the pieces of all the cells that differ from this one only in the pattern's rows, in their order.
  Tiles exchange(const IndexedCell& cell);

  // These two serve known indices, where a list for each pair of workers would be too many.

  /// Gives each reader a table as its value, and its indices as they count in that.
  std::vector<Party> read(const IndexedCell& cell, std::vector<Party> readers, const Owners& owners,
                          const std::vector<Reaches>& named, NodeId value, size_t axis, const Box& box);
  /// For each of the cell's peers, the rows of the senders' values whose indices name its places: so many, in order.
  std::vector<NodeId> bring(const IndexedCell& cell, std::vector<Party> senders, const std::vector<int64_t>& counts);

  struct Shared;

 private:
  std::unique_ptr<Shared> shared_;
};

}  // namespace loomsplit::partition
