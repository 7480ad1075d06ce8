#include "partition/layout/index_forms.h"

#include "graph/factors.h"
#include "graph/hub_sums.h"
#include "graph/reorder.h"
#include "graph/scatter_form.h"
#include "partition/common/editor.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"
#include "partition/layout/known_values.h"
#include "partition/layout/row_groups.h"
#include "partition/simplify/invariants.h"

namespace loomsplit::partition {
namespace {

class Simplifier {
 public:
  Simplifier(Graph& graph, const KnownInputs& known, const Target& target)
      : graph_(graph), known_(known), target_(target), editor_(graph) {}

  void run() {
    for_each_node(graph_, [&](NodeId id) {
      const Op op = graph_[id].op;
      if (op == Op::take && try_reordering(id)) return;
      if (is_flat_take(graph_, graph_[id])) return editor_.replace(id, flat_take(id));
      if (op == Op::take || has_scatter_form(op)) narrow(id);
      if (op != Op::take && op != Op::ravel_index && !is_scatter(op)) return;
      for (NodeId& operand : graph_[id].operands) operand = editor_.current(operand);
      const Shape& shape = graph_[graph_[id].operands[op == Op::ravel_index ? 0 : 1]].type.shape;
      const size_t axis = outermost_axis(shape);
      if (has_short_outer_axis(shape) && graph_[id].pin == kUnpinned && graph_[id].type.elements() > 0) {
        may_have_hubs(graph_, graph_[id]) ? rewrite_sum(id, axis, shape[axis])
                                          : editor_.replace(id, unrolled(id, axis, shape[axis]));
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

  /// One worker needn't know the groups: a few long rows are one group, once their indices have been checked.
  bool try_reordering(NodeId id) {
    const Node take = graph_[id];
    const int64_t rows = graph_[take.operands[0]].type.shape[0];
    if (axis_of(take) != 0 || graph_[take.operands[1]].type.shape != Shape{rows} || take.type.elements() == 0)
      return false;
    const std::optional<int64_t> size = size_of_own_groups(graph_, take.operands[1]);
    const bool is_one_group = target_.machines.size() == 1 && rows <= kMostReorderedRows &&
                              take.type.bytes() >= rows * kMediumBytes && take.region != kRootRegion;
    if (!size && !is_one_group) return false;
    NodeId picks = editor_.current(take.operands[1]);
    if (graph_[picks].type.dtype != DType::int64)
      picks = editor_.insert_before(id, Op::cast, {picks}, {static_cast<int64_t>(DType::int64)});
    if (!size) picks = editor_.insert_before(id, Op::ravel_index, {picks}, index_check_attrs(rows, Op::take));
    editor_.replace(
        id, editor_.insert_before(id, Op::reorder, {editor_.current(take.operands[0]), picks}, {size.value_or(rows)}));
    return true;
  }

  NodeId flat_take(NodeId id) {
    const Node node = graph_[id];
    const Shape table = graph_[node.operands[0]].type.shape;
    const int64_t rows = table[axis_of(node)], width = graph_[node.operands[0]].type.elements() / rows;
    const Shape grid{node.type.elements() / width, width};
    const NodeId checked =
        editor_.insert_before(id, Op::ravel_index, {node.operands[1]}, index_check_attrs(rows, node.op));
    NodeId places = checked;
    if (width > 1) {
      const NodeId columns =
          editor_.insert_before(id, Op::broadcast, {editor_.insert_before(id, Op::iota, {}, {width})}, grid);
      places = editor_.insert_before(id, Op::ravel_index,
                                     {editor_.insert_before(id, Op::reshape, {checked}, grid), columns}, {rows, width});
    }
    const NodeId picked = editor_.insert_before(
        id, Op::take, {editor_.insert_before(id, Op::reshape, {node.operands[0]}, {rows * width}), places}, {0});
    return editor_.insert_before(id, Op::reshape, {picked}, node.type.shape);
  }

  NodeId row_of(NodeId reader, NodeId value, size_t axis, int64_t index) {
    Box box = Box::whole(graph_[value].type.shape);
    box.set(axis, index, index + 1);
    return editor_.insert_before(reader, Op::slice, {value}, slice_attrs(box));
  }

  NodeId end_to_end(NodeId id, size_t axis, int64_t count) {
    Node node = graph_[id];
    for (NodeId& operand : std::span(node.operands).subspan(1)) {
      Operands rows;
      for (int64_t index = 0; index < count; ++index) rows.push_back(row_of(id, operand, axis, index));
      operand = editor_.insert_before(id, Op::concatenate, rows, {static_cast<int64_t>(axis) + 1});
    }
    return editor_.insert_before(id, node.op, node.operands, node.attrs);
  }

  void rewrite_sum(NodeId id, size_t axis, int64_t count) {
    Patterns patterns(graph_, known_, target_);
    const Indices* indices = patterns.indices_in(graph_[id].operands[1], ScatterForm(graph_, graph_[id]).places);
    if (indices == nullptr || (indices->may_have_hubs() && !indices->is_known())) return;
    if (indices->may_have_hubs()) return editor_.replace(id, end_to_end(id, axis, count));
    graph_[id].attrs = without_hubs(graph_[id].attrs[0]);
    editor_.replace(id, unrolled(id, axis, count));
  }

  NodeId unrolled(NodeId id, size_t axis, int64_t count) {
    const Node node = graph_[id];
    Operands results;
    for (int64_t index = 0; index < count; ++index) {
      Operands operands = node.operands;
      for (size_t operand = node.op == Op::ravel_index ? 0 : 1; operand < operands.size(); ++operand)
        operands[operand] = row_of(id, operands[operand], axis, index);
      if (is_scatter(node.op) && index > 0) operands[0] = results.back();
      results.push_back(editor_.insert_before(id, node.op, operands, node.attrs));
    }
    if (is_scatter(node.op)) return results.back();
    return editor_.insert_before(id, Op::concatenate, results,
                                 {static_cast<int64_t>(axis + (node.op == Op::take ? axis_of(node) : 0))});
  }

  Graph& graph_;
  const KnownInputs& known_;
  const Target& target_;
  Editor editor_;
  bool narrowed_ = false;
};

}  // namespace

void simplify_indices(Graph& graph, const KnownInputs& known, const Target& target) {
  Simplifier(graph, known, target).run();
}

void find_hubs_early(Graph& graph, const Target& target) {
  const auto counts_again = [&](const Node& node) {
    return may_have_hubs(graph, node) &&
           loop_depth(graph, graph[node.operands[1]].region) < loop_depth(graph, node.region);
  };
  if (target.machines.size() > 1 || std::ranges::none_of(graph.nodes, counts_again)) return;
  Editor editor(graph);
  for_each_node(graph, [&](NodeId id) {
    if (!counts_again(graph[id]) || graph[id].op == Op::edge_product) return;
    const NodeId found =
        editor.insert_before(id, Op::find_hubs, {graph[id].operands[1]}, {ScatterForm(graph, graph[id]).places});
    graph[id].operands.push_back(found);
    graph[id].attrs = told_of_hubs(graph[id].attrs[0]);
  });
  editor.finish();
  hoist_invariants(graph, target);
}

void rule_out_hubs(Graph& graph, Patterns& patterns) {
  for_each_node(graph, [&](NodeId id) {
    const Pattern* pattern = may_have_hubs(graph, graph[id]) ? patterns.of(id) : nullptr;
    if (pattern != nullptr && !pattern->is_computed() && !pattern->indices->may_have_hubs())
      graph[id].attrs = without_hubs(graph[id].attrs[0]);
  });
}

}  // namespace loomsplit::partition
