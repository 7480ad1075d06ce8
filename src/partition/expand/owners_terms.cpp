#include "partition/expand/owners_terms.h"

#include <ranges>

namespace loomsplit::partition {
OwnersTerms::OwnersTerms(const Pieces& pieces, const Layouts& layouts, Patterns& patterns) {
  const auto is_by_rows = [&](NodeId id) {
    const Layout* layout = layouts.of(id);
    return layout != nullptr && layout->size() == 1 && layout->front().factor == 0;
  };
  recipes_ = find_owners_recipes(
      pieces.graph(), patterns, [&pieces](NodeId value) -> const Node& { return pieces.original(value); }, is_by_rows);
  for (const TermRecipe& recipe : recipes_ | std::views::values) {
    for (const NodeId lookup : recipe.lookups()) replaced_.insert(lookup);
  }
}

TermMaker::TermMaker(Pieces& pieces, const TermRecipe& recipe, const Party& owner)
    : pieces_(&pieces), recipe_(&recipe), rank_(owner.rank) {
  for (const TermRecipe::TermNode& step : recipe.steps()) {
    const Operands operands = pieces.original(step.value).operands;
    for (size_t index = 0; index < step.reads_rows.size(); ++index) {
      if (!step.reads_rows[index]) whole_[operands[index]] = pieces.fetch_whole(operands[index], rank_);
    }
    if (step.role != TermRecipe::Role::looked_up) continue;
    const Box own = with(Box::whole(pieces.graph()[operands[0]].type.shape), 0, owner.run);
    tables_[operands[0]] = pieces.fetch_dense(operands[0], own, rank_);
  }
}

NodeId TermMaker::make(Rows rows, NodeId places) const {
  Emitter& emitter = pieces_->emitter();
  const int64_t count = pieces_->graph()[places].type.elements();
  NodeId made = 0;
  for (const TermRecipe::TermNode& step : recipe_->steps()) {
    Node node = pieces_->original(step.value);
    for (size_t index = 0; index < step.reads_rows.size(); ++index)
      node.operands[index] = (step.reads_rows[index] ? rows : whole_).at(node.operands[index]);
    switch (step.role) {
      case TermRecipe::Role::sent:
        made = rows.at(step.twin.value_or(step.value));
        break;
      case TermRecipe::Role::looked_up:
        made = emitter.add(Op::pick, {tables_.at(node.operands[0]), places}, {0}, rank_);
        break;
      case TermRecipe::Role::remade:
        made = emitter.add(node.op, node.operands, recipe_->attrs_of(step, count), rank_);
    }
    rows[step.value] = made;
  }
  return made;
}

}  // namespace loomsplit::partition
