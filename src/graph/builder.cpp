#include "graph/builder.h"

#include <absl/cleanup/cleanup.h>
#include <absl/hash/hash.h>

#include <utility>

#include "base/error.h"
#include "graph/attributes.h"
#include "graph/map_results.h"
#include "graph/prune.h"
#include "graph/text.h"
#include "graph/validate.h"

namespace loomsplit {
namespace {

Type no_value() { return {DType::boolean, {0}}; }

bool is_within(const Graph& graph, NodeId node, NodeId owner) {
  while (node != owner && graph[node].region != kRootRegion) node = graph.regions[graph[node].region].owner;
  return node == owner;
}

}  // namespace

void GraphBuilder::set_device(int64_t device) {
  validate_device(device);
  device_ = static_cast<Device>(device);
}

NodeId GraphBuilder::input(std::string_view name, const Type& type) {
  validate_name(name);
  validate(type);
  const NodeId node = add_node(Op::input, type, {}, {std::ssize(graph_.inputs)});
  graph_.inputs.push_back({std::string(name), node});
  return node;
}

NodeId GraphBuilder::constant(const Type& type, ByteView data) {
  validate(type, data);
  Values& alike = constants_by_hash_[absl::HashOf(type, data)];
  for (const NodeId node : alike) {
    if (graph_[node].type == type && graph_.constants[array_of(graph_[node])].bytes() == data) return node;
  }
  alike.push_back(add_node(Op::constant, type, {}, {std::ssize(graph_.constants)}));
  graph_.constants.emplace_back(Bytes(data));
  return alike.back();
}

NodeId GraphBuilder::scalar(DType dtype, const void* value) {
  return constant({dtype, {}}, ByteView(static_cast<const char*>(value), size_of(dtype)));
}

NodeId GraphBuilder::op(Op op, Operands operands, Attrs attrs) {
  require(!is_compilers_own(op), "only the compiler may make a {}", name_of(op));
  absl::InlinedVector<const Type*, 4> types;
  for (const NodeId operand : operands) {
    expect_visible(operand);
    types.push_back(&graph_[operand].type);
  }
  Type type = infer_type(op, types, attrs);
  return add_node(op, std::move(type), std::move(operands), std::move(attrs));
}

NodeId GraphBuilder::check(NodeId condition, std::string_view message) {
  return op(Op::check, {condition}, {intern(message)});
}

NodeId GraphBuilder::emit(std::string_view name, NodeId value) {
  validate_name(name);
  expect_visible(value);
  return add_node(Op::emit, no_value(), {value}, {intern(name)});
}

NodeId GraphBuilder::save(std::string_view name, NodeId value) {
  const NodeId node = emit(name, value);
  graph_[node].attrs.push_back(1);
  return node;
}

void GraphBuilder::describe_state(std::string_view structure) {
  graph_.loops[innermost(Op::loop)].structure = structure;
}

GraphBuilder::Values GraphBuilder::begin_loop(const Values& initial, std::string_view name, int64_t window) {
  validate_window(window);
  validate_depth(open_.size());
  for (const NodeId value : initial) expect_visible(value);
  const auto index = std::ssize(graph_.loops);
  Loop loop{.name = unused_loop_name(name), .window = static_cast<uint32_t>(window)};
  loop.node = add_node(Op::loop, no_value(), {initial.begin(), initial.end()}, {index});
  loop.condition = add_region(loop.node);
  loop.body = add_region(loop.node);
  enter(loop.condition);
  for (const NodeId value : initial) {
    loop.params.push_back(add_node(Op::param, graph_[value].type, {}, {index, std::ssize(loop.params)}));
  }
  return graph_.loops.emplace_back(std::move(loop)).params;
}

void GraphBuilder::begin_body(NodeId predicate) {
  const Loop& loop = graph_.loops[innermost(Op::loop)];
  require(open_.back() == loop.condition, "the body of loop '{}' has begun already", loop.name);
  expect_visible(predicate);
  validate_predicate(graph_[predicate].type);
  leave({predicate});
  enter(loop.body);
}

NodeId GraphBuilder::add_state(NodeId initial) {
  const size_t index = innermost(Op::loop);
  Loop& loop = graph_.loops[index];
  require(depth_of(initial) < depth(), "the state of loop '{}' must start from a value outside it", loop.name);
  const NodeId param =
      add_node(Op::param, graph_[initial].type, {}, {static_cast<int64_t>(index), std::ssize(loop.params)});
  graph_.regions[open_.back()].nodes.pop_back();
  graph_[param].region = loop.condition;
  Values& condition = graph_.regions[loop.condition].nodes;
  condition.insert(condition.begin() + std::ssize(loop.params), param);
  loop.params.push_back(param);
  graph_[loop.node].operands.push_back(initial);
  has_garbage_ = true;  // The nodes' numbers are out of order.
  return param;
}

GraphBuilder::Values GraphBuilder::end_loop(const Values& next) {
  const Loop& loop = graph_.loops[innermost(Op::loop)];
  require(open_.back() == loop.body, "loop '{}' has no body yet", loop.name);
  for (const NodeId value : next) expect_visible(value);
  validate_alike(graph_, loop.params, next, "a loop's state before and after its body");
  leave(next);
  return add_results(loop.node, next);
}

void GraphBuilder::begin_branch(NodeId predicate) {
  validate_depth(open_.size());
  expect_visible(predicate);
  validate_predicate(graph_[predicate].type);
  const NodeId node = add_node(Op::branch, no_value(), {predicate}, {std::ssize(graph_.branches)});
  graph_.branches.push_back({node, {add_region(node), add_region(node)}});
  enter(graph_.branches.back().arms[1]);
}

void GraphBuilder::begin_else(const Values& results_if_true) {
  const Branch& branch = graph_.branches[innermost(Op::branch)];
  require(open_.back() == branch.arms[1], "the branch's second arm has begun already");
  for (const NodeId value : results_if_true) expect_visible(value);
  leave(results_if_true);
  enter(branch.arms[0]);
}

void GraphBuilder::amend_if_true(const std::function<Values()>& results) {
  const auto [if_false, if_true] = graph_.branches[innermost(Op::branch)].arms;
  require(open_.back() == if_false, "the branch has no second arm yet");
  leave({});
  enter(if_true);
  has_garbage_ = true;
  begin_else(results());
}

GraphBuilder::Values GraphBuilder::end_branch(const Values& results_if_false) {
  const Branch& branch = graph_.branches[innermost(Op::branch)];
  require(open_.back() == branch.arms[0], "the branch has no second arm yet");
  for (const NodeId value : results_if_false) expect_visible(value);
  validate_alike(graph_, graph_.regions[branch.arms[1]].results, results_if_false, "the results of a branch's arms");
  leave(results_if_false);
  return add_results(branch.node, results_if_false);
}

void GraphBuilder::abandon() {
  require(open_.size() > 1, "no loop or branch is open");
  const NodeId owner = graph_.regions[open_.back()].owner;
  leave({});
  graph_.regions[open_.back()].nodes.pop_back();
  for (auto loop = graph_.loops.rbegin(); loop != graph_.loops.rend() && loop->node >= owner; ++loop) {
    // A later loop may have come from `add_outside`.
    if (is_within(graph_, loop->node, owner)) loop_names_.erase(std::exchange(loop->name, ""));
  }
  last_suffix_.clear();
  has_garbage_ = true;
}

size_t GraphBuilder::depth_of(NodeId value) const {
  expect_visible(value);
  const NodeId owner = graph_.regions[graph_[value].region].owner;
  if (graph_[value].region == kRootRegion) return 0;
  const auto is_owned = [&](RegionId region) { return graph_.regions[region].owner == owner; };
  return std::find_if(open_.begin() + 1, open_.end(), is_owned) - open_.begin();
}

bool GraphBuilder::is_computed(NodeId value) const {
  expect_visible(value);
  absl::flat_hash_set<NodeId> seen;
  for (Values left{value}; !left.empty();) {
    const Node& node = graph_[left.back()];
    left.pop_back();
    if (node.op == Op::param || node.op == Op::result || (node.op == Op::input && is_inexact(node.type.dtype)))
      return true;
    std::ranges::copy_if(node.operands, std::back_inserter(left), [&](NodeId id) { return seen.insert(id).second; });
  }
  return false;
}

void GraphBuilder::add_outside(const std::function<void()>& add, size_t depth) {
  if (depth + 1 >= open_.size()) return add();
  const std::vector<RegionId> open = open_;
  open_.resize(depth + 1);
  for (size_t level = depth + 1; level < open.size(); ++level) is_open_[open[level]] = false;
  graph_.regions[open[depth]].nodes.pop_back();
  has_garbage_ = true;
  const absl::Cleanup reopen = [&] {
    graph_.regions[open[depth]].nodes.push_back(graph_.regions[open[depth + 1]].owner);
    for (const RegionId region : open) is_open_[region] = true;
    open_ = open;
  };
  add();
}

void GraphBuilder::output(std::string_view name, NodeId value) {
  validate_name(name);
  require(open_.size() == 1, "an output can't be named inside a loop or branch");
  expect_visible(value);
  graph_.outputs.push_back({std::string(name), value});
}

bool GraphBuilder::sees(NodeId value) const {
  require(value < graph_.nodes.size() && has_value(graph_[value].op), "there is no value number {}", value);
  const Node& node = graph_[value];
  return is_open_[node.region] || (node.op == Op::param && is_open_[graph_.loops[loop_id_of(node)].body]);
}

void GraphBuilder::expect_visible(NodeId value) const {
  if (sees(value)) return;
  const bool from_loop = graph_[graph_.regions[graph_[value].region].owner].op == Op::loop;
  fail(ErrorKind::invalid, "{} has leaked out of {}", describe(graph_, value),
       from_loop ? "a loop; pass it on in the loop's state" : "a branch; return it from both arms");
}

Graph GraphBuilder::finish() {
  require(open_.size() == 1, "a loop or branch is still open");
  Values& root = graph_.regions[kRootRegion].nodes;
  root.insert(root.begin(), leaves_.begin(), leaves_.end());
  Graph graph = has_garbage_ ? compact(graph_) : std::move(graph_);
  *this = {};
  drop_unused_map_results(graph);
  validate(graph);
  return graph;
}

uint32_t GraphBuilder::intern(std::string_view text) {
  if (graph_.strings[source_] == text) return source_;
  validate_text(text);
  const auto [entry, is_new] = strings_.try_emplace(std::string(text), graph_.strings.size());
  if (is_new) graph_.strings.emplace_back(text);
  return entry->second;
}

NodeId GraphBuilder::add_node(Op op, Type type, Operands operands, Attrs attrs) {
  validate_node_count(graph_.nodes.size() + 1);
  const auto id = static_cast<NodeId>(graph_.nodes.size());
  const bool is_leaf = op == Op::input || op == Op::constant;
  const RegionId region = is_leaf ? kRootRegion : open_.back();
  const Device pin = has_kernel(op) || op == Op::emit ? device_ : kUnpinned;
  graph_.nodes.push_back({op, kUnplaced, pin, region, source_, std::move(type), std::move(operands), std::move(attrs)});
  (is_leaf ? leaves_ : graph_.regions[region].nodes).push_back(id);
  return id;
}

RegionId GraphBuilder::add_region(NodeId owner) {
  graph_.regions.push_back({.owner = owner});
  is_open_.push_back(false);
  return graph_.regions.size() - 1;
}

void GraphBuilder::enter(RegionId region) {
  open_.push_back(region);
  is_open_[region] = true;
}

void GraphBuilder::leave(const Values& results) {
  graph_.regions[open_.back()].results = results;
  is_open_[open_.back()] = false;
  open_.pop_back();
}

size_t GraphBuilder::innermost(Op op) const {
  require(open_.size() > 1 && graph_[graph_.regions[open_.back()].owner].op == op, "no {} is open", name_of(op));
  return graph_[graph_.regions[open_.back()].owner].attrs[0];
}

GraphBuilder::Values GraphBuilder::add_results(NodeId owner, const Values& like) {
  Values results;
  for (const NodeId value : like) {
    results.push_back(add_node(Op::result, graph_[value].type, {owner}, {std::ssize(results)}));
  }
  return results;
}

std::string GraphBuilder::unused_loop_name(std::string_view name) {
  std::string candidate(name.empty() ? "loop" : name);
  const std::string stem = candidate;
  while (loop_names_.contains(candidate)) candidate = fmt::format("{}_{}", stem, ++last_suffix_[stem] + 1);
  validate_name(candidate);
  loop_names_.insert(candidate);
  return candidate;
}

}  // namespace loomsplit
