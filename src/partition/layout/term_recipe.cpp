#include "partition/layout/term_recipe.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

#include "graph/attributes.h"
#include "graph/factors.h"
#include "graph/scatter_form.h"
#include "partition/common/failures.h"
#include "partition/common/scales.h"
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

std::optional<TermRecipe> TermRecipe::of(const Graph& graph, Patterns& patterns, NodeId scatter, Originals original) {
  const Node& node = graph[scatter];
  const Pattern* pattern = patterns.of(scatter);
  if (pattern == nullptr || pattern->kind != Pattern::Kind::terms || !pattern->is_known() ||
      graph[node.operands[1]].type.shape.size() != 1) {
    return std::nullopt;
  }
  const NodeId terms = node.operands[ScatterForm(graph, node).terms];
  TermRecipe recipe(graph, patterns, std::move(original), loop_depth(graph, node.region));
  recipe.visit(terms);
  const Target& target = patterns.target();
  const auto tables = static_cast<double>(target.machine_count() > 1 ? target.machine_count() : target.machines.size());
  const auto entries = static_cast<double>(pattern->entries());
  recipe.share_sent_ = recipe.bytes_a_term(entries / tables) * entries / static_cast<double>(graph[terms].type.bytes());
  const bool pays = recipe.steps_.back().role != Role::sent && 2 * recipe.share_sent_ <= 1;
  return pays ? std::optional(std::move(recipe)) : std::nullopt;
}

std::optional<TermRecipe> TermRecipe::from_own_rows(const Graph& graph, Patterns& patterns, NodeId scatter,
                                                    Originals original) {
  const Node& node = graph[scatter];
  const ScatterForm form(graph, node);
  if (form.axes != 1 || graph[node.operands[1]].type.shape.size() != 1) return std::nullopt;
  TermRecipe recipe(graph, patterns, std::move(original), loop_depth(graph, node.region));
  recipe.own_indices_ = node.operands[1];
  recipe.places_ = form.places;
  recipe.visit(node.operands[form.terms]);
  recipe.send_all_but_own_rows();
  int64_t before = graph[node.operands[form.terms]].type.bytes(), after = 0;
  for (const TermNode& step : recipe.steps_) {
    // A row comes once for all of a worker's indices that name it.
    if (step.role == Role::looked_up) before += graph[step.value].type.bytes() / 2;
  }
  for (const NodeId value : recipe.sent_values())
    after += recipe.is_invariant(value) && recipe.is_invariant(node.operands[1]) ? 0 : graph[value].type.bytes();
  return recipe.steps_.back().role != Role::sent && after < before ? std::optional(std::move(recipe)) : std::nullopt;
}

std::vector<NodeId> TermRecipe::lookups() const {
  std::vector<NodeId> values;
  for (const TermNode& step : steps_) {
    if (step.role == Role::looked_up) values.push_back(step.value);
  }
  return values;
}

void TermRecipe::send_all_but_own_rows() {
  absl::flat_hash_set<NodeId> from_own, needed{steps_.back().value};
  for (TermNode& step : steps_) {
    const bool reads_own =
        step.role == Role::remade &&
        std::ranges::any_of(original_(step.value).operands, [&](NodeId value) { return from_own.contains(value); });
    if (step.role == Role::looked_up || reads_own) {
      from_own.insert(step.value);
    } else {
      step = {step.value};
    }
  }
  for (const TermNode& step : steps_ | std::views::reverse) {
    for (size_t operand = 0; needed.contains(step.value) && operand < step.reads_rows.size(); ++operand) {
      if (step.reads_rows[operand]) needed.insert(original_(step.value).operands[operand]);
    }
  }
  std::erase_if(steps_, [&](const TermNode& step) { return !needed.contains(step.value); });
  for (auto step = steps_.begin(); step != steps_.end(); ++step) {
    const auto twin = std::find_if(steps_.begin(), step, [&](const TermNode& earlier) {
      return step->role == Role::sent && earlier.role == Role::sent && are_equal(earlier.value, step->value);
    });
    if (twin != step) step->twin = twin->value;
  }
}

/// Each reader of a broadcast has one of its own.
bool TermRecipe::are_equal(NodeId one, NodeId other) const {
  for (; one != other; one = original_(one).operands[0], other = original_(other).operands[0]) {
    const Node &a = original_(one), &b = original_(other);
    if (a.op != b.op || a.attrs != b.attrs || (a.op != Op::broadcast && a.op != Op::reshape)) return false;
  }
  return true;
}

