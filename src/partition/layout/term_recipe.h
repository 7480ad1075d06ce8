// How a scatter's terms follow, row by row, from what is cheaper to send than they are.
#pragma once

#include <functional>
#include <map>

#include "partition/layout/pattern.h"

namespace loomsplit::partition {

class TermRecipe {
 public:
  enum class Role : uint8_t {
    sent,       ///< Its rows go to their places' owners: once, if no loop changes them.
    looked_up,  ///< A `take` by known indices, which are sent, or by the scatter's own.
    remade,     ///< Each row follows from that row of its operands, and from those that aren't steps.
  };
  struct TermNode {
    NodeId value = 0;
    Role role = Role::sent;
    absl::InlinedVector<bool, 4> reads_rows;  ///< For each operand of what is remade.
    std::optional<NodeId> twin;               ///< An equal value that is sent in its place.
  };

  /// A node as it was before expansion changed its operands.
  using Originals = std::function<const Node&(NodeId)>;

  /// Nothing unless it at least halves the bytes that travel.
  static std::optional<TermRecipe> of(const Graph& graph, Patterns& patterns, NodeId scatter, Originals original);

  /// For computed indices: only what is made from lookups by the scatter's own indices is remade. Nothing unless that
  /// saves bytes, given that those lookups then fetch none.
  static std::optional<TermRecipe> from_own_rows(const Graph& graph, Patterns& patterns, NodeId scatter,
                                                 Originals original);

  /// Those of the steps that have no twin.
  std::vector<NodeId> sent_values() const;
  std::vector<NodeId> lookups() const;
  /// Each after its operands. The last gives the terms.
  const std::vector<TermNode>& steps() const { return steps_; }
  /// What travels each time, as a share of the terms' own bytes.
  double share_sent() const { return share_sent_; }
  /// Of a step that is remade, for so many rows.
  Attrs attrs_of(const TermNode& step, int64_t rows) const;

 private:
  TermRecipe(const Graph& graph, Patterns& patterns, Originals original, uint32_t depth)
      : graph_(graph), patterns_(patterns), original_(std::move(original)), depth_(depth) {}

  /// Where so many terms share the rows that they look up.
  double bytes_a_term(double sharing) const;
  void visit(NodeId value);
  void send_all_but_own_rows();
  bool are_equal(NodeId one, NodeId other) const;
  TermNode step_for(NodeId value) const;
  bool is_invariant(NodeId value) const;

  const Graph& graph_;
  Patterns& patterns_;
  Originals original_;
  uint32_t depth_;
  std::optional<NodeId> own_indices_;
  int64_t places_ = 0;
  double share_sent_ = 1;
  size_t visits_ = 0;
  std::vector<TermNode> steps_;
};

/// By scatter: those by computed indices whose places' owners make the terms, so that their lookups fetch nothing.
/// `is_by_rows` says whether a scatter is divided along its first axis alone, which that needs.
std::map<NodeId, TermRecipe> find_owners_recipes(const Graph& graph, Patterns& patterns,
                                                 const TermRecipe::Originals& original,
                                                 const std::function<bool(NodeId)>& is_by_rows);

}  // namespace loomsplit::partition
