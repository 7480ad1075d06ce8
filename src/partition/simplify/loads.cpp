#include "partition/simplify/loads.h"

#include "partition/common/editor.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

NodeId load_range(Graph& graph, Editor& editor, NodeId whole, uint64_t offset, const Type& type) {
  Node part = graph[whole];
  part.type = type;
  part.attrs.resize(2);
  part.attrs[1] += static_cast<int64_t>(offset);
  if (is_embedded(part)) {  // A tape knows nothing of offsets.
    graph.constants.emplace_back(graph.constants[part.attrs[0]].read(load_offset(part), type.bytes()));
    part.attrs = {std::ssize(graph.constants) - 1};
  }
  return editor.prepend(kRootRegion, std::move(part));
}

/// A tile isn't one range, but the rows that it lies in are.
void narrow_to_rows(Graph& graph, Editor& editor, NodeId slice, NodeId whole) {
  const Attrs attrs = graph[slice].attrs;
  Type rows = graph[whole].type;
  const int64_t spanned = (attrs[2] - 1) * attrs[1] + 1;
  if (attrs[1] < 0 || spanned == rows.shape[0]) return;
  const int64_t row_bytes = rows.bytes() / rows.shape[0];
  rows.shape[0] = spanned;
  const NodeId part = load_range(graph, editor, whole, attrs[0] * row_bytes, rows);
  graph[slice].operands[0] = part;
  graph[slice].attrs[0] = 0;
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
    if (offset) {
      editor.replace(id, load_range(graph, editor, whole, *offset, Type(graph[id].type)));
    } else {
      narrow_to_rows(graph, editor, id, whole);
    }
  });
  editor.finish();
}

}  // namespace loomsplit::partition
