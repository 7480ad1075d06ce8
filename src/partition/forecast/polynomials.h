#pragma once

#include <set>

#include "partition/forecast/equals.h"

namespace loomsplit::partition::forecast {

/// Drafts guesses of what needs the second sums, from sums that the head could make.
class Foreteller {
 public:
  Foreteller(Survey& survey, Equals& equals) : survey_(survey), equals_(equals) {}

  /// Of a total or a scalar. There is none unless each second sum behind it adds up a small polynomial in one scalar.
  std::optional<NodeId> guess(NodeId value);

  /// The totals that are foretold, rather than worked out from other guesses.
  const std::set<NodeId>& foretold() const { return foretold_; }

 private:
  /// `factor` times `coefficient`, times the unknown to the power of `degree`.
  struct Term {
    int degree = 0;
    int factor = 1;
    std::optional<NodeId> coefficient;
  };
  /// Empty if the value is no such polynomial.
  using Polynomial = std::vector<Term>;

  /// A number with twice the digits of a `float64`, as the sum of two.
  struct Wide {
    NodeId high = 0;
    std::optional<NodeId> low;
  };

  std::optional<NodeId> draft_guess(NodeId value);
  std::optional<NodeId> foretell(NodeId total);

  Polynomial polynomial_of(NodeId value);
  Polynomial expand(NodeId value);
  Polynomial as_unknown(NodeId value);
  Polynomial added(const Node& node);
  Polynomial multiplied(NodeId value, Op op, const Attrs& attrs);
  Polynomial divided(NodeId value);
  Polynomial term_by_term(NodeId value, Op op, const Attrs& attrs);
  static Polynomial collected(const Polynomial& terms);

  NodeId evaluate(NodeId total, const Polynomial& sums);
  NodeId widened(NodeId like, NodeId value);
  Wide times(NodeId like, const Wide& one, NodeId other);
  Wide plus(NodeId like, const Wide& one, const Wide& other);

  Survey& survey_;
  Equals& equals_;
  std::vector<NodeId> unknowns_;  ///< Copies of one value.
  std::set<NodeId> foretold_;
  absl::flat_hash_map<NodeId, Polynomial> polynomials_;
  absl::flat_hash_map<NodeId, std::optional<NodeId>> guesses_;
};

}  // namespace loomsplit::partition::forecast
