#include "partition/simplify/loads.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "partition/common/editor.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

/// The least box that has all that a slice takes.
Box reach_of(const Node& slice) {
  Box box = Box::whole(slice.type.shape);
  for (size_t axis = 0; axis < box.rank(); ++axis) {
    const Progression indices = slice_along(slice, axis);
    const auto [first, last] = std::minmax({indices.start, indices.at(indices.count - 1)});
    box.set(axis, first, last + 1);
  }
  return box;
}

/// A tape holds a tiny constant itself, and knows nothing of offsets, so that is cut out now.
void embed(Graph& graph, Node& part) {
  const BoxRuns runs = cutout_of(part).value_or(Cutout{part.type.shape, part.type.shape}).runs(part.type.dtype);
  Bytes data;
  for (uint64_t run = 0; run < runs.count(); ++run) {
    data += graph.constants[array_of(part)].read(load_offset(part) + runs.start_of(run), runs.run_bytes());
  }
  part.attrs = load_attrs(graph.constants.size(), 0);
  graph.constants.emplace_back(std::move(data));
}

/// With `outer`, it is cut out of an array of that shape.
NodeId add_load(Graph& graph, Editor& editor, NodeId array, uint64_t offset, Shape shape,
                const std::optional<Shape>& outer) {
  Node part = graph[array];
  part.type.shape = std::move(shape);
  part.attrs = load_attrs(array_of(part), load_offset(part) + static_cast<int64_t>(offset));
  if (outer) set_cutout(part, *outer);
  if (is_embedded(part)) embed(graph, part);
  return editor.prepend(kRootRegion, std::move(part));
}

NodeId load_box(Graph& graph, Editor& editor, NodeId array, const Box& box) {
  const Type whole = graph[array].type;
  const BoxRuns runs(Box::whole(whole.shape), box, size_of(whole.dtype));
  return add_load(graph, editor, array, runs.start_of(0), box.size,
                  runs.count() > 1 ? std::optional(whole.shape) : std::nullopt);
}

/// The slices are of one array, and on one worker.
void narrow(Graph& graph, Editor& editor, NodeId array, const std::vector<NodeId>& slices) {
  absl::flat_hash_map<Box, std::optional<NodeId>> loads;
  Box around = reach_of(graph[slices[0]]);
  int64_t elements = 0;
  for (const NodeId slice : slices) {
    const Box box = reach_of(graph[slice]);
    around = hull(around, box);
    if (loads.try_emplace(box).second) elements += box.elements();
  }
  for (const NodeId slice : slices) {
    const Box box = around.elements() <= elements ? around : reach_of(graph[slice]);
    if (box.size == graph[array].type.shape) continue;
    std::optional<NodeId>& load = loads[box];
    if (!load) load = load_box(graph, editor, array, box);
    if (box_of_slice(graph[slice]) == box) {
      editor.replace(slice, *load);
      continue;
    }
    Progressions axes = progressions_of(graph[slice]);
    for (size_t axis = 0; axis < axes.size(); ++axis) axes[axis].start -= box.start[axis];
    for (Progression& axis : axes) axis.step = axis.count == 1 ? 1 : axis.step;
    graph[slice].operands = {*load};
    graph[slice].attrs = slice_attrs(axes);
  }
}

}  // namespace

void name_input_ranges(Graph& graph) {
  Editor editor(graph);
  for_each_node(graph, [&](NodeId id) {
    const Op op = graph[id].op;
    if (op != Op::slice && op != Op::reshape) return;
    const NodeId whole = editor.current(graph[id].operands[0]);
    if (!is_ambient(graph[whole])) return;
    const auto offset = op == Op::slice ? contiguous_offset(graph[whole].type, graph[id]) : 0;
    if (offset) editor.replace(id, add_load(graph, editor, whole, *offset, graph[id].type.shape, std::nullopt));
  });
  editor.finish();
}

void choose_loads(Graph& graph) {
  std::map<std::pair<NodeId, Rank>, std::vector<NodeId>> slices;
  absl::flat_hash_set<std::pair<NodeId, Rank>> read_whole;
  for_each_node(graph, [&](NodeId id) {
    const Node& reader = graph[id];
    for (const NodeId array : reader.operands) {
      if (!is_stored(graph, graph[array])) continue;
      if (reader.op == Op::slice && reader.type.elements() > 0) {
        slices[{array, reader.rank}].push_back(id);
      } else {
        read_whole.insert({array, reader.rank});
      }
    }
  });
  Editor editor(graph);
  for (const auto& [reader, nodes] : slices) {
    if (!read_whole.contains(reader)) narrow(graph, editor, reader.first, nodes);
  }
  editor.finish();
}

}  // namespace loomsplit::partition
