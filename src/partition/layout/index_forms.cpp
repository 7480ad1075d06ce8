#include "partition/layout/index_forms.h"

#include "graph/factors.h"
#include "graph/scatter_form.h"
#include "partition/common/editor.h"
#include "partition/common/structure.h"
#include "partition/layout/known_values.h"

namespace loomsplit::partition {
namespace {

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
      if (axis + 1 < shape.size() && shape[axis] <= kMostLaps && shape[axis + 1] >= kFewElements &&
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

  NodeId unrolled(NodeId id, size_t axis, int64_t count) {
    const Node node = graph_[id];
    Operands results;
    for (int64_t index = 0; index < count; ++index) {
      Operands operands = node.operands;
      for (size_t operand = node.op == Op::ravel_index ? 0 : 1; operand < operands.size(); ++operand) {
        Box box = Box::whole(graph_[operands[operand]].type.shape);
        box.set(axis, index, index + 1);
        operands[operand] = editor_.insert_before(id, Op::slice, {operands[operand]}, slice_attrs(box));
      }
      if (is_scatter(node.op) && index > 0) operands[0] = results.back();
      results.push_back(editor_.insert_before(id, node.op, operands, node.attrs));
    }
    if (is_scatter(node.op)) return results.back();
    return editor_.insert_before(id, Op::concatenate, results,
                                 {static_cast<int64_t>(axis + (node.op == Op::take ? axis_of(node) : 0))});
  }

  Graph& graph_;
  Editor editor_;
  bool narrowed_ = false;
};

}  // namespace

void simplify_indices(Graph& graph) { Simplifier(graph).run(); }

}  // namespace loomsplit::partition
