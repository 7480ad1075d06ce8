#include "partition/expand/pieces.h"

#include <algorithm>

#include "graph/box_runs.h"
#include "partition/common/structure.h"
#include "partition/expand/movement.h"
#include "partition/layout/cuts.h"

namespace loomsplit::partition {
namespace {

/// Bounds the recursion, and the work of one fetch.
constexpr uint8_t kMostViews = 24;

/// A stencil's slices want nearly the same part of a neighbour. Rounding up lets them share one message.
Box rounded_up(Box part, const Shape& tile) {
  for (size_t axis = 0; axis < part.rank(); ++axis) {
    if (4 * part.size[axis] >= 3 * tile[axis]) part.set(axis, 0, tile[axis]);
  }
  return part;
}

}  // namespace

bool Pieces::is_loadable(NodeId value) const { return values_[value].loadable || is_ambient(graph_[value]); }

/// See `find_weights`.
bool Pieces::is_weight(NodeId value) const {
  return values_[value].views > 0 && (graph_[value].op == Op::transpose || graph_[value].op == Op::cast);
}

std::vector<Cell> Pieces::cells_of(NodeId value, const Layouts& layouts) const {
  std::vector<Cell> cells;
  for (const Tile& tile : tiles_of(value)) cells.push_back({tile.box, graph_[tile.node].rank});
  const Layout* layout = layouts.of(value);
  return cells.empty() && layout != nullptr ? partition::cells_of(*layout, graph_[value].type.shape) : cells;
}

void Pieces::store(NodeId value, Tiles tiles) {
  const bool spread = tiles.size() > 1;
  values_[value] = {.tiles = std::move(tiles), .replaced = true, .spread = spread};
}

bool Pieces::see_through(NodeId view) {
  Value value{.views = 1, .replaced = graph_[view].op == Op::shard, .loadable = true};
  for (const NodeId operand : graph_[view].operands) {
    value.views = std::max<uint8_t>(value.views, values_[operand].views + 1);
    value.replaced |= values_[operand].replaced;
    value.loadable &= is_loadable(operand);
    value.spread |= values_[operand].spread;
  }
  if (value.views > kMostViews) return false;
  values_[view] = std::move(value);
  return true;
}

NodeId Pieces::fetch(NodeId value, const Box& box, Rank rank) {
  const Node& node = graph_[value];
  const bool cheaper_made_here =
      (node.op == Op::broadcast || node.op == Op::iota || is_weight(value)) && rank != kUnplaced;
  if (!is_replaced(value) && box.size == node.type.shape && !cheaper_made_here) return value;
  if (box.empty()) return emitter_.constant({node.type.dtype, box.size}, {});
  if (const Tiles& tiles = tiles_of(value); rank < tiles.size() && tiles[rank].box == box) return tiles[rank].node;
  return emitter_.once({value, box, rank, 0}, [&] { return make(value, box, rank); });
}

NodeId Pieces::fetch_dense(NodeId value, const Box& box, Rank rank) {
  return emitter_.outside_loops(value, [&] { return fetch(value, box, rank); });
}

NodeId Pieces::fetch_whole(NodeId value, Rank rank) {
  return is_replaced(value) ? fetch_dense(value, Box::whole(graph_[value].type.shape), rank) : value;
}

NodeId Pieces::pick(NodeId value, const Progressions& axes, Rank rank) {
  return assemble(values_[value].tiles, 0, axes, rank);
}

const Node& Pieces::original(NodeId value) const {
  const auto changed = originals_.find(value);
  return changed == originals_.end() ? graph_[value] : changed->second;
}

NodeId Pieces::make(NodeId value, const Box& box, Rank rank) {
  if (!values_[value].tiles.empty()) {
    if (const std::optional<Tile> held = regrids_.most_of(value, box, rank)) return complete(*held, value, box, rank);
    const std::optional<NodeId> bundled = regrids_.fetch(value, values_[value].tiles, box, rank);
    return bundled ? *bundled : pick(value, progressions_of(box), rank);
  }
  if (is_weight(value)) {
    const Node node = graph_[value];
    Box source = box;
    if (node.op == Op::transpose && node.attrs[0] == 1)
      std::ranges::reverse(source.start), std::ranges::reverse(source.size);
    return emitter_.add(node.op, {fetch_dense(node.operands[0], source, rank)}, node.attrs, rank);
  }
  // A reshaped range becomes an input of its own, of which a worker can load any box.
  const bool is_loaded =
      graph_[value].op == Op::reshape && !is_replaced(value) && array_behind_range(graph_, graph_[value]) != nullptr;
  if (values_[value].views > 0 && !is_loaded) return move_box(*this, value, box, rank);
  return emitter_.outside_loops(value, [&] {
    const Tiles slabs = rank == kUnplaced ? Tiles() : slabs_for(value, box);
    return slabs.empty() ? emitter_.slice(value, box, rank) : assemble(slabs, 0, progressions_of(box), rank);
  });
}

/// A stencil's slices differ only at their rims, so no more than those travels again.
NodeId Pieces::complete(const Tile& held, NodeId value, const Box& box, Rank rank) {
  Box done = intersection(held.box, box);
  NodeId made = emitter_.slice(held.node, done.within(held.box), rank);
  for (size_t axis = box.rank(); axis-- > 0;) {
    Operands parts;
    const auto add_rim = [&](int64_t begin, int64_t end) {
      Box rim = done;
      rim.set(axis, begin, end);
      if (begin < end) parts.push_back(pick(value, progressions_of(rim), rank));
    };
    add_rim(box.start[axis], done.start[axis]);
    parts.push_back(made);
    add_rim(done.end(axis), box.end(axis));
    made = emitter_.concatenate(std::move(parts), axis, rank);
    done.set(axis, box.start[axis], box.end(axis));
  }
  return made;
}

/// To load a box that lies in short runs, a machine fetches all that lies between them. Where that is much more than
/// its share, each worker loads a slab instead, and passes the others their parts.
Tiles Pieces::slabs_for(NodeId value, const Box& box) {
  const Node* array = array_behind_range(graph_, graph_[value]);
  if (array == nullptr || !is_stored(graph_, *array) || target_.machine_count() == 1) return {};
  const Type type = graph_[value].type;
  const int64_t workers = std::ssize(target_.machines);
  const auto is_long = [&](int64_t extent) { return extent >= workers; };
  const size_t axis = std::ranges::find_if(type.shape, is_long) - type.shape.begin();
  if (axis == box.rank() || std::cmp_less_equal(type.bytes(), target_.most_gathered_bytes)) return {};
  Box spanned = Box::whole(type.shape);
  for (size_t outer = 0; outer <= axis; ++outer) spanned.set(outer, box.start[outer], box.end(outer));
  const BoxRuns runs(Box::whole(type.shape), box, size_of(type.dtype));
  const int64_t needed = std::max(box.elements(), type.elements() / workers);
  if (std::cmp_greater_equal(runs.run_bytes(), kLeastStoredRun) || 2 * spanned.elements() < 3 * needed) return {};
  Tiles slabs;
  for (const Cell& slab : partition::cells_of({{axis, 1, even_cuts(type.shape[axis], workers)}}, type.shape)) {
    // A range of an input has no home, so it goes through an operation that does nothing.
    const auto load = [&] {
      return emitter_.add(Op::shard, {emitter_.slice(value, slab.box, slab.rank)}, {}, slab.rank);
    };
    slabs.push_back({slab.box, emitter_.once({value, slab.box, slab.rank, UINT32_MAX}, load)});
  }
  return slabs;
}

/// The tiles agree on the axes before `axis`, along which `axes` count from their start.
NodeId Pieces::assemble(std::span<const Tile> tiles, size_t axis, Progressions axes, Rank rank) {
  if (axis == axes.size()) return cut(tiles[0], axes, rank);
  const auto before = [axis](int64_t index) { return [=](const Tile& tile) { return tile.box.end(axis) <= index; }; };
  const Progression wanted = axes[axis];
  Operands parts;
  for (int64_t done = 0; done < wanted.count; done += axes[axis].count) {
    const auto band = std::ranges::partition_point(tiles, before(wanted.at(done)));
    const auto next = std::partition_point(band, tiles.end(), before(band->box.end(axis)));
    const int64_t first = wanted.at(done) - band->box.start[axis];
    const int64_t room = wanted.step < 0 ? first : band->box.size[axis] - 1 - first;
    const int64_t count = std::min(wanted.count - done, room / std::abs(wanted.step) + 1);
    axes[axis] = {first, count > 1 ? wanted.step : 1, count};
    parts.push_back(assemble({band, next}, axis + 1, axes, rank));
  }
  return emitter_.concatenate(std::move(parts), axis, rank);
}

NodeId Pieces::cut(const Tile& tile, const Progressions& axes, Rank rank) {
  const Rank owner = graph_[tile.node].rank;
  const Node slice{.op = Op::slice, .attrs = slice_attrs(axes)};
  const std::optional<Box> unbroken = box_of_slice(slice);
  if (!unbroken) {
    return emitter_.outside_loops(tile.node, [&] { return emitter_.add(Op::slice, {tile.node}, slice.attrs, owner); });
  }
  const Box& part = *unbroken;
  if (owner == rank) return emitter_.slice(tile.node, part, rank);
  const Box sent = rank == kUnplaced ? part : rounded_up(part, tile.box.size);
  const NodeId arrived = emitter_.outside_loops(tile.node, [&] {
    return emitter_.once({tile.node, sent, owner, 0}, [&] { return emitter_.slice(tile.node, sent, owner); });
  });
  return emitter_.slice(arrived, part.within(sent), rank);
}

}  // namespace loomsplit::partition
