#include "partition/expand/known_indices.h"

#include <algorithm>

#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

/// What `once` is asked for. Picking rows along an axis is that axis's number.
enum Purpose : int8_t { kWideIndices = -1, kNarrowIndices = -2, kSegmentIds = -3 };

Box box_of(Run run) { return {{run.begin}, {run.size()}}; }

/// Calls `visit(part, runs)` for each part that holds some of the indices.
void for_each_part(const Runs& runs, const Cuts& cuts, auto visit) {
  auto first = runs.begin();
  for (size_t part = 0; part + 1 < cuts.size(); ++part) {
    while (first != runs.end() && first->end <= cuts[part]) ++first;
    Runs inside;
    for (auto run = first; run != runs.end() && run->begin < cuts[part + 1] && cuts[part] < cuts[part + 1]; ++run) {
      inside.push_back({std::max(run->begin, cuts[part]), std::min(run->end, cuts[part + 1])});
    }
    if (!inside.empty()) visit(part, inside);
  }
}

}  // namespace

NodeId KnownIndices::once(NodeId value, const Box& box, const Runs& runs, int purpose, Rank rank, auto&& make) {
  const uint32_t variant = variants_.try_emplace({purpose, runs}, variants_.size() + 1).first->second;
  Emitter& emitter = pieces_.emitter();
  return emitter.outside_loops(value, [&] { return emitter.once({value, box, rank, variant}, make); });
}

NodeId KnownIndices::make_piece(const Node& node, const Pattern& pattern, const Cell& cell,
                                const std::vector<Box>& boxes) {
  if (node.op == Op::spmv) return product(node, pattern, cell, boxes);
  return node.op == Op::take ? lookups(node, pattern, cell, boxes) : segments(node, pattern, cell, boxes);
}

NodeId KnownIndices::lookups(const Node& node, const Pattern& pattern, const Cell& cell,
                             const std::vector<Box>& boxes) {
  const size_t axis = axis_of(node), outermost = outermost_axis(pieces_.graph()[node.operands[1]].type.shape);
  const Run rows{boxes[1].start[outermost], boxes[1].end(outermost)};
  const Runs runs = with_small_gaps_filled(pattern.targets_of(rows), node.operands[0], axis);
  const NodeId table = fetch_rows(node.operands[0], axis, boxes[0], runs, cell.rank);
  const NodeId indices = renumbered(node.operands[1], boxes[1], runs, DType::int64, cell.rank);
  return pieces_.emitter().add(Op::take, {table, indices}, node.attrs, cell.rank);
}

NodeId KnownIndices::product(const Node& node, const Pattern& pattern, const Cell& cell,
                             const std::vector<Box>& boxes) {
  const Run rows{cell.box.start[0], cell.box.end(0)}, entries = pattern.entries_of(rows);
  const NodeId x = node.operands[3];
  const Runs runs = with_small_gaps_filled(pattern.targets_of(rows), x, 0);
  const DType narrowest = std::max(entries.size(), size_of(runs)) < INT32_MAX ? DType::int32 : DType::int64;
  const Run bounds{entries.begin, entries.end + 1};
  const Operands operands{
      renumbered(node.operands[0], box_of({rows.begin, rows.end + 1}), {bounds}, narrowest, cell.rank),
      renumbered(node.operands[1], box_of(entries), runs, narrowest, cell.rank),
      pieces_.fetch_dense(node.operands[2], box_of(entries), cell.rank), fetch_rows(x, 0, boxes[3], runs, cell.rank)};
  return pieces_.emitter().add(Op::spmv, operands, {}, cell.rank);
}

