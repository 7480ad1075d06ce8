#include "partition/simplify/loads.h"

#include "partition/common/editor.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

NodeId load_range(Graph& graph, Editor& editor, NodeId whole, uint64_t offset, const Type& type) {
  Node part = graph[whole];
  part.type = type;
  part.attrs = load_attrs(array_of(part), load_offset(part) + static_cast<int64_t>(offset));
  if (is_embedded(part)) {  // A tape knows nothing of offsets.
    graph.constants.emplace_back(graph.constants[array_of(part)].read(load_offset(part), type.bytes()));
    part.attrs = load_attrs(graph.constants.size() - 1, 0);
  }
  return editor.prepend(kRootRegion, std::move(part));
}

}  // namespace

void narrow_loads(Graph& graph) {
  Editor editor(graph);
  for_each_node(graph, [&](NodeId id) {
    const Op op = graph[id].op;
    if (op != Op::slice && op != Op::reshape) return;
    const NodeId whole = editor.current(graph[id].operands[0]);
    if (!is_ambient(graph[whole])) return;
    const auto offset = op == Op::slice ? contiguous_offset(graph[whole].type, graph[id]) : 0;
    if (offset) editor.replace(id, load_range(graph, editor, whole, *offset, Type(graph[id].type)));
  });
  editor.finish();
}

}  // namespace loomsplit::partition
