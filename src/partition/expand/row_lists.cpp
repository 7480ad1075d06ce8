#include "partition/expand/row_lists.h"

#include <algorithm>

#include "graph/attributes.h"

namespace loomsplit::partition {
namespace {

size_t depth_of(const Graph& graph, NodeId value) {
  const RegionId region = graph[value].region;
  return region == kRootRegion ? 0 : 1 + depth_of(graph, graph.regions[region].owner);
}

}  // namespace

/// Within a machine, picking a row costs about as much as copying two. Between machines the bytes count.
bool RowLists::is_dense(int64_t count, int64_t span, Rank from, Rank to) const {
  const bool is_far = from != kUnplaced && to != kUnplaced && target_.machines[from] != target_.machines[to];
  return span <= count + (is_far ? count / 8 : count);
}

RowTable RowLists::table_for(NodeId indices, const Reaches& named, const Owners& owners, Rank rank,
                             bool in_whole_parts) {
  const Type type = pieces_.graph()[indices].type;
  RowTable table;
  Attrs marked{owners.cuts.back(), 0, 0};
  for (size_t owner = 0; owner < owners.size(); ++owner) {
    const auto [span, count] = named[owner];
    if (count == 0) continue;
    // A part that is already there needs no copy if it is kept whole.
    const Run whole = part_of(owners.cuts, owner);
    const bool is_whole = in_whole_parts || (owners[owner] == rank && is_dense(count, whole.size(), rank, rank));
    const Run run = is_whole ? whole : span;
    const bool is_listed = !is_dense(count, run.size(), owners[owner], rank);
    if (table.parts.empty()) marked[1] = run.begin;
    marked[2] = run.end;
    if (!is_listed) marked.insert(marked.end(), {run.begin, run.end});
    table.parts.push_back({owner,
                           is_listed ? whole : run,
                           {table.size(), table.size() + (is_listed ? count : run.size())},
                           is_listed ? std::optional<NodeId>(0) : std::nullopt});
  }
  if (table.parts.empty()) return {.indices = pieces_.emitter().constant({DType::int32, type.shape}, {})};
  const bool has_lists = std::ranges::any_of(table.parts, [](const auto& part) { return part.list.has_value(); });
  const int64_t first = marked[1];
  const NodeId marks = add(Op::mark_rows, {has_lists ? indices : pieces_.emitter().integer(first)}, marked, rank);
  for (RowTable::Part& part : table.parts) {
    const int64_t origin = part.rows.begin - first;
    if (part.list)
      part.list = add(Op::list_rows, {marks}, {std::max<int64_t>(origin, 0), part.here.size(), origin}, rank);
  }
  table.indices = add(Op::renumber, {indices, marks}, {marked[0], first}, rank);
  return table;
}

NodeId RowLists::fill(const RowTable& table, const Owners& owners, NodeId value, size_t axis, Box box, Rank rank) {
  box.set(axis, 0, 0);
  if (table.parts.empty()) return pieces_.fetch(value, box, rank);
  Operands parts;
  for (const RowTable::Part& part : table.parts) {
    box.set(axis, part.rows.begin, part.rows.end);
    const Rank at = part.list ? owners[part.owner] : rank;
    const NodeId rows = pieces_.fetch_dense(value, box, at);
    parts.push_back(part.list ? add(Op::pick, {rows, *part.list}, {static_cast<int64_t>(axis)}, at) : rows);
  }
  return concatenate(parts, axis, rank);
}

NodeId RowLists::add(Op op, const Operands& operands, const Attrs& attrs, Rank rank) {
  const uint32_t variant = variants_.try_emplace({op, operands, attrs}, variants_.size() + 1).first->second;
  const NodeId deepest = std::ranges::max(operands, {}, [&](NodeId value) { return depth_of(pieces_.graph(), value); });
  Emitter& emitter = pieces_.emitter();
  return emitter.outside_loops(deepest, [&] {
    return emitter.once({deepest, {}, rank, variant}, [&] { return emitter.add(op, operands, attrs, rank); });
  });
}

NodeId RowLists::slice(NodeId value, size_t axis, Run run, Rank rank) {
  Box box = Box::whole(pieces_.graph()[value].type.shape);
  if (run.size() == box.size[axis]) return value;
  box.set(axis, run.begin, run.end);
  return add(Op::slice, {value}, slice_attrs(box), rank);
}

NodeId RowLists::reshape(NodeId value, const Shape& shape, Rank rank) {
  return shape == pieces_.graph()[value].type.shape ? value : add(Op::reshape, {value}, shape, rank);
}

NodeId RowLists::concatenate(const Operands& parts, size_t axis, Rank rank) {
  return parts.size() == 1 ? parts[0] : add(Op::concatenate, parts, {static_cast<int64_t>(axis)}, rank);
}

NodeId RowLists::constant(const Cuts& cuts) {
  const auto [found, added] = constants_.try_emplace(cuts);
  const ByteView data(reinterpret_cast<const char*>(cuts.data()), cuts.size() * sizeof(int64_t));
  if (added) found->second = pieces_.emitter().constant({DType::int64, {std::ssize(cuts)}}, Bytes(data));
  return found->second;
}

NodeId RowLists::as_int32(NodeId value, Rank rank) {
  if (pieces_.graph()[value].type.dtype == DType::int32) return value;
  return add(Op::cast, {value}, {static_cast<int64_t>(DType::int32)}, rank);
}

}  // namespace loomsplit::partition
