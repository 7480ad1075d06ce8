#include "partition/expand/known_indices.h"

#include <algorithm>

#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

/// What `once` is asked for. Picking rows along an axis is that axis's number.
enum Purpose : int8_t {
  kWideIndices = -1,
  kNarrowIndices = -2,
  kSegmentIds = -3,
  kDealtStarts = -4,
  kDealtIndices = -5
};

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

NodeId KnownIndices::make_piece(NodeId id, const Pattern& pattern, const Cell& cell, const std::vector<Box>& boxes) {
  const Node node = pieces_.graph()[id];
  if (node.op == Op::sparse_diagonal) return diagonal(node, pattern, cell);
  if (node.op == Op::spmv) {
    const Dealing* dealing = dealing_for(id, pattern);
    return dealing ? dealt_product(id, pattern, *dealing, cell, boxes[3]) : product(node, pattern, cell, boxes);
  }
  return node.op == Op::take ? lookups(node, pattern, cell, boxes) : segments(node, pattern, cell, boxes);
}

NodeId KnownIndices::lookups(const Node& node, const Pattern& pattern, const Cell& cell,
                             const std::vector<Box>& boxes) {
  const size_t axis = axis_of(node), outermost = outermost_axis(pieces_.graph()[node.operands[1]].type.shape);
  const Run rows{boxes[1].start[outermost], boxes[1].end(outermost)};
  const Runs runs = with_small_gaps_filled(pattern.targets_of(rows), node.operands[0], axis, cell.rank);
  const NodeId table = fetch_rows(node.operands[0], axis, boxes[0], runs, cell.rank);
  const NodeId indices = renumbered(node.operands[1], boxes[1], runs, DType::int64, cell.rank);
  return pieces_.emitter().add(Op::take, {table, indices}, node.attrs, cell.rank);
}

NodeId KnownIndices::product(const Node& node, const Pattern& pattern, const Cell& cell,
                             const std::vector<Box>& boxes) {
  const Run rows{cell.box.start[0], cell.box.end(0)}, entries = pattern.entries_of(rows);
  const NodeId x = node.operands[3];
  const Runs runs = with_small_gaps_filled(pattern.targets_of(rows), x, 0, cell.rank);
  const DType narrowest = std::max(entries.size(), size_of(runs)) < INT32_MAX ? DType::int32 : DType::int64;
  const Run bounds{entries.begin, entries.end + 1};
  const Operands operands{
      renumbered(node.operands[0], box_of({rows.begin, rows.end + 1}), {bounds}, narrowest, cell.rank),
      renumbered(node.operands[1], box_of(entries), runs, narrowest, cell.rank),
      pieces_.fetch_dense(node.operands[2], box_of(entries), cell.rank), fetch_rows(x, 0, boxes[3], runs, cell.rank)};
  return pieces_.emitter().add(Op::spmv, operands, {}, cell.rank);
}

NodeId KnownIndices::diagonal(const Node& node, const Pattern& pattern, const Cell& cell) {
  const Run rows{cell.box.start[0], cell.box.end(0)}, entries = pattern.entries_of(rows);
  const DType dtype = pieces_.graph()[node.operands[0]].type.dtype;
  const Operands operands{renumbered(node.operands[0], box_of({rows.begin, rows.end + 1}),
                                     {{entries.begin, entries.end + 1}}, dtype, cell.rank),
                          pieces_.fetch_dense(node.operands[1], box_of(entries), cell.rank),
                          pieces_.fetch_dense(node.operands[2], box_of(entries), cell.rank)};
  const auto [offset, columns] = diagonal_of(node);
  return pieces_.emitter().add(Op::sparse_diagonal, operands, {offset + rows.begin, columns}, cell.rank);
}

