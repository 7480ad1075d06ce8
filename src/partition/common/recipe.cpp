#include "partition/common/recipe.h"

#include <algorithm>

#include "base/error.h"
#include "graph/window.h"

namespace loomsplit::partition {
namespace {

/// Neighbouring elements of a reshape's group.
struct GroupRun {
  int64_t begin = 0, end = 0;
  int64_t row = 1;  ///< The elements in one index of the outermost axis along which the run varies.
};

/// Sets the box along these axes to the least that is one run and holds `first` to `last`.
GroupRun run_around(const Shape& axes, const Shape& shape, int64_t elements, int64_t first, int64_t last, Box& box) {
  int64_t row = elements;
  for (const int64_t axis : axes) {
    row /= shape[axis];
    box.set(axis, first / row % shape[axis], last / row % shape[axis] + 1);
    if (box.size[axis] > 1) break;
  }
  return {first / row * row, (last / row + 1) * row, row};
}

GroupRun run_around(const ReshapeGroup& group, const Shape& shape, const Box& wanted, Box& box) {
  int64_t first = 0, last = 0;
  for (const int64_t axis : group.to) {
    first = first * shape[axis] + wanted.start[axis];
    last = last * shape[axis] + wanted.end(axis) - 1;
  }
  return run_around(group.to, shape, group.elements, first, last, box);
}

class Mover {
 public:
  Mover(const Graph& graph, const Node& node, const Box& box) : graph_(graph), node_(node), box_(box) {}

  Recipe finish() && { return std::move(recipe_); }

  void move() {
    switch (node_.op) {
      case Op::shard:
        return read(0, box_);
      case Op::iota:
        return iota();
      case Op::broadcast:
        return broadcast();
      case Op::slice:
        return slice();
      case Op::pad:
        return pad();
      case Op::concatenate:
        return concatenate();
      case Op::reshape:
        return reshape();
      default:
        fail(ErrorKind::internal, "{} doesn't only move data", name_of(node_.op));
    }
  }

  void update() {
    const Window window = window_of(graph_, node_);
    Box part = Box::whole(shape_of(1));
    bool is_constant = true;
    for (size_t axis = 0; axis < box_.rank(); ++axis) {
      const auto [earliest, latest] = starts_along(axis, window);
      is_constant &= constant_start(graph_, node_, axis).has_value();
      part.set(axis, window[axis].first_from(latest, box_.start[axis]),
               std::min(window[axis].first_from(earliest, box_.end(axis)), part.size[axis]));
    }
    if (part.empty()) return read(0, box_);
    if (is_constant && part.size == box_.size) return read(1, part);
    read(0, box_);
    read(1, part);
    apply_window(window, box_, part);
  }

  void look(const Box& within) {
    const Window window = window_of(graph_, node_);
    Box array = within;
    for (size_t axis = 0; axis < box_.rank(); ++axis) {
      const auto [earliest, latest] = starts_along(axis, window);
      const auto [step, shift, span, whole] = window[axis];
      array.set(axis, earliest - shift + box_.start[axis] * step, latest - shift + (box_.end(axis) - 1) * step + 1);
    }
    array = intersection(array, within);
    read(0, array);
    apply_window(window, array, box_);
  }

 private:
  const Shape& shape_of(size_t operand) const { return graph_[node_.operands[operand]].type.shape; }
  void read(size_t operand, const Box& box) { recipe_.ingredients.push_back({node_.operands[operand], box}); }
  void read_integer(int64_t value) { recipe_.ingredients.push_back({.integer = value}); }

  /// To the result so far, and all that was read since.
  void apply(Op op, Attrs attrs = {}) {
    const size_t read = recipe_.ingredients.size();
    recipe_.steps.push_back({op, std::move(attrs), read - std::exchange(used_, read)});
  }

  std::pair<int64_t, int64_t> starts_along(size_t axis, const Window& window) const {
    const std::optional<int64_t> start = constant_start(graph_, node_, axis);
    return {start.value_or(0), start.value_or(window[axis].last_start())};
  }

  /// To these boxes of the array and of the part.
  void apply_window(Window window, const Box& array, const Box& part) {
    for (size_t axis = 0; axis < window.size(); ++axis) {
      const int64_t moved = array.start[axis] - part.start[axis] * window[axis].step;
      if (const std::optional<int64_t> start = constant_start(graph_, node_, axis)) {
        read_integer(*start - moved);
        window[axis] = WindowAxis::stepping(window[axis].step, part.size[axis], array.size[axis]);
      } else {
        recipe_.ingredients.push_back({start_of(node_, axis)});
        window[axis].shift += moved;
      }
    }
    apply(node_.op, window_attrs(node_.op, window, array.size, part.size));
  }

  void iota() {
    apply(Op::iota, box_.size);
    if (box_.start[0] == 0) return;
    read_integer(box_.start[0]);
    apply(Op::add);
  }

  void broadcast() {
    Box from = Box::whole(shape_of(0));
    const size_t added = box_.rank() - from.rank();
    for (size_t axis = 0; axis < from.rank(); ++axis) {
      if (from.size[axis] > 1) from.set(axis, box_.start[added + axis], box_.end(added + axis));
    }
    read(0, from);
    apply(Op::broadcast, box_.size);
  }

  void slice() {
    Box from = box_;
    Progressions within;
    for (size_t axis = 0; axis < box_.rank(); ++axis) {
      const Progression whole = slice_along(node_, axis);
      const int64_t first = whole.at(box_.start[axis]), last = whole.at(box_.end(axis) - 1);
      from.set(axis, std::min(first, last), std::max(first, last) + 1);
      within.push_back({first - from.start[axis], first == last ? 1 : whole.step, box_.size[axis]});
    }
    read(0, from);
    if (!std::ranges::all_of(within, &Progression::is_unbroken)) apply(Op::slice, slice_attrs(within));
  }