/// The rows that fall into a worker's segments come in their order, so each segment has the same sum.
NodeId KnownIndices::segments(const Node& node, const Pattern& pattern, const Cell& cell,
                              const std::vector<Box>& boxes) {
  Emitter& emitter = pieces_.emitter();
  const Run rows{cell.box.start[0], cell.box.end(0)};
  const Runs& runs = pattern.targets_of(rows);
  const NodeId ids = once(node.operands[1], box_of(rows), runs, kSegmentIds, cell.rank, [&] {
    const NodeId picked = fetch_rows(node.operands[1], 0, box_of({}), runs, cell.rank);
    return emitter.add(Op::sub, {picked, emitter.integer(rows.begin)}, {}, cell.rank);
  });
  const size_t terms = is_scatter(node.op) ? 2 : 0;
  const NodeId data = fetch_rows(node.operands[terms], 0, boxes[terms], runs, cell.rank);
  if (!is_scatter(node.op)) return emitter.add(node.op, {data, ids}, {rows.size()}, cell.rank);
  return emitter.add(node.op, {pieces_.fetch_dense(node.operands[0], boxes[0], cell.rank), ids, data}, node.attrs,
                     cell.rank);
}

/// A value that is whole, or can be loaded anywhere, has one part and no stride.
KnownIndices::Owners KnownIndices::owners_of(NodeId value, size_t axis) const {
  if (const Layout* layout = pieces_.is_spread(value) ? layouts_.of(value) : nullptr) {
    const auto division = std::ranges::find(*layout, axis, &Division::factor);
    if (division != layout->end()) return {division->cuts, division->stride};
  }
  return {{0, pieces_.graph()[value].type.shape[axis]}};
}

/// Picking rows one by one costs more than sending a few that aren't read.
Runs KnownIndices::with_small_gaps_filled(const Runs& runs, NodeId value, size_t axis) const {
  Runs filled;
  for_each_part(runs, owners_of(value, axis).cuts, [&](size_t /*part*/, const Runs& inside) {
    const Run all{inside.front().begin, inside.back().end};
    std::ranges::copy(all.size() <= 2 * size_of(inside) ? Runs{all} : inside, std::back_inserter(filled));
  });
  return filled;
}

/// Each owner picks out its share, and the reader puts those end to end.
NodeId KnownIndices::fetch_rows(NodeId value, size_t axis, Box box, const Runs& runs, Rank rank) {
  Emitter& emitter = pieces_.emitter();
  box.set(axis, 0, 0);
  if (runs.empty()) return pieces_.fetch(value, box, rank);
  return once(value, box, runs, static_cast<int>(axis), rank, [&] {
    const Owners owners = owners_of(value, axis);
    Operands parts;
    for_each_part(runs, owners.cuts, [&](size_t part, const Runs& inside) {
      Box around = box;
      around.set(axis, inside.front().begin, inside.back().end);
      if (inside.size() == 1) return parts.push_back(pieces_.fetch(value, around, rank));
      std::vector<int64_t> rows;
      for (const Run run : inside) {
        for (int64_t row = run.begin; row < run.end; ++row) rows.push_back(row - around.start[axis]);
      }
      const Rank owner = owners.stride > 0 ? part * owners.stride : pieces_.is_loadable(value) ? rank : kUnplaced;
      parts.push_back(emitter.add(Op::take, {pieces_.fetch(value, around, owner), constant({std::ssize(rows)}, rows)},
                                  {static_cast<int64_t>(axis)}, owner));
    });
    return emitter.concatenate(parts, axis, rank);
  });
}

/// The worker does this itself, before its loops, so that the plan holds only the runs.
NodeId KnownIndices::renumbered(NodeId indices, const Box& box, const Runs& runs, DType dtype, Rank rank) {
  if (box.empty()) return pieces_.emitter().constant({dtype, box.size}, {});
  return once(indices, box, runs, dtype == DType::int64 ? kWideIndices : kNarrowIndices, rank, [&] {
    std::vector<int64_t> table;
    for (int64_t before = 0; const Run run : runs)
      table.insert(table.end(), {run.begin, std::exchange(before, before + run.size())});
    const Operands operands{pieces_.fetch(indices, box, rank), constant({std::ssize(runs), 2}, table)};
    return pieces_.emitter().add(Op::renumber, operands, {static_cast<int64_t>(dtype)}, rank);
  });
}

NodeId KnownIndices::constant(const Shape& shape, const std::vector<int64_t>& values) {
  return pieces_.emitter().constant(
      {DType::int64, shape}, Bytes(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(int64_t)));
}

}  // namespace loomsplit::partition
