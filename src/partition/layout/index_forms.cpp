#include "partition/layout/index_forms.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "graph/factors.h"
#include "graph/scatter_form.h"
#include "graph/validate.h"
#include "partition/common/editor.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

/// The corners of an element, or the points of a stencil, and an axis that is worth dividing.
constexpr int64_t kLongestUnrolledAxis = 27, kShortestLongAxis = 1024;

class Simplifier {
 public:
  explicit Simplifier(Graph& graph) : graph_(graph), editor_(graph) {}

  void run() {
    for_each_node(graph_, [&](NodeId id) {
      const Op op = graph_[id].op;
      if (is_flat_take(graph_, graph_[id])) return editor_.replace(id, flat_take(id));
      if (op == Op::take || has_scatter_form(op)) narrow(id);
      if (op != Op::take && op != Op::ravel_index && !is_scatter(op)) return;
      for (NodeId& operand : graph_[id].operands) operand = editor_.current(operand);
      const Shape& shape = graph_[graph_[id].operands[op == Op::ravel_index ? 0 : 1]].type.shape;
      const size_t axis = outermost_axis(shape);
      if (axis + 1 < shape.size() && shape[axis] <= kLongestUnrolledAxis && shape[axis + 1] >= kShortestLongAxis &&
          graph_[id].pin == kUnpinned && graph_[id].type.elements() > 0) {
        editor_.replace(id, unrolled(id, axis, shape[axis]));
      }
    });
    editor_.finish();
    if (narrowed_) unlist_unread(graph_);
  }

 private:
  void narrow(NodeId id) {
    const Node& indices = graph_[graph_[id].operands[1]];
    if (indices.op != Op::cast || graph_[indices.operands[0]].type.dtype != DType::int32 || indices.type.shape.empty())
      return;
    if (indices.pin != kUnpinned && indices.pin != graph_[id].pin) return;
    graph_[id].operands[1] = indices.operands[0];
    narrowed_ = true;
  }

  NodeId add(NodeId before, Op op, Operands operands, Attrs attrs) {
    Type type = infer_type(graph_, op, operands, attrs);
    return editor_.insert_before(before, {.op = op,
                                          .source = graph_[before].source,
                                          .type = std::move(type),
                                          .operands = std::move(operands),
                                          .attrs = std::move(attrs)});
  }

  NodeId flat_take(NodeId id) {
    const Node node = graph_[id];
    const Shape table = graph_[node.operands[0]].type.shape;
    const int64_t rows = table[axis_of(node)], width = graph_[node.operands[0]].type.elements() / rows;
    const Shape grid{node.type.elements() / width, width};
    const NodeId checked = add(id, Op::ravel_index, {node.operands[1]}, {rows, static_cast<int64_t>(node.op)});
    NodeId places = checked;
    if (width > 1) {
      const NodeId columns = add(id, Op::broadcast, {add(id, Op::iota, {}, {width})}, grid);
      places = add(id, Op::ravel_index, {add(id, Op::reshape, {checked}, grid), columns}, {rows, width});
    }
    const NodeId picked = add(id, Op::take, {add(id, Op::reshape, {node.operands[0]}, {rows * width}), places}, {0});
    return add(id, Op::reshape, {picked}, node.type.shape);
  }

  NodeId unrolled(NodeId id, size_t axis, int64_t count) {
    const Node node = graph_[id];
    Operands results;
    for (int64_t index = 0; index < count; ++index) {
      Operands operands = node.operands;
      for (size_t operand = node.op == Op::ravel_index ? 0 : 1; operand < operands.size(); ++operand) {
        Box box = Box::whole(graph_[operands[operand]].type.shape);
        box.set(axis, index, index + 1);
        operands[operand] = add(id, Op::slice, {operands[operand]}, slice_attrs(box));
      }
      if (is_scatter(node.op) && index > 0) operands[0] = results.back();
      results.push_back(add(id, node.op, operands, node.attrs));
    }
    if (is_scatter(node.op)) return results.back();
    return add(id, Op::concatenate, results, {static_cast<int64_t>(axis + (node.op == Op::take ? axis_of(node) : 0))});
  }

  Graph& graph_;
  Editor editor_;
  bool narrowed_ = false;
};

}  // namespace

void simplify_indices(Graph& graph) { Simplifier(graph).run(); }

void hoist_known_indices(Graph& graph, Patterns& patterns) {
  std::vector<NodeId> root;
  const auto hoist = [&](NodeId id, const auto& hoist_operand) -> void {
    if (std::exchange(graph[id].region, kRootRegion) == kRootRegion) return;
    for (const NodeId operand : graph[id].operands) hoist_operand(operand, hoist_operand);
    root.push_back(id);
  };
  const auto hoist_indices_of = [&](NodeId id) {
    for (const NodeId value : index_operands(graph, graph[id])) {
      if (graph[value].region != kRootRegion && patterns.values().find(value)) hoist(value, hoist);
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