/// Dealing moves the entries once, so a loop must use them again and again.
const Dealing* KnownIndices::dealing_for(NodeId id, const Pattern& pattern) {
  const Graph& graph = pieces_.graph();
  const Node& node = graph[id];
  const Layout& layout = *layouts_.of(id);
  const bool is_square = graph[node.operands[3]].type.shape[0] == pattern.rows();
  const bool is_repeated = loop_depth(graph, node.region) > loop_depth(graph, graph[node.operands[2]].region);
  if (!is_square || !is_repeated || layout.size() != 1 || layout[0].factor != 0) return nullptr;
  const auto [found, added] = dealings_.try_emplace({&pattern, layout[0].cuts});
  if (added) found->second = deal_rows(pattern, layout[0].cuts);
  return found->second ? &*found->second : nullptr;
}

NodeId KnownIndices::product_of_hand(const Node& node, const Pattern& pattern, const Hand& hand, const Owners& rows,
                                     const Box& of_x, Rank rank) {
  Emitter& emitter = pieces_.emitter();
  Owners entries = rows;
  for (int64_t& cut : entries.cuts) cut = pattern.entries_of({cut, cut}).begin;
  const auto entries_of = [&](NodeId array) {
    return fetch_rows(array, 0, box_of({}), hand.entries, pieces_.is_spread(array) ? owners_of(array, 0) : entries,
                      rank);
  };
  const NodeId starts = once(node.operands[0], box_of({}), hand.rows, kDealtStarts, rank, [&] {
    std::vector<int32_t> ends{0};
    for (const Run run : hand.rows) {
      for (int64_t row = run.begin; row < run.end; ++row)
        ends.push_back(ends.back() + pattern.entries_of({row, row + 1}).size());
    }
    return emitter.constant({DType::int32, {std::ssize(ends)}},
                            Bytes(reinterpret_cast<const char*>(ends.data()), 4 * ends.size()));
  });
  const NodeId indices = once(node.operands[1], box_of({}), hand.entries, kDealtIndices, rank, [&] {
    return emitter.add(Op::renumber, {entries_of(node.operands[1]), table_of(hand.targets)},
                       {static_cast<int64_t>(DType::int32)}, rank);
  });
  return emitter.add(
      Op::spmv,
      {starts, indices, entries_of(node.operands[2]), fetch_rows(node.operands[3], 0, of_x, hand.targets, rank)}, {},
      rank);
}

