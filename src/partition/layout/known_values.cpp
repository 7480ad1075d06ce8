#include "partition/layout/known_values.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <set>

#include "base/error.h"
#include "base/float_environment.h"
#include "graph/factors.h"
#include "graph/scatter_form.h"
#include "kernels/kernel.h"
#include "partition/common/cost.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"
#include "partition/layout/views.h"

namespace loomsplit::partition {
namespace {

/// With so few places, each worker may as well have a table of them all, whatever the indices are.
constexpr int64_t kMostBytesOfFewPlaces = 256 << 10, kFewestTermsAPlace = 64;
// Limits on what is worked out while compiling.
constexpr double kMostNanoseconds = 5e8;
/// Larger indices stay where they are, and workers sort them as they do computed ones.
constexpr int64_t kMostBytes = int64_t{2} << 30;

/// The nodes that a value is made from, each after its operands. None if it can't be known before the run.
std::vector<NodeId> steps_behind(const Graph& graph, NodeId value) {
  std::vector<NodeId> steps;
  absl::flat_hash_set<NodeId> seen;
  const auto visit = [&](NodeId id, const auto& visit_operand) -> bool {
    if (!seen.insert(id).second) return true;
    if (seen.size() > kMostTraced || !(has_kernel(graph[id].op) || is_ambient(graph[id]))) return false;
    for (const NodeId operand : graph[id].operands) {
      if (!visit_operand(operand, visit_operand)) return false;
    }
    steps.push_back(id);
    return true;
  };
  if (!visit(value, visit)) return {};
  int64_t bytes = 0;
  double nanoseconds = 0;
  for (const NodeId id : steps) {
    // Indices that come from measurements differ from run to run, and aren't worth a plan each.
    if (graph[id].op == Op::input && is_inexact(graph[id].type.dtype)) return {};
    if (graph[id].op == Op::map) return {};  // It may never end.
    bytes += graph[id].type.bytes();
    nanoseconds += estimate_nanoseconds(graph, id);
  }
  return bytes <= kMostBytes && nanoseconds <= kMostNanoseconds ? steps : std::vector<NodeId>{};
}

}  // namespace

bool is_flat_take(const Graph& graph, const Node& node) {
  constexpr int64_t kMostColumns = 64;
  if (node.op != Op::take_along_axis || node.pin != kUnpinned || node.type.elements() == 0) return false;
  const Shape& table = graph[node.operands[0]].type.shape;
  const size_t axis = axis_of(node);
  return axis == outermost_axis(table) && node.type.shape[axis] >= kFewElements &&
         node.type.elements() <= kMostColumns * node.type.shape[axis];
}

absl::InlinedVector<NodeId, 2> index_operands(const Graph& graph, const Node& node) {
  if (reads_sparse_matrix(node.op)) return {node.operands[0], node.operands[1]};
  if (node.op == Op::edge_product) return {node.operands[0], node.operands[1]};
  if ((node.op != Op::take && !has_scatter_form(node.op)) || graph[node.operands[1]].type.elements() <= 1) return {};
  if (grid_behind(graph, node)) return {};
  if (node.op == Op::take) return {node.operands[1]};
  const ScatterForm form(graph, node);
  if (form.has_few_points || form.goes_in_turn) return {};
  const bool has_few_places =
      node.type.bytes() <= kMostBytesOfFewPlaces && form.count > kFewestTermsAPlace * form.places;
  if (node.op != Op::tally && form.axes > 0 && !(form.merge && has_few_places)) return {node.operands[1]};
  return {};
}

std::vector<uint32_t> inputs_worth_knowing(const Graph& graph) {
  const bool has_hints = std::ranges::count(graph.nodes, Op::shard, &Node::op) > 0;
  std::set<uint32_t> inputs;
  absl::flat_hash_set<NodeId> seen;
  for_each_node(graph, [&](NodeId id) {
    auto indices = index_operands(graph, graph[id]);
    if (is_flat_take(graph, graph[id])) indices = {graph[id].operands[1]};
    if (indices.empty() || graph[indices.back()].type.elements() < kFewElements) return;
    if (graph[id].pin != kUnpinned && !has_hints) return;
    for (const NodeId value : indices) {
      if (!seen.insert(value).second) continue;
      for (const NodeId step : steps_behind(graph, value)) {
        if (graph[step].op == Op::input) inputs.insert(array_of(graph[step]));
      }
    }
  });
  return {inputs.begin(), inputs.end()};
}

std::optional<ByteView> KnownValues::at_hand(NodeId value) const {
  const Node& node = graph_[value];
  if (node.op == Op::constant) return constant_bytes(graph_, node);
  if (node.op == Op::input) {
    const auto found = inputs_.find(array_of(node));
    return found == inputs_.end() ? std::nullopt : std::optional(found->second);
  }
  const auto found = kept_.find(value);
  return found == kept_.end() ? std::nullopt : std::optional<ByteView>(found->second);
}

bool KnownValues::compute(NodeId value) {
  std::vector<ByteView> operands;
  for (const NodeId operand : graph_[value].operands) operands.push_back(*at_hand(operand));
  try {
    kept_.emplace(value, kernels::evaluate(kernels::signature_of(graph_, value), operands));
    return true;
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::run_failed) throw;
    return false;
  }
}

std::optional<ByteView> KnownValues::find(NodeId value) {
  while (graph_[value].op == Op::reshape || graph_[value].op == Op::shard) value = graph_[value].operands[0];
  if (const auto data = at_hand(value)) return data;
  std::vector<NodeId> steps = steps_behind(graph_, value);
  std::erase_if(steps, [&](NodeId step) { return at_hand(step).has_value(); });
  if (std::ranges::any_of(steps, [&](NodeId step) { return is_ambient(graph_[step]); })) return std::nullopt;
  std::ignore = std::ranges::all_of(steps, [&](NodeId step) { return compute(step); });
  for (const NodeId step : steps) {
    if (step != value) kept_.erase(step);
  }
  return at_hand(value);
}

void hoist_known_indices(Graph& graph, KnownValues& values) {
  std::vector<NodeId> root;
  const auto hoist = [&](NodeId id, const auto& hoist_operand) -> void {
    if (std::exchange(graph[id].region, kRootRegion) == kRootRegion) return;
    for (const NodeId operand : graph[id].operands) hoist_operand(operand, hoist_operand);
    root.push_back(id);
  };
  const auto hoist_indices_of = [&](NodeId id) {
    for (const NodeId value : index_operands(graph, graph[id])) {
      if (graph[value].region != kRootRegion && values.find(value)) hoist(value, hoist);
    }
  };
  for (const NodeId id : graph.regions[kRootRegion].nodes) {
    if (is_control(graph[id])) {
      for (const RegionId inner : regions_of(graph, id)) for_each_node(graph, hoist_indices_of, inner);
    }
    root.push_back(id);
  }
  if (root.size() == graph.regions[kRootRegion].nodes.size()) return;
  for (Region& region : graph.regions)
    std::erase_if(region.nodes, [&](NodeId id) { return graph[id].region == kRootRegion; });
  graph.regions[kRootRegion].nodes = std::move(root);
}

}  // namespace loomsplit::partition
