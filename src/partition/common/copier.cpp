#include "partition/common/copier.h"

#include <ranges>

#include "base/error.h"
#include "graph/validate.h"
#include "partition/common/failures.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

bool follows_factors(Op op) { return !shifts_boxes(op) && op != Op::dynamic_update_slice; }

}  // namespace

// A piece of a sparse matrix is cut once and for all by `expand`.
bool can_copy(const Graph& graph, const Node& node) {
  return has_kernel(node.op) && !reads_sparse_matrix(node.op) && !is_scatter(node.op) &&
         !is_part_of_exchange(node.op) && !may_fail(graph, node);
}

Box copyable_box(const Graph& graph, const Node& node, Box box) {
  if (!follows_factors(node.op) || is_elementwise(node.op)) return box;
  const Factors factors = factors_of(graph, node);
  for (size_t axis = 0; axis < box.rank(); ++axis) {
    const Factor& factor = factors[axis];
    const int64_t size =
        factor.divisible && factor.granule == 1 ? std::max(box.size[axis], factor.least) : factor.extent;
    const int64_t start = std::max<int64_t>(std::min(box.start[axis], factor.extent - size), 0);
    box.set(axis, start, std::min(start + size, factor.extent));
  }
  return box;
}

Recipe recipe_for(const Graph& graph, const Node& node, const Box& box) {
  if (shifts_boxes(node.op)) return movement_recipe(graph, node, box);
  if (!follows_factors(node.op)) return update_recipe(graph, node, box);
  const Factors factors = factors_of(graph, node);
  Box cell = box;
  for (size_t reduced = box.rank(); reduced < factors.size(); ++reduced) {
    cell.start.push_back(0);
    cell.size.push_back(factors[reduced].extent);
  }
  Recipe recipe{.steps = {{node.op, node.attrs, node.operands.size()}}};
  for (Box& part : operand_boxes(graph, node, factors, cell)) {
    recipe.ingredients.push_back({node.operands[recipe.ingredients.size()], std::move(part)});
  }
  return recipe;
}

std::optional<Derivation> Derivation::of(const Graph& graph, NodeId value, const Box& box,
                                         absl::FunctionRef<bool(NodeId)> is_repeated, size_t most) {
  std::vector<NodeId> order;
  absl::flat_hash_map<NodeId, std::optional<Box>> needed;
  const auto visit = [&](NodeId id, const auto& visit_operand) -> void {
    if (needed.size() > most || needed.contains(id) || !is_repeated(id)) return;
    needed[id];
    for (const NodeId operand : graph[id].operands) visit_operand(operand, visit_operand);
    order.push_back(id);
  };
  visit(value, visit);
  if (order.empty() || needed.size() > most) return std::nullopt;
  Derivation derivation{.wanted = box};
  needed[value] = box;
  for (const NodeId id : order | std::views::reverse) {
    if (!needed[id]) continue;
    const Box made = derivation.boxes.emplace_back(id, copyable_box(graph, graph[id], *needed[id])).second;
    for (const Recipe::Ingredient& part : recipe_for(graph, graph[id], made).ingredients) {
      const auto found = part.integer ? needed.end() : needed.find(part.value);
      if (found != needed.end()) found->second = found->second ? hull(*found->second, part.box) : part.box;
    }
  }
  std::ranges::reverse(derivation.boxes);
  return derivation;
}

NodeId Copier::insert(const Place& place, Node node) {
  node.rank = place.rank;
  return place.before ? editor_.insert_before(*place.before, std::move(node))
                      : editor_.append(place.region, std::move(node));
}

NodeId Copier::add(const Place& place, Op op, Operands operands, Attrs attrs) {
  Type type = infer_type(graph_, op, operands, attrs);
  return insert(place, {.op = op,
                        .source = place.source,
                        .type = std::move(type),
                        .operands = std::move(operands),
                        .attrs = std::move(attrs)});
}

NodeId Copier::constant(DType dtype, int64_t value) {
  const auto [entry, added] = constants_.try_emplace({dtype, value});
  if (!added) return entry->second;
  const __int128_t widest = value;
  graph_.constants.emplace_back(Bytes(reinterpret_cast<const char*>(&widest), size_of(dtype)));
  const Attrs attrs = load_attrs(graph_.constants.size() - 1, 0);
  return entry->second = editor_.prepend(kRootRegion, {.op = Op::constant, .type = {dtype, {}}, .attrs = attrs});
}

NodeId Copier::repeat(const Place& place, NodeId operation, const Box& box,
                      absl::FunctionRef<NodeId(NodeId, const Box&)> fetch) {
  Place own = place;
  own.source = graph_[operation].source;
  const auto fetch_part = [&](const Recipe::Ingredient& part) {
    return part.integer ? constant(DType::int64, *part.integer) : fetch(part.value, part.box);
  };
  const auto add_step = [&](Op op, const Operands& operands, const Attrs& attrs) {
    return add(own, op, operands, attrs);
  };
  return recipe_for(graph_, graph_[operation], box).follow(fetch_part, add_step);
}

NodeId Copier::repeat(const Place& place, NodeId operation, Operands operands) {
  Node copy = graph_[operation];
  copy.operands = std::move(operands);
  return insert(place, std::move(copy));
}

NodeId Copier::make(const Place& place, const Derivation& derivation) {
  absl::flat_hash_map<NodeId, std::pair<NodeId, Box>> made;
  const auto fetch = [&](NodeId id, const Box& part) {
    const auto [held, box] = made.try_emplace(id, id, Box::whole(graph_[id].type.shape)).first->second;
    return part.size == box.size ? held : add(place, Op::slice, {held}, slice_attrs(part.within(box)));
  };
  for (const auto& [id, box] : derivation.boxes) {
    const NodeId copy = repeat(place, id, box, fetch);
    made[id] = {copy, box};
  }
  return fetch(derivation.value(), derivation.wanted);
}

NodeId Copier::mirror(NodeId param, const Box& box, Rank rank, NodeId initial) {
  Node copy = graph_[param];
  StatePart part = part_of(copy);
  ensure(part.rows == 1, "%{} holds {} values, so it can have no mirror", param, part.rows);
  part.box = box.outside(part.box);
  part.mirror = true;
  copy.rank = rank;
  return add_param(std::move(copy), loop_id_of(graph_[param]), part, initial);
}

NodeId Copier::unsaved_param(LoopId loop, NodeId initial) {
  const Node& first = graph_[initial];
  return add_param({.op = Op::param, .rank = first.rank, .source = first.source, .type = first.type}, loop,
                   {.box = Box::whole(first.type.shape), .mirror = true, .rows = 0}, initial);
}

NodeId Copier::add_param(Node param, LoopId id, const StatePart& part, NodeId initial) {
  Loop& loop = graph_.loops[id];
  set_part(param, id, loop.params.size(), part);
  graph_[loop.node].operands.push_back(initial);
  loop.params.push_back(editor_.prepend(loop.condition, std::move(param)));
  return graph_.regions[loop.body].results.emplace_back(loop.params.back());
}

void Copier::carry(NodeId param, NodeId next) {
  graph_.regions[loop_at(graph_, param).body].results[position_of(graph_[param])] = next;
}

}  // namespace loomsplit::partition