  void pad() {
    Box inside = Box::whole(shape_of(0));
    for (size_t axis = 0; axis < box_.rank(); ++axis) inside.start[axis] = padding_along(node_, axis).before;
    const Box part = intersection(box_, inside);
    if (part == box_) return read(0, part.within(inside));
    if (!part.empty()) read(0, part.within(inside));
    read(1, {});
    part.empty() ? apply(Op::broadcast, box_.size) : apply(Op::pad, pad_attrs(part, box_));
  }

  void concatenate() {
    const size_t axis = axis_of(node_);
    Box inside = Box::whole(node_.type.shape);
    inside.size[axis] = 0;
    for (size_t operand = 0; operand < node_.operands.size() && inside.end(axis) < box_.end(axis); ++operand) {
      inside.set(axis, inside.end(axis), inside.end(axis) + shape_of(operand)[axis]);
      const Box part = intersection(box_, inside);
      if (!part.empty()) read(operand, part.within(inside));
    }
    if (recipe_.ingredients.size() > 1) apply(Op::concatenate, {static_cast<int64_t>(axis)});
  }

  /// In each group, the rows that the box touches are one run of elements.
  void reshape() {
    const Shape& from_shape = shape_of(0);
    Box from = Box::whole(from_shape), rows = Box::whole(node_.type.shape), runs;
    Shape fetched_runs;
    for (const ReshapeGroup& group : groups_of(from_shape, node_.type.shape)) {
      const GroupRun made = run_around(group, node_.type.shape, box_, rows);
      const GroupRun fetched = run_around(group.from, from_shape, group.elements, made.begin, made.end - 1, from);
      fetched_runs.push_back(fetched.end - fetched.begin);
      runs.start.push_back(made.begin - fetched.begin);
      runs.size.push_back(made.end - made.begin);
    }
    read(0, from);
    Shape shape = from.size;
    const auto reshape_and_slice = [&](const Shape& reshaped, const Box& kept) {
      if (reshaped != shape) apply(Op::reshape, reshaped);
      if (kept.size != reshaped) apply(Op::slice, slice_attrs(kept));
      shape = kept.size;
    };
    if (runs.size != fetched_runs) reshape_and_slice(fetched_runs, runs);
    reshape_and_slice(rows.size, box_.within(rows));
  }

  const Graph& graph_;
  const Node& node_;
  const Box& box_;
  Recipe recipe_;
  size_t used_ = 0;  ///< Of its ingredients, by its steps so far.
};

}  // namespace

bool shifts_boxes(Op op) { return is_movement(op) && op != Op::transpose; }

Recipe movement_recipe(const Graph& graph, const Node& node, const Box& box) {
  Mover mover(graph, node, box);
  mover.move();
  return std::move(mover).finish();
}

std::optional<Seam> seam_of_reshape(const Graph& graph, const Node& node, const Box& box) {
  const Shape &from = graph[node.operands[0]].type.shape, &to = node.type.shape;
  const std::vector<ReshapeGroup> groups = groups_of(from, to);
  int64_t runs = 1;
  for (const ReshapeGroup& group : groups) {
    for (int64_t outer = 1; const int64_t axis : group.to) {
      if (box.size[axis] < to[axis]) runs *= std::exchange(outer, 1);
      outer *= box.size[axis];
    }
  }
  for (const ReshapeGroup& group : groups) {
    const auto axis = std::ranges::find_if(group.to, [&](int64_t some) { return box.size[some] > 1; });
    if (axis == group.to.end()) continue;
    Box rows = Box::whole(to), read = Box::whole(from);
    const GroupRun made = run_around(group, to, box, rows);
    const GroupRun fetched = run_around(group.from, from, group.elements, made.begin, made.end - 1, read);
    int64_t wanted = 1;
    for (const int64_t some : group.to) wanted *= box.size[some];
    const bool has_gaps = wanted < made.end - made.begin;
    if (fetched.end - fetched.begin - wanted <= (has_gaps ? wanted / 8 : wanted)) continue;
    if (has_gaps && runs > kMostLaps) continue;
    const int64_t before = has_gaps ? box.size[*axis] / 2 : (fetched.begin + fetched.row - made.begin) / made.row;
    return Seam{static_cast<size_t>(*axis), box.start[*axis] + std::clamp<int64_t>(before, 1, box.size[*axis] - 1)};
  }
  return std::nullopt;
}

Recipe update_recipe(const Graph& graph, const Node& node, const Box& box) {
  Mover mover(graph, node, box);
  mover.update();
  return std::move(mover).finish();
}

Recipe window_recipe(const Graph& graph, const Node& node, const Box& box, const Box& within) {
  Mover mover(graph, node, box);
  mover.look(within);
  return std::move(mover).finish();
}

std::vector<Box> operand_boxes(const Graph& graph, const Node& node, const Factors& factors, const Box& cell) {
  std::vector<Box> boxes;
  for (size_t operand = 0; operand < node.operands.size(); ++operand) {
    Box& box = boxes.emplace_back(Box::whole(graph[node.operands[operand]].type.shape));
    for (size_t axis = 0; axis < box.rank(); ++axis) {
      const std::optional<Tie>& tie = factors.operands[operand][axis];
      if (tie) box.set(axis, cell.start[tie->factor], cell.end(tie->factor));
    }
  }
  return boxes;
}

}  // namespace loomsplit::partition
