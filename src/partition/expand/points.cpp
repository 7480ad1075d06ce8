#include "partition/expand/points.h"

#include "partition/layout/views.h"

namespace loomsplit::partition {
namespace {

/// The places count in row-major order over `grid`. Gives them in the tile instead, with its size for those outside.
NodeId places_within(Pieces& pieces, Op op, NodeId places, const Shape& grid, const Cell& tile) {
  Emitter& emitter = pieces.emitter();
  const auto apply = [&](Op some, NodeId value, int64_t number) {
    return emitter.add(some, {value, emitter.integer(number)}, {}, tile.rank);
  };
  places = emitter.cast(places, DType::int64, tile.rank);
  places =
      emitter.add(Op::ravel_index, {places}, {Type{.shape = grid}.elements(), static_cast<int64_t>(op)}, tile.rank);
  const int64_t outside = tile.box.elements();
  NodeId within = emitter.integer(0);
  for (int64_t axis = std::ssize(grid) - 1, stride = 1; axis >= 0; stride *= tile.box.size[axis--]) {
    const NodeId index = apply(Op::sub, apply(Op::mod, places, grid[axis]), tile.box.start[axis]);
    const Operands bounds{apply(Op::greater_equal, index, 0), apply(Op::less, index, tile.box.size[axis])};
    const Operands choice{emitter.add(Op::bit_and, bounds, {}, tile.rank), apply(Op::mul, index, stride),
                          emitter.integer(outside)};
    within = emitter.add(Op::add, {within, emitter.add(Op::where, choice, {}, tile.rank)}, {}, tile.rank);
    places = apply(Op::floor_div, places, grid[axis]);
  }
  return apply(Op::minimum, within, outside);
}

}  // namespace

std::optional<NodeId> read_points(Pieces& pieces, const Layouts& layouts, NodeId take) {
  const Node node = pieces.graph()[take];
  const std::optional<NodeId> grid = grid_behind(pieces.graph(), node);
  const std::vector<Cell> tiles = grid ? pieces.cells_of(*grid, layouts) : std::vector<Cell>();
  if (tiles.size() < 2) return std::nullopt;
  Emitter& emitter = pieces.emitter();
  const Shape shape = pieces.graph()[*grid].type.shape;
  Operands offers;
  for (const Cell& tile : tiles) {
    const int64_t size = tile.box.elements();
    const NodeId places = places_within(pieces, node.op, pieces.fetch_whole(node.operands[1], tile.rank), shape, tile);
    const NodeId flat = emitter.reshape(pieces.fetch_dense(*grid, tile.box, tile.rank), {size}, tile.rank);
    const NodeId offer = emitter.add(node.op, {flat, places}, with_band(node.attrs, {0, 0, size + 1}), tile.rank);
    offers.push_back(emitter.cast(offer, computed_as(node.type.dtype), tile.rank));
  }
  const Op combiner = node.type.dtype == DType::boolean ? Op::any : Op::add_n;
  const NodeId total = emitter.add(Op::all_reduce, offers, all_reduce_attrs(combiner), tiles[0].rank);
  return emitter.cast(total, node.type.dtype, tiles[0].rank);
}

NodeId write_points(Pieces& pieces, const Node& scatter, const Operands& operands, const Cell& tile) {
  Shape grid = scatter.type.shape;
  Cell indexed = tile;
  for (Shape* axes : {&grid, &indexed.box.start, &indexed.box.size}) axes->resize(indexed_axes(scatter));
  const NodeId places = places_within(pieces, scatter.op, operands[1], grid, indexed);
  return pieces.emitter().add(scatter.op, {operands[0], places, operands[2]},
                              with_band(scatter.attrs, {0, 0, tile.box.size[0] + 1}), tile.rank);
}

}  // namespace loomsplit::partition
