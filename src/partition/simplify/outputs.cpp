#include "partition/simplify/outputs.h"

#include <algorithm>
#include <span>
#include <utility>

#include "graph/attributes.h"
#include "partition/common/editor.h"

namespace loomsplit::partition {
namespace {

NodeId before_reshaping(const Graph& graph, NodeId value) {
  while (graph[value].op == Op::reshape) value = graph[value].operands[0];
  return value;
}

/// Values whose bytes, end to end, are those of `value`.
Operands parts_of(const Graph& graph, NodeId value) {
  const Node& node = graph[before_reshaping(graph, value)];
  if (node.op != Op::concatenate) return {value};
  const auto outer = std::span(node.type.shape).first(axis_of(node));
  if (std::ranges::any_of(outer, [](int64_t extent) { return extent != 1; })) return {value};
  // The reshapes of a `stack` are pinned with it, and would bring every part to that worker.
  Operands parts = node.operands;
  for (NodeId& part : parts) part = before_reshaping(graph, part);
  return parts;
}

}  // namespace

void OutputParts::skip_reshapes(Graph& graph) {
  originals_ = graph.outputs;
  for (NamedValue& output : graph.outputs) {
    while (graph[output.node].op == Op::reshape && graph[output.node].rank == kUnplaced) {
      output.node = graph[output.node].operands[0];
    }
  }
  if (!std::ranges::equal(graph.outputs, originals_, {}, &NamedValue::node, &NamedValue::node)) unlist_unread(graph);
}

void split_outputs(Graph& graph, uint64_t most_gathered_bytes) {
  const std::vector<NamedValue> wholes = std::exchange(graph.outputs, {});
  for (const auto& [name, value] : wholes) {
    const bool large = std::cmp_greater(graph[value].type.bytes(), most_gathered_bytes);
    for (const NodeId part : large ? parts_of(graph, value) : Operands{value}) graph.outputs.push_back({name, part});
  }
  if (!std::ranges::equal(graph.outputs, wholes, {}, &NamedValue::node, &NamedValue::node)) unlist_unread(graph);
}

void OutputParts::rejoin(plan::Plan& plan) const {
  struct Part {
    uint32_t output = 0;
    uint64_t offset = 0;
  };
  std::vector<Part> parts;
  Part next;
  for (const auto& [name, value] : plan.graph.outputs) {
    if (name != originals_[next.output].name) next = {next.output + 1, 0};
    parts.push_back(next);
    next.offset += plan.graph[value].type.bytes();
  }
  plan.graph.outputs = originals_;
  for (plan::WorkerPlan& worker : plan.workers) {
    for (plan::ArrayRange& range : worker.outputs) {
      range.offset = parts[range.array].offset;
      range.array = parts[range.array].output;
    }
  }
}

}  // namespace loomsplit::partition
