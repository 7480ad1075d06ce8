#include "graph/layout_rules.h"

#include <algorithm>

#include "graph/attributes.h"
#include "graph/map_form.h"
#include "graph/scatter_form.h"
#include "graph/sum_order.h"
#include "graph/window.h"

namespace loomsplit {

Factors factors_of_choice(const Shape& shape, size_t sources) {
  Factors result;
  Ties ties;
  for (const int64_t extent : shape) {
    ties.push_back(Tie{result.size()});
    result.factors.push_back({extent, true});
  }
  result.operands.assign(sources, ties);
  return result;
}

std::vector<ReshapeGroup> groups_of(const Shape& from, const Shape& to) {
  std::vector<ReshapeGroup> groups;
  int64_t from_elements = 1, to_elements = 1;
  for (int64_t a = 0, b = 0; a < std::ssize(from) || b < std::ssize(to);) {
    const bool takes_from = a < std::ssize(from) && from_elements <= to_elements;
    const int64_t axis = takes_from ? a++ : b++, extent = (takes_from ? from : to)[axis];
    if (extent == 1) continue;
    if (from_elements == to_elements) groups.emplace_back();
    (takes_from ? groups.back().from : groups.back().to).push_back(axis);
    (takes_from ? from_elements : to_elements) *= extent;
    if (takes_from) groups.back().elements *= extent;
  }
  return groups;
}

Factors factors_of_reshape(const Shape& from, const Shape& to, int64_t most_laps) {
  Factors result{.operands = {Ties(from.size())}};
  for (const int64_t extent : to) result.factors.push_back({extent});
  if (Type{.shape = to}.elements() == 0) return result;
  // An axis, and how many indices of it the group has in all its laps.
  const auto tied_among = [&](const Shape& axes, const Shape& shape) {
    std::pair tied(axes[0], shape[axes[0]]);
    for (int64_t laps = 1; const int64_t axis : axes) {
      if (laps <= most_laps && shape[axis] > tied.second) tied = {axis, laps * shape[axis]};
      laps *= shape[axis];
    }
    return tied;
  };
  for (const ReshapeGroup& group : groups_of(from, to)) {
    const auto [axis, read] = tied_among(group.from, from);
    const auto [factor, made] = tied_among(group.to, to);
    result.factors[factor].divisible = true;
    result.operands[0][axis] =
        Tie{static_cast<size_t>(factor), 0, static_cast<double>(read) / static_cast<double>(made)};
  }
  return result;
}

size_t outermost_axis(const Shape& shape) {
  return std::ranges::find_if(shape, [](int64_t extent) { return extent > 1; }) - shape.begin();
}

namespace layout_rules {
namespace {

const Shape& shape_of(const Graph& graph, const Node& node, size_t operand) {
  return graph[node.operands[operand]].type.shape;
}

/// Makes the factor divisible, and ties an operand's axis to it.
void tie(Factors& factors, size_t operand, size_t axis, const Tie& to) {
  factors.factors[to.factor].divisible = true;
  factors.operands[operand][axis] = to;
}

void tie_in_turn(Factors& factors, size_t axis, size_t factor) {
  factors.factors[factor].in_turn = true;
  factors.operands[0][axis] = Tie{factor};
}

size_t add_reduced(Factors& factors, int64_t extent) {
  factors.factors.push_back({extent});
  return factors.size() - 1;
}

/// All but the last `skipped` axes, lined up at the end as in broadcasting.
void tie_broadcast(const Graph& graph, const Node& node, Factors& factors, size_t skipped = 0) {
  const size_t rank = node.type.shape.size();
  for (size_t factor = 0; factor + skipped < rank; ++factor) factors.factors[factor].divisible = true;
  for (size_t operand = 0; operand < node.operands.size(); ++operand) {
    const Shape& shape = shape_of(graph, node, operand);
    for (size_t axis = 0; axis + skipped < shape.size(); ++axis) {
      if (shape[axis] > 1) tie(factors, operand, axis, {rank - shape.size() + axis});
    }
  }
}

/// For an axis that indices lead to.
Tie through(Tie::Through way, const Factors& factors, size_t factor, int64_t extent) {
  return {factor, 0, static_cast<double>(extent) / static_cast<double>(std::max<int64_t>(factors[factor].extent, 1)),
          way};
}

/// Looking up a few rows needn't gather them all: each owner offers what it has, and the offers are added.
void tie_if_few(const Graph& graph, const Node& node, Factors& factors, size_t axis) {
  constexpr int64_t kLeastSaving = 4;
  const Type& table = graph[node.operands[0]].type;
  if (kLeastSaving * node.type.elements() <= table.elements()) {
    tie(factors, 0, axis, {add_reduced(factors, table.shape[axis])});
  }
}

/// Whether the indices come from a search along an axis that is no longer than this, and so are in range.
bool are_positions(const Graph& graph, NodeId indices, int64_t extent) {
  while (graph[indices].op == Op::reshape || graph[indices].op == Op::slice || graph[indices].op == Op::broadcast) {
    indices = graph[indices].operands[0];
  }
  const Node& search = graph[indices];
  if (search.op == Op::top_k) return shape_of(graph, search, 0).back() <= extent;
  const bool locates = search.op == Op::argmax || search.op == Op::argmin || search.op == Op::argsort;
  return locates && shape_of(graph, search, 0)[axis_of(search)] <= extent;
}

/// Whether a window can move so little that its elements are always near the same ones of the array.
bool stays_near(const WindowAxis& along) { return 4 * along.last_start() <= along.span; }

}  // namespace

void whole(const Graph& /*graph*/, const Node& /*node*/, Factors& /*factors*/) {}

void elementwise(const Graph& graph, const Node& node, Factors& factors) { tie_broadcast(graph, node, factors); }

void reduce(const Graph& graph, const Node& node, Factors& factors) {
  const Shape& shape = shape_of(graph, node, 0);
  const Attrs reduced = is_reduction(node.op) ? node.attrs : Attrs{static_cast<int64_t>(axis_of(node))};
  const bool rounds = node.op == Op::sum && is_float(node.type.dtype);
  const std::optional<Shape> leaf = rounds ? leaf_of_sum(shape, reduced) : Shape(shape.size(), 1);
  for (size_t axis = 0, kept = 0; axis < shape.size(); ++axis) {
    if (std::ranges::count(reduced, axis) == 0) {
      // With one element left, the summed axis before it would become a row, which has another order.
      if (rounds && kept < axis) factors.factors[kept].least = 2;
      tie(factors, 0, axis, {kept++});
    } else if (const size_t factor = add_reduced(factors, shape[axis]); leaf) {
      factors.factors[factor].granule = (*leaf)[axis];
      tie(factors, 0, axis, {factor});
    } else if (reduced.size() == 1 && Type{.shape = {shape.begin() + axis + 1, shape.end()}}.elements() > 1) {
      tie_in_turn(factors, axis, factor);
    }
  }
}

void along_axis(const Graph& /*graph*/, const Node& node, Factors& factors) {
  for (size_t axis = 0; axis < node.type.shape.size(); ++axis) {
    if (axis != axis_of(node)) tie(factors, 0, axis, {axis});
  }
  if (node.op != Op::cumsum) return;
  tie_in_turn(factors, axis_of(node), axis_of(node));
  factors.factors[axis_of(node)].is_exact = !is_float(node.type.dtype);
}

void top_k(const Graph& graph, const Node& node, Factors& factors) {
  const Shape& shape = shape_of(graph, node, 0);
  tie_broadcast(graph, node, factors, 1);
  tie(factors, 0, shape.size() - 1, {add_reduced(factors, shape.back())});
}

void matmul(const Graph& graph, const Node& node, Factors& factors) {
  const Shape &a = shape_of(graph, node, 0), &b = shape_of(graph, node, 1);
  const size_t rank = node.type.shape.size();
  tie_broadcast(graph, node, factors, 2);
  tie(factors, 0, a.size() - 2, {rank - 2});
  tie(factors, 1, b.size() - 1, {rank - 1});
  factors.factors[rank - 1].least = 2;  // One column is a dot product, which has another order.
  const size_t inner = add_reduced(factors, a.back());
  if (const std::optional<int64_t> leaf = is_float(node.type.dtype) ? leaf_of_product(a, b) : 1) {
    factors.factors[inner].granule = *leaf;
    tie(factors, 0, a.size() - 1, {inner});
    tie(factors, 1, b.size() - 2, {inner});
  }
}

void matrices(const Graph& graph, const Node& node, Factors& factors) {
  tie_broadcast(graph, node, factors, 2);
  if (node.op == Op::solve_triangular) tie(factors, 1, factors.size() - 1, {factors.size() - 1});
}

void blocks(const Graph& /*graph*/, const Node& node, Factors& factors) {
  for (size_t operand = 0; operand < node.operands.size(); ++operand) tie(factors, operand, 0, {0});
}

void searchsorted(const Graph& /*graph*/, const Node& node, Factors& factors) {
  for (size_t axis = 0; axis < node.type.shape.size(); ++axis) tie(factors, 1, axis, {axis});
}

void fourier(const Graph& graph, const Node& node, Factors& factors) {
  const size_t rank = shape_of(graph, node, 0).size();
  for (size_t operand = 0; operand < node.operands.size(); ++operand) {
    for (size_t axis = 0; axis < rank; ++axis) {
      if (axis != transformed_axis(node)) tie(factors, operand, axis, {axis + node.type.shape.size() - rank});
    }
  }
}

void map(const Graph& /*graph*/, const Node& node, Factors& factors) {
  const MapForm form(node.attrs);
  factors.factors[0].granule = form.lanes;
  for (size_t operand = 0; operand < form.mapped; ++operand) tie(factors, operand, 0, {0});
}

void check(const Graph& graph, const Node& node, Factors& factors) {
  const Shape& shape = shape_of(graph, node, 0);
  for (size_t axis = 0; axis < shape.size(); ++axis) tie(factors, 0, axis, {add_reduced(factors, shape[axis])});
}

void reshape(const Graph& graph, const Node& node, Factors& factors) {
  factors = factors_of_reshape(shape_of(graph, node, 0), node.type.shape, 1);
}

void transpose(const Graph& /*graph*/, const Node& node, Factors& factors) {
  for (size_t factor = 0; factor < factors.size(); ++factor) tie(factors, 0, permutation_of(node)[factor], {factor});
}

void slice(const Graph& /*graph*/, const Node& node, Factors& factors) {
  for (size_t axis = 0; axis < node.type.shape.size(); ++axis) {
    const Progression taken = slice_along(node, axis);
    tie(factors, 0, axis, {axis, taken.start, static_cast<double>(taken.step)});
  }
}

void concatenate(const Graph& graph, const Node& node, Factors& factors) {
  const size_t joined = axis_of(node);
  int64_t before = 0;
  for (size_t operand = 0; operand < node.operands.size(); ++operand) {
    for (size_t axis = 0; axis < node.type.shape.size(); ++axis) {
      tie(factors, operand, axis, {axis, axis == joined ? -before : 0});
    }
    before += shape_of(graph, node, operand)[joined];
  }
}

void pad(const Graph& /*graph*/, const Node& node, Factors& factors) {
  for (size_t axis = 0; axis < node.type.shape.size(); ++axis)
    tie(factors, 0, axis, {axis, -padding_along(node, axis).before});
}

void take(const Graph& graph, const Node& node, Factors& factors) {
  const Shape& indices = shape_of(graph, node, 1);
  const size_t taken = axis_of(node);
  for (size_t axis = 0; axis < shape_of(graph, node, 0).size(); ++axis) {
    if (axis != taken) tie(factors, 0, axis, {axis < taken ? axis : axis + indices.size() - 1});
  }
  // Indices are checked in row-major order, which only pieces of their outermost axis keep.
  const size_t axis = outermost_axis(indices);
  if (axis < indices.size()) tie(factors, 1, axis, {taken + axis});
  if (!factors.has_pattern) return tie_if_few(graph, node, factors, taken);
  tie(factors, 0, taken, through(Tie::Through::targets, factors, taken + axis, shape_of(graph, node, 0)[taken]));
}

void reorder(const Graph& /*graph*/, const Node& node, Factors& factors) {
  for (size_t axis = 0; axis < factors.size(); ++axis) tie(factors, 0, axis, {axis});
  tie(factors, 1, 0, {0});
  factors.factors[0].granule = node.attrs[0];
}

void take_along_axis(const Graph& graph, const Node& node, Factors& factors) {
  const bool keeps_errors = are_positions(graph, node.operands[1], shape_of(graph, node, 0)[axis_of(node)]);
  for (size_t axis = 0; axis < node.type.shape.size(); ++axis) {
    if (!keeps_errors && axis != outermost_axis(node.type.shape)) continue;
    tie(factors, 1, axis, {axis});
    if (axis != axis_of(node)) tie(factors, 0, axis, {axis});
  }
  tie_if_few(graph, node, factors, axis_of(node));
}

void dynamic_slice(const Graph& graph, const Node& node, Factors& factors) {
  for (size_t axis = 0; const WindowAxis& along : window_of(graph, node)) {
    const std::optional<int64_t> start = constant_start(graph, node, axis);
    if (start || stays_near(along)) {
      tie(factors, 0, axis, {axis, start.value_or(0) - along.shift, static_cast<double>(along.step)});
    } else {
      tie_if_few(graph, node, factors, axis);
    }
    ++axis;
  }
}

void dynamic_update_slice(const Graph& graph, const Node& node, Factors& factors) {
  for (size_t axis = 0; const WindowAxis& along : window_of(graph, node)) {
    tie(factors, 0, axis, {axis});
    if (const std::optional<int64_t> start = constant_start(graph, node, axis); start || stays_near(along)) {
      tie(factors, 1, axis,
          {axis, (along.shift - start.value_or(0)) / along.step, 1 / static_cast<double>(along.step)});
    }
    ++axis;
  }
}

void spmv(const Graph& graph, const Node& node, Factors& factors) {
  if (node.type.shape.size() == 2) tie(factors, 3, 1, {1});
  if (!factors.has_pattern) return;
  for (size_t operand = 0; operand < node.operands.size(); ++operand) {
    const bool has_sources = operand == 3 || (operand == 0 && node.op == Op::spmv_transposed);
    const auto way = has_sources ? Tie::Through::targets : Tie::Through::entries;
    tie(factors, operand, 0, through(way, factors, 0, shape_of(graph, node, operand)[0]));
  }
  if (node.op == Op::spmv || node.op == Op::sparse_diagonal) tie(factors, 0, 0, {0});
}

void ravel_index(const Graph& /*graph*/, const Node& node, Factors& factors) {
  const size_t axis = outermost_axis(node.type.shape);
  for (size_t operand = 0; operand < node.operands.size() && axis < node.type.shape.size(); ++operand) {
    tie(factors, operand, axis, {axis});
  }
}

void scatter(const Graph& graph, const Node& node, Factors& factors) {
  const ScatterForm form(graph, node);
  const Shape& indices = shape_of(graph, node, 1);
  for (size_t axis = form.axes; axis < node.type.shape.size(); ++axis) {
    if (is_scatter(node.op)) tie(factors, 0, axis, {axis});
    tie(factors, form.terms, axis - form.axes + indices.size(), {axis});
  }
  if (is_scatter(node.op) && form.axes > 0) tie(factors, 0, 0, {0});
  if (form.has_few_points && !factors.has_pattern) {
    for (size_t axis = 1; axis < form.axes; ++axis) tie(factors, 0, axis, {axis});
  }
  const size_t axis = node.op == Op::tally  ? 0
                      : factors.has_pattern ? shared_index_axis(graph, node)
                                            : outermost_axis(indices);
  if (axis == indices.size()) return;
  if (factors.has_pattern) {
    tie(factors, form.terms, axis, through(Tie::Through::targets, factors, 0, indices[axis]));
  } else if (node.op == Op::tally || (form.merge && form.count > form.places)) {
    // Each piece of the terms makes a table of its own.
    tie(factors, form.terms, axis, {add_reduced(factors, indices[axis])});
    if (node.op == Op::tally) factors.factors.back().granule = tally_of(node).leaf;
  } else if (form.goes_in_turn) {
    factors.operands[form.terms][axis] = Tie{add_reduced(factors, indices[axis])};
    factors.factors.back().in_turn = true;
  }
  factors.operands[1][axis] = factors.operands[form.terms][axis];
}

}  // namespace layout_rules
}  // namespace loomsplit
