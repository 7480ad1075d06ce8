#include "partition/traffic/slices.h"

#include <absl/container/flat_hash_map.h>

#include "partition/common/editor.h"
#include "partition/common/scales.h"
#include "partition/common/sent_boxes.h"
#include "partition/common/structure.h"
#include "partition/traffic/partial_sums.h"

namespace loomsplit::partition {

namespace {

bool crosses(const Node& reader, const Node& value) { return !is_ambient(value) && value.rank != reader.rank; }

void move_to_producers(Graph& graph) {
  const auto can_move = [&](const Node& reader, const Node& value) {
    return reader.op == Op::slice && frame_of_region(graph, reader.region) == frame_of_region(graph, value.region);
  };
  absl::flat_hash_map<std::pair<NodeId, Rank>, int64_t> bytes_read;
  std::vector<NodeId> slices;
  for_each_node(graph, [&](NodeId id) {
    const Node& reader = graph[id];
    if (!is_work(reader)) return;
    for (const NodeId operand : reader.operands) {
      const Node& value = graph[operand];
      if (!crosses(reader, value)) continue;
      if (can_move(reader, value)) slices.push_back(id);
      bytes_read[{operand, reader.rank}] += (can_move(reader, value) ? reader : value).type.bytes();
    }
  });
  for (const NodeId id : slices) {
    Node& slice = graph[id];
    const Node& value = graph[slice.operands[0]];
    if (bytes_read[{slice.operands[0], slice.rank}] < value.type.bytes()) slice.rank = value.rank;
  }
}

/// The slices of a wide stencil want one, two, three and four of a neighbour's rows. Four travel.
void join_overlapping(Graph& graph) {
  struct Read {
    NodeId reader = 0;
    size_t operand = 0;
  };
  absl::flat_hash_map<NodeId, std::vector<Read>> reads;
  absl::flat_hash_map<std::tuple<NodeId, RegionId, Rank>, SentBoxes> wanted;
  for_each_node(graph, [&](NodeId id) {
    const Node& reader = graph[id];
    for (size_t operand = 0; is_work(reader) && operand < reader.operands.size(); ++operand) {
      const Node& slice = graph[reader.operands[operand]];
      if (slice.op != Op::slice || !crosses(reader, slice) || graph[slice.operands[0]].rank != slice.rank) continue;
      const std::optional<Box> box = box_of_slice(slice);
      if (!box || box->empty()) continue;
      reads[reader.operands[operand]].push_back({id, operand});
      wanted[{slice.operands[0], slice.region, reader.rank}].add(*box);
    }
  });
  if (reads.empty()) return;
  Editor editor(graph);
  absl::flat_hash_map<std::tuple<NodeId, RegionId, Box>, NodeId> sent;
  for_each_node(graph, [&](NodeId id) {
    const auto found = reads.find(id);
    if (found == reads.end()) return;
    const Node slice = graph[id];
    const Box box = *box_of_slice(slice);
    sent.try_emplace({slice.operands[0], slice.region, box}, id);
    for (const auto [reader, operand] : found->second) {
      const Box joined = wanted.at({slice.operands[0], slice.region, graph[reader].rank}).around(box);
      const auto [entry, is_new] = sent.try_emplace({slice.operands[0], slice.region, joined});
      if (is_new) entry->second = editor.insert_before(id, Op::slice, slice.operands, slice_attrs(joined));
      NodeId part = entry->second;
      if (joined != box) {
        part = editor.insert_before(id, Op::slice, {part}, slice_attrs(box.within(joined)));
        graph[part].rank = graph[reader].rank;
      }
      graph[reader].operands[operand] = part;
    }
  });
  editor.finish();
}

/// Such as the activations of a model in `bfloat16`, which each worker gathers for its columns of a product.
void gather_narrow(Graph& graph) {
  Editor editor(graph);
  bool has_changed = false;
  for_each_node(graph, [&](NodeId id) {
    if (graph[id].op != Op::concatenate || graph[id].type.bytes() < kMediumBytes) return;
    const Node whole = graph[id];
    Operands narrow;
    int64_t crossing = 0;
    for (const NodeId part : whole.operands) {
      const Node& cast = graph[part];
      if (cast.op != Op::cast || cast.region != whole.region) return;
      const Node& source = graph[narrow.emplace_back(cast.operands[0])];
      if (!is_for_storage(source.type.dtype) || source.type.bytes() >= cast.type.bytes() ||
          source.type.dtype != graph[narrow[0]].type.dtype || source.rank != cast.rank || source.region != cast.region)
        return;
      crossing += crosses(whole, cast) ? cast.type.bytes() : 0;
    }
    if (kLeastSaving * crossing < whole.type.bytes()) return;
    const NodeId joined = editor.insert_before(id, Op::concatenate, narrow, whole.attrs);
    editor.replace(id, editor.insert_before(id, Op::cast, {joined}, graph[whole.operands[0]].attrs));
    has_changed = true;
  });
  if (has_changed) editor.finish();
}

}  // namespace

void shape_crossings(Graph& graph) {
  gather_narrow(graph);
  move_to_producers(graph);
  join_overlapping(graph);
  for_each_node(graph, [&](NodeId id) {
    Node& node = graph[id];
    if (node.op != Op::add_n || holders_of_terms(graph, node).count() == 1) return;
    node.attrs = all_reduce_attrs(std::exchange(node.op, Op::all_reduce));
  });
}

}  // namespace loomsplit::partition
