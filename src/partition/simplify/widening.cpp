#include "partition/simplify/widening.h"

#include <algorithm>

#include "partition/common/editor.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

bool widens(const Graph& graph, const Node& node, const Node& reader) {
  if (node.op != Op::cast || node.pin != reader.pin) return false;
  const Type& narrow = graph[node.operands[0]].type;
  return is_for_storage(narrow.dtype) && narrow.bytes() >= kMediumBytes && narrow.bytes() < node.type.bytes();
}

}  // namespace

void widen_late(Graph& graph) {
  if (std::ranges::none_of(graph.nodes, [&](const Node& node) { return widens(graph, node, node); })) return;
  Editor editor(graph);
  for_each_node(graph, [&](NodeId id) {
    const Node reader = graph[id];
    const bool moves =
        reader.op == Op::transpose || reader.op == Op::reshape || reader.op == Op::slice || reader.op == Op::shard;
    for (size_t k = 0; k < reader.operands.size(); ++k) {
      if (!widens(graph, graph[editor.current(reader.operands[k])], reader)) continue;
      const Node cast = graph[editor.current(reader.operands[k])];
      const NodeId narrow = editor.current(cast.operands[0]);
      if (moves) {
        const NodeId moved = editor.insert_before(id, reader.op, {narrow}, reader.attrs);
        editor.replace(id, editor.insert_before(id, Op::cast, {moved}, cast.attrs));
      } else if (cast.region != reader.region && (is_elementwise(reader.op) || reader.op == Op::matmul)) {
        const NodeId again = editor.insert_before(id, Op::cast, {narrow}, cast.attrs);
        graph[id].operands[k] = again;
      }
    }
  });
  editor.finish();
}

}  // namespace loomsplit::partition
