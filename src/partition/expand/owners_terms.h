// Messages along edges often depend on both ends: `segment_sum(f(x[source], x[target]), target)`. Fetching each
// target's row only to send a term back crosses the network twice. So the target's owner works the term out, from its
// own row and from what else it is made of.
//
// Why the bits stay: each term follows from its own rows by operations that can't fail, wherever it is made. The lookup
// keeps its check.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "partition/expand/owners.h"
#include "partition/layout/term_recipe.h"

namespace loomsplit::partition {

/// The scatters by computed indices that are done so.
class OwnersTerms {
 public:
  /// Before anything is expanded.
  OwnersTerms(const Pieces& pieces, const Layouts& layouts, Patterns& patterns);

  const TermRecipe* of(NodeId scatter) const { return recipes_.contains(scatter) ? &recipes_.at(scatter) : nullptr; }
  /// Whether nothing will read this lookup.
  bool replaces(NodeId lookup) const { return replaced_.contains(lookup); }

 private:
  std::map<NodeId, TermRecipe> recipes_;
  absl::flat_hash_set<NodeId> replaced_;
};

/// Follows a recipe on one owner.
class TermMaker {
 public:
  /// By the original value.
  using Rows = absl::flat_hash_map<NodeId, NodeId>;

  /// Fetches all that is the same for every term.
  TermMaker(Pieces& pieces, const TermRecipe& recipe, const Party& owner);

  /// From so many rows of each sent value as there are places, which count from the owner's first.
  NodeId make(Rows rows, NodeId places) const;

 private:
  Pieces* pieces_;
  const TermRecipe* recipe_;
  Rank rank_;
  Rows tables_, whole_;
};

}  // namespace loomsplit::partition
