#include "sim/arrays/any_layout.h"

#include <algorithm>

#include "graph/attributes.h"
#include "graph/bundles.h"
#include "graph/prune.h"
#include "partition/expand/expand.h"
#include "partition/layout/column_sort.h"
#include "partition/layout/cuts.h"
#include "partition/layout/index_forms.h"
#include "partition/layout/sparse_products.h"
#include "partition/layout/unknown_matrices.h"
#include "partition/simplify/canonicalize.h"

namespace loomsplit::sim::arrays {
namespace {

using partition::Split;

constexpr uint32_t kMostParts = 5;
constexpr uint32_t kWorkers = kMostParts * kMostParts;

Split random_split(const Factors& factors, bool has_laps, Random& random) {
  Split split;
  uint32_t stride = 1;
  for (size_t factor = 0; factor < factors.size() && split.axes.size() < 2; ++factor) {
    if (!factors[factor].divisible || random.chance(0.45)) continue;
    split.axes.push_back({factor, static_cast<uint32_t>(random.between(2, kMostParts)), stride,
                          has_laps ? random.among({1U, 2U, 3U}) : 1});
    stride *= split.axes.back().parts;
  }
  return split;
}

}  // namespace

void check_any_layout(const Program& program, const Truth& truth, Random& random, Coverage& coverage) {
  Program divided = program;
  if (random.chance(0.5)) partition::canonicalize(divided.graph, {});
  const partition::KnownInputs known = known_inputs(program);
  partition::Target target{.machines = std::vector<uint32_t>(kWorkers),
                           .between_machines = {.latency_us = random.among({0.01, 100.0})},
                           .spare_bytes = random.among<uint64_t>({0, 0, 300, 1 << 20}),
                           .most_gathered_bytes = random.among<uint64_t>({0, UINT64_MAX})};
  const uint32_t on_each = random.among({1U, 2U, 4U, kWorkers});
  for (uint32_t rank = 0; rank < kWorkers; ++rank) target.machines[rank] = rank / on_each;
  const bool is_wide = program.graph.nodes.size() % 4 == 0;
  if (is_wide) target.few_workers = 4;
  for (uint32_t machine = 0; program.graph.nodes.size() % 5 == 0 && machine < kWorkers; ++machine)
    target.speeds.push_back({.pace = machine * on_each % 6 < 3 ? 1.0 + machine : 1});
  partition::Patterns patterns(divided.graph, known, target);
  partition::simplify_indices(divided.graph, known, target);
  if (random.chance(0.5)) partition::hoist_known_indices(divided.graph, patterns.values());
  partition::spell_out_unknown_matrices(divided.graph, patterns);
  partition::find_sparse_products(divided.graph, patterns);
  partition::rule_out_hubs(divided.graph, patterns);
  const size_t unsorted = divided.graph.nodes.size();
  partition::sort_in_columns(divided.graph, patterns);
  coverage.note(Feature::sorted_in_columns, divided.graph.nodes.size() > unsorted);
  const partition::Sites sites(divided.graph, patterns, random.among<int64_t>({1, kMostLaps}));
  std::vector<Split> splits;
  for (const partition::Site& site : sites.sites)
    splits.push_back(random_split(site.factors, site.pattern == nullptr, random));
  for (Split& split : splits) {
    if (is_wide && split.axes.size() == 1) split.axes[0].parts += kMostParts;
  }
  partition::expand(divided.graph, partition::place_cuts(divided.graph, sites, splits, target), patterns, target);
  const Truth found = truth_of_pieces(divided, divided.graph.loops);
  divided.graph = compact(divided.graph);
  coverage.note(Feature::long_sum_in_pieces, std::ranges::count(divided.graph.nodes, Op::partial_sum, &Node::op) > 0);
  coverage.note(Feature::long_product_in_pieces,
                std::ranges::count(divided.graph.nodes, Op::partial_matmul, &Node::op) > 0);

  for (const Node& node : divided.graph.nodes) {
    coverage.note(Feature::known_indices, node.op == Op::list_rows);
    coverage.note(Feature::terms_picked, node.op == Op::find_terms);
    coverage.note(Feature::edges_sorted, node.op == Op::sort_entries);
    coverage.note(Feature::rows_in_rounds, node.op == Op::route_rows);
    coverage.note(Feature::relayed_rows,
                  node.op == Op::renumber && divided.graph[node.operands[0]].op == Op::list_rows);
    coverage.note(Feature::terms_in_rounds, node.op == Op::route_terms);
    coverage.note(Feature::rows_kept, node.op == Op::route_rows && RouteForm::of(node).earlier > 0);
    coverage.note(Feature::regridded, node.op == Op::unpack_boxes);
    coverage.note(Feature::matrix_spelt_out, node.op == Op::check_row);
    coverage.note(Feature::one_term, node.op == Op::apply_terms && TermRound::of(node).has_one_term);
    coverage.note(Feature::owners_terms,
                  node.op == Op::apply_terms && TermRound::of(node).terms == TermRound::Terms::end_to_end);
    coverage.note(Feature::hubs_in_batches, node.op == Op::close_sums);
    coverage.note(Feature::tally_in_pieces, node.op == Op::partial_tally);
    coverage.note(Feature::band, !node.operands.empty() &&
                                     band_of(node.op, node.attrs, divided.graph[node.operands[0]].type.shape.size()));
  }

  const auto error_of = [](const Truth& run) { return run.fault ? run.fault->error : "none"; };
  expect(error_of(found) == error_of(truth), "pieces: the error is '{}', not '{}'", error_of(found), error_of(truth));
  expect(found.logs == truth.logs, "pieces: the logs differ");
  for (const auto& [name, array] : truth.outputs) expect(found.outputs.at(name) == array, "pieces: {} differs", name);
}

}  // namespace loomsplit::sim::arrays
