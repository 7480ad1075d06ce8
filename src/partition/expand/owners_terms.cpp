#include "partition/expand/owners_terms.h"

#include <algorithm>

#include "graph/scatter_form.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

std::vector<uint32_t> count_reads(const Graph& graph) {
  std::vector<uint32_t> reads(graph.nodes.size());
  for_each_node(graph, [&](NodeId id) {
    for (const NodeId operand : graph[id].operands) ++reads[operand];
  });
  for (const Region& region : graph.regions) {
    for (const NodeId result : region.results) ++reads[result];
  }
  for (const NamedValue& output : graph.outputs) ++reads[output.node];
  return reads;
}

bool serves_only_its_scatter(const Graph& graph, const TermRecipe& recipe, const std::vector<uint32_t>& reads) {
  absl::flat_hash_map<NodeId, uint32_t> within{{recipe.steps().back().value, 1}};
  for (const TermRecipe::TermNode& step : recipe.steps()) {
    for (size_t operand = 0; operand < step.reads_rows.size(); ++operand)
      within[graph[step.value].operands[operand]] += step.reads_rows[operand] ? 1 : 0;
  }
  return std::ranges::all_of(recipe.steps(), [&](const TermRecipe::TermNode& step) {
    return step.role == TermRecipe::Role::sent || within[step.value] == reads[step.value];
  });
}

}  // namespace

OwnersTerms::OwnersTerms(const Pieces& pieces, const Layouts& layouts, Patterns& patterns) {
  // Within a machine, the arithmetic that this adds costs more than the copies that it saves.
  if (pieces.target().machine_count() == 1) return;
  const Graph& graph = pieces.graph();
  std::vector<uint32_t> reads;
  for_each_node(graph, [&](NodeId id) {
    const Layout* layout = has_scatter_form(graph[id].op) ? layouts.of(id) : nullptr;
    if (layout == nullptr || layout->size() != 1 || layout->front().factor != 0) return;
    if (const Pattern* pattern = patterns.of(id); pattern == nullptr || !pattern->is_computed()) return;
    std::optional<TermRecipe> recipe = TermRecipe::from_own_rows(
        graph, patterns, id, [&pieces](NodeId value) -> const Node& { return pieces.original(value); });
    if (!recipe) return;
    if (reads.empty()) reads = count_reads(graph);
    if (!serves_only_its_scatter(graph, *recipe, reads)) return;
    for (const TermRecipe::TermNode& step : recipe->steps()) {
      if (step.role == TermRecipe::Role::looked_up) replaced_.insert(step.value);
    }
    recipes_.emplace(id, *std::move(recipe));
  });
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
