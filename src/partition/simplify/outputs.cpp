#include "partition/simplify/outputs.h"

#include <algorithm>
#include <span>
#include <utility>

#include "graph/attributes.h"
#include "partition/common/editor.h"

namespace loomsplit::partition {
namespace {

/// Values whose bytes, end to end, are those of `value`.
Operands parts_of(const Graph& graph, NodeId value) {
  NodeId whole = value;
  while (graph[whole].op == Op::reshape) whole = graph[whole].operands[0];
  const Node& node = graph[whole];
  if (node.op != Op::concatenate) return {value};
  const auto outer = std::span(node.type.shape).first(axis_of(node));
  return std::ranges::all_of(outer, [](int64_t extent) { return extent == 1; }) ? node.operands : Operands{value};
}

}  // namespace

void OutputParts::split(Graph& graph, uint64_t most_gathered_bytes) {
  originals_ = std::exchange(graph.outputs, {});
  for (uint32_t output = 0; output < originals_.size(); ++output) {
    const auto& [name, value] = originals_[output];
    const bool large = std::cmp_greater(graph[value].type.bytes(), most_gathered_bytes);
    uint64_t offset = 0;
    for (const NodeId part : large ? parts_of(graph, value) : Operands{value}) {
      graph.outputs.push_back({name, part});
      parts_.push_back({output, offset});
      offset += graph[part].type.bytes();
    }
  }
  if (!std::ranges::equal(graph.outputs, originals_, {}, &NamedValue::node, &NamedValue::node)) unlist_unread(graph);
}

void OutputParts::rejoin(plan::Plan& plan) const {
  plan.graph.outputs = originals_;
  for (plan::WorkerPlan& worker : plan.workers) {
    for (plan::ArrayRange& range : worker.outputs) {
      range.offset = parts_[range.array].offset;
      range.array = parts_[range.array].output;
    }
  }
}

}  // namespace loomsplit::partition