/// The products go back to the rows' owners, so that sums over them have the same leaves.
NodeId KnownIndices::dealt_product(NodeId id, const Pattern& pattern, const Dealing& dealing, const Cell& cell,
                                   const Box& of_x) {
  Emitter& emitter = pieces_.emitter();
  const Node node = pieces_.graph()[id];
  const Owners owners{layouts_.of(id)->front().cuts, layouts_.of(id)->front().stride};
  std::vector<NodeId>& products = dealt_products_[id];
  while (products.size() < dealing.size()) {
    products.push_back(
        product_of_hand(node, pattern, dealing[products.size()], owners, of_x, products.size() * owners.stride));
  }
  const Run own{cell.box.start[0], cell.box.end(0)};
  std::vector<int64_t> places(own.size());
  Operands parts;
  for (int64_t place = 0, hand = 0; hand < std::ssize(dealing); ++hand) {
    int64_t before = 0, count = 0;
    for (const Run run : dealing[hand].rows) {
      if (run.begin >= own.end) break;
      before += std::clamp(own.begin, run.begin, run.end) - run.begin;
      for (int64_t row = std::max(run.begin, own.begin); row < std::min(run.end, own.end); ++row, ++count) {
        places[row - own.begin] = place++;
      }
    }
    Box part = cell.box;
    part.set(0, before, before + count);
    if (count > 0) parts.push_back(emitter.slice(products[hand], part, hand * owners.stride));
  }
  return emitter.add(Op::take, {emitter.concatenate(parts, 0, cell.rank), constant({own.size()}, places)}, {0},
                     cell.rank);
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

/// Picking rows one by one costs more than sending a few that aren't read. A part that is already there is kept whole,
/// and so needs no copy.
Runs KnownIndices::with_small_gaps_filled(const Runs& runs, NodeId value, size_t axis, Rank rank) const {
  const Owners owners = owners_of(value, axis);
  Runs filled;
  for_each_part(runs, owners.cuts, [&](size_t part, const Runs& inside) {
    const Run whole{owners.cuts[part], owners.cuts[part + 1]}, all{inside.front().begin, inside.back().end};
    const int64_t most = 2 * size_of(inside);
    const bool is_here = owners.stride > 0 && part * owners.stride == rank;
    for (const Run run : is_here&& whole.size() <= most ? Runs{whole} : all.size() <= most ? Runs{all} : inside) {
      append(filled, run);
    }
  });
  return filled;
}

NodeId KnownIndices::fetch_rows(NodeId value, size_t axis, Box box, const Runs& runs, Rank rank) {
  return fetch_rows(value, axis, std::move(box), runs, owners_of(value, axis), rank);
}

/// Each owner picks out its share, and the reader puts those end to end.
NodeId KnownIndices::fetch_rows(NodeId value, size_t axis, Box box, const Runs& runs, const Owners& owners, Rank rank) {
  box.set(axis, 0, 0);
  if (runs.empty()) return pieces_.fetch(value, box, rank);
  return once(value, box, runs, static_cast<int>(axis), rank, [&] {
    Operands parts;
    for_each_part(runs, owners.cuts, [&](size_t part, Runs inside) {
      Box around = box;
      around.set(axis, inside.front().begin, inside.back().end);
      if (inside.size() == 1) return parts.push_back(pieces_.fetch(value, around, rank));
      // All who read from an owner pick from the same array.
      if (owners.stride > 0) around.set(axis, owners.cuts[part], owners.cuts[part + 1]);
      for (Run& run : inside) run = {run.begin - around.start[axis], run.end - around.start[axis]};
      const Rank owner = owners.stride > 0 ? part * owners.stride : pieces_.is_loadable(value) ? rank : kUnplaced;
      parts.push_back(pick(pieces_.fetch(value, around, owner), axis, inside, owner));
    });
    return pieces_.emitter().concatenate(parts, axis, rank);
  });
}

NodeId KnownIndices::pick(NodeId value, size_t axis, const Runs& runs, Rank rank) {
  constexpr int64_t kShortestCopiedRun = 4;
  if (axis == 0 && size_of(runs) >= kShortestCopiedRun * std::ssize(runs)) {
    return pieces_.emitter().add(Op::take_runs, {value, table_of(runs)}, {size_of(runs)}, rank);
  }
  std::vector<int64_t> rows;
  for (const Run run : runs) {
    for (int64_t row = run.begin; row < run.end; ++row) rows.push_back(row);
  }
  return pieces_.emitter().add(Op::take, {value, constant({std::ssize(rows)}, rows)}, {static_cast<int64_t>(axis)},
                               rank);
}

NodeId KnownIndices::table_of(const Runs& runs) {
  std::vector<int64_t> table;
  for (int64_t before = 0; const Run run : runs)
    table.insert(table.end(), {run.begin, std::exchange(before, before + run.size())});
  return constant({std::ssize(runs), 2}, table);
}

/// The worker does this itself, before its loops, so that the plan holds only the runs.
NodeId KnownIndices::renumbered(NodeId indices, const Box& box, const Runs& runs, DType dtype, Rank rank) {
  if (box.empty()) return pieces_.emitter().constant({dtype, box.size}, {});
  return once(indices, box, runs, dtype == DType::int64 ? kWideIndices : kNarrowIndices, rank, [&] {
    const Operands operands{pieces_.fetch(indices, box, rank), table_of(runs)};
    return pieces_.emitter().add(Op::renumber, operands, {static_cast<int64_t>(dtype)}, rank);
  });
}

NodeId KnownIndices::constant(const Shape& shape, const std::vector<int64_t>& values) {
  return pieces_.emitter().constant(
      {DType::int64, shape}, Bytes(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(int64_t)));
}

}  // namespace loomsplit::partition