std::vector<NodeId> TermRecipe::sent_values() const {
  std::vector<NodeId> values;
  for (const TermNode& step : steps_) {
    if (step.role == Role::sent && !step.twin) values.push_back(step.value);
  }
  return values;
}

bool TermRecipe::is_invariant(NodeId value) const { return loop_depth(graph_, graph_[value].region) < depth_; }

void TermRecipe::visit(NodeId value) {
  if (std::ranges::count(steps_, value, &TermNode::value) > 0) return;
  const TermNode step = ++visits_ > kMostTraced ? TermNode{value} : step_for(value);
  for (size_t operand = 0; operand < step.reads_rows.size(); ++operand) {
    if (step.reads_rows[operand]) visit(original_(value).operands[operand]);
  }
  steps_.push_back(step);
}

TermRecipe::TermNode TermRecipe::step_for(NodeId value) const {
  const Node& node = original_(value);
  if (!has_kernel(node.op) || node.op == Op::iota || node.op == Op::shard || node.rank != kUnplaced ||
      node.type.elements() == 0 || (is_invariant(value) && node.op != Op::broadcast)) {
    return {value};
  }
  if (const Pattern* pattern = patterns_.of(value)) {
    const bool looks_up =
        node.op == Op::take && axis_of(node) == 0 &&
        (own_indices_ ? node.operands[1] == own_indices_ && pattern->size == places_ : pattern->is_known()) &&
        graph_[node.operands[1]].type.shape.size() == 1;
    return {value, looks_up ? Role::looked_up : Role::sent};
  }
  const Factors factors = factors_of(graph_, node);
  if (may_fail(graph_, node) || can_fail(node.op, node.type.dtype) || !factors[0].divisible || factors[0].least > 1 ||
      factors[0].granule > 1)
    return {value};
  TermNode step{value, Role::remade};
  for (const NodeId operand : node.operands) {
    const Ties& ties = factors.operands[step.reads_rows.size()];
    const auto tie = std::ranges::find_if(ties, [](const std::optional<Tie>& tie) { return tie && tie->factor == 0; });
    if (step.reads_rows.emplace_back(tie != ties.end()) &&
        (tie != ties.begin() || (*tie)->offset != 0 || (*tie)->scale != 1 ||
         graph_[operand].type.shape[0] != node.type.shape[0])) {
      return {value};
    }
  }
  return step;
}

double TermRecipe::bytes_a_term(double sharing) const {
  double bytes = 0;
  for (const TermNode& step : steps_) {
    const Node& node = original_(step.value);
    const auto row = static_cast<double>(node.type.bytes()) / static_cast<double>(node.type.shape[0]);
    if (step.role == Role::sent && !is_invariant(step.value)) bytes += row;
    if (step.role == Role::looked_up && !is_invariant(node.operands[0]))
      bytes += std::min(row, static_cast<double>(graph_[node.operands[0]].type.bytes()) / sharing);
  }
  return bytes;
}

Attrs TermRecipe::attrs_of(const TermNode& step, int64_t rows) const {
  const Node& node = original_(step.value);
  if (node.op == Op::slice) {
    Progressions axes = progressions_of(node);
    axes[0].count = rows;
    return slice_attrs(axes);
  }
  Attrs attrs = node.attrs;
  if (node.op == Op::reshape || node.op == Op::broadcast) attrs[0] = rows;
  return attrs;
}

std::map<NodeId, TermRecipe> find_owners_recipes(const Graph& graph, Patterns& patterns,
                                                 const TermRecipe::Originals& original,
                                                 const std::function<bool(NodeId)>& is_by_rows) {
  std::map<NodeId, TermRecipe> recipes;
  // Within a machine, the arithmetic that this adds costs more than the copies that it saves.
  if (patterns.target().machine_count() == 1) return recipes;
  std::vector<uint32_t> reads;
  for_each_node(graph, [&](NodeId id) {
    if (!has_scatter_form(graph[id].op) || !is_by_rows(id)) return;
    if (const Pattern* pattern = patterns.of(id); pattern == nullptr || !pattern->is_computed()) return;
    std::optional<TermRecipe> recipe = TermRecipe::from_own_rows(graph, patterns, id, original);
    if (!recipe) return;
    if (reads.empty()) reads = count_reads(graph);
    if (serves_only_its_scatter(graph, *recipe, reads)) recipes.emplace(id, *std::move(recipe));
  });
  return recipes;
}

}  // namespace loomsplit::partition
