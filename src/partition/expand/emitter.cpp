#include "partition/expand/emitter.h"

#include "base/error.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {

void Emitter::open(RegionId region) {
  at_ = scopes_.size();
  scopes_.push_back({region});
}

void Emitter::close() {
  Scope& scope = scopes_.back();
  if (scope.region == kRootRegion) scope.nodes.insert(scope.nodes.begin(), constants_.begin(), constants_.end());
  graph_.regions[scope.region].nodes = std::move(scope.nodes);
  scopes_.pop_back();
  --at_;
}

NodeId Emitter::add(Node node) {
  node.region = scopes_[at_].region;
  graph_.nodes.push_back(std::move(node));
  return scopes_[at_].nodes.emplace_back(graph_.nodes.size() - 1);
}

NodeId Emitter::add(Op op, Operands operands, Attrs attrs, Rank rank) {
  absl::InlinedVector<const Type*, 4> types;
  for (const NodeId operand : operands) types.push_back(&graph_[operand].type);
  Type type = infer_type(op, types, attrs);
  return add({op, rank, kUnpinned, kRootRegion, source_, std::move(type), std::move(operands), std::move(attrs)});
}

NodeId Emitter::constant(const Type& type, Bytes data) {
  graph_.nodes.push_back({.op = Op::constant, .type = type, .attrs = {std::ssize(graph_.constants)}});
  graph_.constants.emplace_back(std::move(data));
  return constants_.emplace_back(graph_.nodes.size() - 1);
}

NodeId Emitter::integer(int64_t value) {
  const auto [entry, added] = integers_.try_emplace(value);
  if (added) entry->second = constant({DType::int64, {}}, Bytes(reinterpret_cast<const char*>(&value), sizeof value));
  return entry->second;
}

NodeId Emitter::slice(NodeId value, const Box& box, Rank rank) {
  if (box.size == graph_[value].type.shape) return value;
  return add(Op::slice, {value}, slice_attrs(box), rank);
}

NodeId Emitter::reshape(NodeId value, const Shape& shape, Rank rank) {
  return shape == graph_[value].type.shape ? value : add(Op::reshape, {value}, shape, rank);
}

NodeId Emitter::cast(NodeId value, DType dtype, Rank rank) {
  return graph_[value].type.dtype == dtype ? value : add(Op::cast, {value}, {static_cast<int64_t>(dtype)}, rank);
}

NodeId Emitter::concatenate(Operands parts, size_t axis, Rank rank) {
  return parts.size() == 1 ? parts[0] : add(Op::concatenate, std::move(parts), {static_cast<int64_t>(axis)}, rank);
}

std::vector<NodeId> Emitter::open_rounds(std::span<const Carried> state, Op exchanged) {
  const LoopId number = graph_.loops.size();
  const RegionId condition = graph_.regions.size();
  Node node{.op = Op::loop, .source = source_, .type = {DType::boolean, {0}}, .attrs = {number}};
  for (const Carried& carried : state) node.operands.push_back(carried.initial);
  const NodeId loop = add(std::move(node));
  graph_.regions.resize(condition + 2, {.owner = loop});
  open(condition);
  std::vector<NodeId> params;
  for (const auto [initial, rank] : state) {
    Node param{.op = Op::param, .rank = rank, .source = source_, .type = graph_[initial].type};
    const uint32_t position = params.size();
    set_part(param, number, position, {position, Box::whole(param.type.shape), true});
    params.push_back(add(std::move(param)));
  }
  const std::string name = fmt::format("rounds of {} at {} ({})", name_of(exchanged), graph_.strings[source_], number);
  graph_.loops.push_back({loop, name, 1, params, condition, condition + 1, {}, true});
  return params;
}

void Emitter::open_body(NodeId predicate) {
  graph_.regions[graph_.loops.back().condition].results = {predicate};
  close();
  open(graph_.loops.back().body);
}

std::vector<NodeId> Emitter::close_rounds(std::vector<NodeId> next) {
  const Loop& loop = graph_.loops.back();
  graph_.regions[loop.body].results = std::move(next);
  close();
  std::vector<NodeId> results;
  for (const NodeId param : loop.params) {
    results.push_back(add({Op::result,
                           graph_[param].rank,
                           kUnpinned,
                           kRootRegion,
                           source_,
                           graph_[param].type,
                           {loop.node},
                           {std::ssize(results)}}));
  }
  return results;
}

/// No further out than a loop: what an arm reads shouldn't travel unless the arm is taken.
size_t Emitter::outermost_scope_for(NodeId value) const {
  const RegionId home = graph_[value].region;
  size_t outermost = at_;
  for (size_t scope = at_; scope > 0; --scope) {
    const NodeId owner = graph_.regions[scopes_[scope].region].owner;
    if (home != kRootRegion && graph_.regions[home].owner == owner) break;
    if (graph_[owner].op == Op::loop) outermost = scope - 1;
  }
  return outermost;
}

std::optional<NodeId> Emitter::find(const Request& request) const {
  for (size_t scope = at_ + 1; scope-- > 0;) {
    const auto found = scopes_[scope].made.find(request);
    if (found != scopes_[scope].made.end()) return found->second;
  }
  return std::nullopt;
}

}  // namespace loomsplit::partition
