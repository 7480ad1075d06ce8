// A worker's table of the rows that its indices name, as in PETSc's star forests. The plan has only the sizes of its
// parts. The worker lists the rows itself, outside the loops that don't change its indices, and sends each owner a
// list.
#pragma once

#include <map>

#include "partition/expand/owners.h"

namespace loomsplit::partition {

struct RowTable {
  struct Part {
    size_t owner = 0;
    Run rows;                    ///< With a list, all of the owner's.
    Run here;                    ///< In the table.
    std::optional<NodeId> list;  ///< It counts from the owner's first row.
  };

  std::vector<Part> parts;
  NodeId indices = 0;  ///< The worker's, into the table.

  int64_t size() const { return parts.empty() ? 0 : parts.back().here.end; }
};

class RowLists {
 public:
  RowLists(Pieces& pieces, const Target& target) : pieces_(pieces), target_(target) {}

  const Target& target() const { return target_; }

  /// Whether to send all of `span` things rather than pick `count` of them.
  bool is_dense(int64_t count, int64_t span, Rank from, Rank to) const;

  /// `indices` name the rows that `named` counts. With `in_whole_parts`, a part that has no list is all of an owner's.
  RowTable table_for(NodeId indices, const Reaches& named, const Owners& owners, Rank rank,
                     bool in_whole_parts = false);
  /// Fills the table from a box of a value, whatever that says of `axis`.
  NodeId fill(const RowTable& table, const Owners& owners, NodeId value, size_t axis, Box box, Rank rank);

  /// Adds an operation that can't fail, once, and outside the loops that all its operands are outside of.
  NodeId add(Op op, const Operands& operands, const Attrs& attrs, Rank rank);
  /// These are `add`, unless the operand is already what is asked for.
  NodeId slice(NodeId value, size_t axis, Run run, Rank rank);
  NodeId reshape(NodeId value, const Shape& shape, Rank rank);
  NodeId concatenate(const Operands& parts, size_t axis, Rank rank);
  NodeId as_int32(NodeId value, Rank rank);
  NodeId constant(const Cuts& cuts);

 private:
  Pieces& pieces_;
  const Target& target_;
  absl::flat_hash_map<std::tuple<Op, Operands, Attrs>, uint32_t> variants_;
  std::map<Cuts, NodeId> constants_;
};

}  // namespace loomsplit::partition
