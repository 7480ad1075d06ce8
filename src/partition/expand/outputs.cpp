#include "partition/expand/outputs.h"

#include <algorithm>

#include "partition/layout/cuts.h"

namespace loomsplit::partition {
namespace {

int64_t elements_from(const Shape& shape, size_t axis) {
  return Type{.shape = {shape.begin() + axis, shape.end()}}.elements();
}

/// Appends the boxes that hold a run of elements, in order.
void append_run(const Shape& shape, int64_t begin, int64_t end, Rank rank, std::vector<Cell>& cells) {
  while (begin < end) {
    Box box = Box::whole(shape);
    int64_t rest = begin;
    for (size_t axis = 0;; ++axis) {
      const int64_t row = elements_from(shape, axis + 1), first = rest / row;
      rest %= row;
      const int64_t rows = rest == 0 ? std::min((end - begin) / row, shape[axis] - first) : 0;
      box.set(axis, first, first + std::max<int64_t>(rows, 1));
      if (rows > 0) break;
    }
    begin += box.elements();
    cells.push_back({box, rank});
  }
}

/// Whole rows, of the first axis that gives every worker one.
std::vector<Cell> even_runs(const Shape& shape, uint32_t workers) {
  const int64_t elements = elements_from(shape, 0);
  int64_t row = elements;
  for (size_t axis = 0; axis < shape.size() && row * workers > elements; ++axis) row /= shape[axis];
  const Cuts cuts = even_cuts(elements, workers, row);
  std::vector<Cell> runs;
  for (uint32_t rank = 0; rank < workers; ++rank) append_run(shape, cuts[rank], cuts[rank + 1], rank, runs);
  return runs;
}

/// The runs that the cells of a layout consist of, unless those are too short.
std::vector<Cell> runs_in_place(const Type& type, const std::vector<Cell>& cells) {
  const Shape& shape = type.shape;
  size_t axis = 0;
  for (const Cell& cell : cells) {
    for (size_t later = axis; later < shape.size(); ++later) axis = cell.box.size[later] < shape[later] ? later : axis;
  }
  const int64_t runs_a_row = std::ranges::count_if(cells, [&](const Cell& cell) {
    return std::equal(cell.box.start.begin(), cell.box.start.begin() + axis, cells[0].box.start.begin());
  });
  const int64_t row_bytes = elements_from(shape, axis) * size_of(type.dtype);
  if (row_bytes < type.bytes() && row_bytes < kLeastStoredRun * runs_a_row) return {};

  std::vector<Cell> runs = cells;
  for (size_t outer = 0; outer < axis; ++outer) {
    for (const Cell& cell : std::exchange(runs, {})) {
      for (int64_t index = cell.box.start[outer]; index < cell.box.end(outer); ++index) {
        runs.emplace_back(cell).box.set(outer, index, index + 1);
      }
    }
  }
  std::ranges::sort(runs, {}, [](const Cell& run) { return run.box.start; });
  return runs;
}

}  // namespace

NodeId divide_output(Pieces& pieces, const Layouts& layouts, NodeId value, const Target& target) {
  const Type type = pieces.graph()[value].type;
  if (std::cmp_less_equal(type.bytes(), target.most_gathered_bytes) || type.elements() <= 1 ||
      !pieces.is_spread(value)) {
    return pieces.fetch_whole(value, kUnplaced);
  }
  const std::vector<Cell> cells = pieces.cells_of(value, layouts);
  std::vector<Cell> runs = cells.empty() ? cells : runs_in_place(type, cells);
  if (runs.empty()) runs = even_runs(type.shape, target.machines.size());
  Emitter& emitter = pieces.emitter();
  emitter.set_source(pieces.graph()[value].source);
  Operands parts;
  for (const auto& [box, rank] : runs) {
    parts.push_back(emitter.reshape(pieces.fetch(value, box, rank), {box.elements()}, rank));
  }
  return emitter.reshape(emitter.concatenate(parts, 0, kUnplaced), type.shape, kUnplaced);
}

}  // namespace loomsplit::partition
