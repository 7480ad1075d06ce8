// How a scatter's terms follow, row by row, from what is cheaper to send than they are.
#pragma once

#include "partition/expand/pieces.h"
#include "partition/layout/pattern.h"

namespace loomsplit::partition {

class TermRecipe {
 public:
  enum class Role : uint8_t {
    sent,       ///< Its rows go to their places' owners: once, if no loop changes them.
    looked_up,  ///< A `take` by known indices, which are sent.
    remade,     ///< Each row follows from that row of its operands, and from those that aren't steps.
  };
  struct Step {
    NodeId value = 0;
    Role role = Role::sent;
    absl::InlinedVector<bool, 4> reads_rows;  ///< For each operand of what is remade.
  };

  TermRecipe(const Pieces& pieces, Patterns& patterns, const Node& scatter, NodeId terms);

  /// Each after its operands. The last gives the terms.
  const std::vector<Step>& steps() const { return steps_; }
  /// What travels each time for one term, where so many terms share the rows that they look up.
  double bytes_a_term(double sharing) const;
  /// Of a step that is remade, for so many rows.
  Attrs attrs_of(const Step& step, int64_t rows) const;

 private:
  void visit(NodeId value);
  Step step_for(NodeId value) const;
  bool is_invariant(NodeId value) const;

  const Pieces& pieces_;
  const Graph& graph_;
  Patterns& patterns_;
  uint32_t depth_;
  size_t visits_ = 0;
  std::vector<Step> steps_;
};

}  // namespace loomsplit::partition
