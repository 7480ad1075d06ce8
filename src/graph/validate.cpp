#include "graph/validate.h"

#include <fmt/format.h>

#include <boost/locale/utf.hpp>
#include <set>

#include "base/error.h"
#include "base/parallel.h"
#include "graph/attributes.h"
#include "graph/fetch_ahead.h"
#include "graph/hub_sums.h"
#include "graph/limits.h"
#include "graph/scatter_form.h"
#include "graph/text.h"
#include "graph/window.h"

namespace loomsplit {
namespace {

void validate_characters(std::string_view text) {
  namespace utf = boost::locale::utf;
  if (std::ranges::all_of(text, [](char c) { return c >= 0x20 && c < 0x7f; })) return;
  for (auto next = text.begin(); next != text.end();) {
    const utf::code_point code = utf::utf_traits<char>::decode(next, text.end());
    require(code != utf::illegal && code != utf::incomplete, "a name or message is not valid UTF-8");
    require(code >= 0x20 && (code < 0x7f || code >= 0xa0), "a name or message holds a control character");
  }
}

template <class Named>
void validate_names(const std::vector<Named>& items, std::string_view what) {
  std::set<std::string_view> seen;
  for (const Named& item : items) {
    validate_name(item.name);
    require(seen.insert(item.name).second, "two {} are named '{}'", what, item.name);
  }
}

/// The entry of `table` that the node's first attribute names. Only a save has a second.
template <class Entry>
const Entry& entry_of(const Node& node, const std::vector<Entry>& table) {
  const bool has_two = node.op == Op::emit && node.attrs.size() == 2;
  require((node.attrs.size() == 1 || has_two) && node.attrs[0] >= 0 && node.attrs[0] < std::ssize(table),
          "a {} node refers to an entry that doesn't exist", name_of(node.op));
  return table[node.attrs[0]];
}

/// Its shape rule also allows what only the compiler may add.
void validate_as_written(const Graph& graph, NodeId id) {
  const Node& node = graph[id];
  const size_t rank = node.operands.empty() ? 0 : graph[node.operands[0]].type.shape.size();
  require(!band_of(node.op, node.attrs, rank) && !has_window(node.op, node.attrs, rank) &&
              !(adds_to_places(node.op) && node.attrs.size() > 1),
          "node {} has too many attributes", id);
  require(node.op != Op::ravel_index || node.attrs.size() == node.operands.size(), "node {} has too many attributes",
          id);
  if (node.op == Op::take || has_scatter_form(node.op)) {
    require(graph[node.operands[1]].type.dtype == DType::int64, "the indices of node {} must be int64", id);
  }
  require(node.op != Op::check || node.operands.size() == 1, "node {} has too many operands", id);
  if (node.op == Op::check) entry_of(node, graph.strings);
}

/// Shape rules take most of the time, so several cores apply them. This only notes which operations pass: the walk
/// meets the others, and so names the first fault in program order.
std::vector<Bool> find_valid_kernels(const Graph& graph) {
  constexpr size_t kNodesAtOnce = 2'000, kNodesAThread = 16'000;
  const size_t count = graph.nodes.size();
  std::vector<Bool> is_valid(count);
  const auto exists = [&](NodeId id) { return id < count; };
  if (count < kNodesAThread) return is_valid;
  parallel_for(count / kNodesAtOnce + 1, threads_for(count, kNodesAThread), [&](size_t share) {
    for (NodeId id = share * kNodesAtOnce; id < std::min(count, (share + 1) * kNodesAtOnce); ++id) {
      const Node& node = graph[id];
      if (!has_kernel(node.op) || is_compilers_own(node.op) || !std::ranges::all_of(node.operands, exists)) continue;
      try {
        if (infer_type(graph, node.op, node.operands, node.attrs) != node.type) return;
        validate_as_written(graph, id);
      } catch (const Error&) {
        return;
      }
      is_valid[id] = 1;
    }
  });
  return is_valid;
}

/// Walks the regions in program order, and must meet every node, region, input, loop and branch exactly once.
class Validator {
 public:
  explicit Validator(const Graph& graph)
      : graph_(graph),
        is_valid_kernel_(find_valid_kernels(graph)),
        seen_(graph.nodes.size()),
        visible_(graph.nodes.size()),
        entered_(graph.regions.size()),
        constant_used_(graph.constants.size()) {}

  void run() {
    validate_node_count(graph_.nodes.size());
    require(!graph_.strings.empty() && graph_.strings[0].empty(), "the first string must be empty");
    for (const std::string& text : graph_.strings) validate_text(text);
    validate_names(graph_.inputs, "inputs");
    validate_names(graph_.outputs, "outputs");
    validate_names(graph_.loops, "loops");
    for (const MatrixInput& matrix : graph_.matrices) {
      validate_name(matrix.indices);
      require(matrix.columns >= 0, "a matrix has {} columns", matrix.columns);
    }

    const Region& root = enter(kRootRegion, 0);
    require(root.results.empty(), "the root region has results");
    walk(kRootRegion, root.nodes, 0);
    for (const NamedValue& output : graph_.outputs) expect_visible(output.node);

    require(std::ranges::all_of(seen_, std::identity{}), "a node is in no region");
    require(std::ranges::all_of(entered_, std::identity{}), "a region has no owner");
    require(count(Op::input) == graph_.inputs.size() && count(Op::loop) == graph_.loops.size() &&
                count(Op::branch) == graph_.branches.size(),
            "an input, loop or branch has no node");
  }

 private:
  using Nodes = std::span<const NodeId>;

  size_t count(Op op) const { return counts_[static_cast<size_t>(op)]; }

  const Region& enter(RegionId id, NodeId owner) {
    require(id < entered_.size() && !entered_[id], "region {} is missing, or used twice", id);
    require(id == kRootRegion || graph_.regions[id].owner == owner, "region {} names the wrong owner", id);
    entered_[id] = true;
    return graph_.regions[id];
  }

  const Node& meet(NodeId id, RegionId region) {
    require(id < seen_.size() && !seen_[id], "node {} is missing, or listed twice", id);
    seen_[id] = true;
    fetch_ahead(graph_, id + kNodesAhead);
    const Node& node = graph_[id];
    ++counts_[static_cast<size_t>(node.op)];
    require(node.region == region, "node {} names the wrong region", id);
    require(node.source < graph_.strings.size(), "node {} names a source line that doesn't exist", id);
    validate_device(static_cast<int32_t>(node.pin));
    require(node.pin == kUnpinned || has_kernel(node.op) || node.op == Op::emit,
            "node {} is pinned, but only gives structure", id);
    if (is_valid_kernel_[id] == 0) validate(node.type);
    require(has_value(node.op) || node.type == Type{DType::boolean, {0}}, "node {} has a type, but no value", id);
    return node;
  }

  void expect_visible(NodeId id) const {
    require(id < visible_.size() && visible_[id], "value {} is used outside its scope", id);
  }

  void hide(Nodes nodes) {
    for (const NodeId id : nodes) visible_[id] = false;
  }

  /// Leaves the nodes visible, for the caller to check the region's results.
  void walk(RegionId region, Nodes nodes, size_t depth) {
    validate_depth(depth);
    while (!nodes.empty()) {
      const NodeId id = nodes.front();
      nodes = nodes.subspan(1);
      const Node& node = meet(id, region);
      for (const NodeId operand : node.operands) expect_visible(operand);
      if (node.op == Op::loop || node.op == Op::branch) {
        const Nodes like = node.op == Op::loop ? check_loop(id, depth) : check_branch(id, depth);
        check_results(id, like, nodes);
        nodes = nodes.subspan(like.size());
      } else {
        check_plain(id);
        visible_[id] = has_value(node.op);
      }
    }
  }

  void walk_inner(RegionId region, Nodes nodes, size_t depth) {
    walk(region, nodes, depth + 1);
    for (const NodeId result : graph_.regions[region].results) expect_visible(result);
    hide(nodes);
  }

  void check_plain(NodeId id) {
    const Node& node = graph_[id];
    if (has_kernel(node.op)) return check_kernel(id);
    if (node.op == Op::emit) {
      require(node.operands.size() == 1, "emit takes one operand");
      require(!is_save(node) || node.attrs[1] == 1, "an emit of an unknown kind");
      return validate_name(entry_of(node, graph_.strings));
    }
    require((node.op == Op::input || node.op == Op::constant) && node.region == kRootRegion && node.operands.empty(),
            "the {} node {} is out of place", name_of(node.op), id);
    if (node.op == Op::constant) return check_constant(node);
    require(entry_of(node, graph_.inputs).node == id, "node {} is not the input that it names", id);
  }

  /// Later stages copy the data for each node, so sharing it would let a small file take any amount of memory.
  void check_constant(const Node& node) {
    constexpr int64_t kBoolsAtOnce = 8 << 20;
    const Constant& data = entry_of(node, graph_.constants);
    require(!constant_used_[node.attrs[0]], "two nodes share the data of constant {}", node.attrs[0]);
    constant_used_[node.attrs[0]] = true;
    validate_size(node.type, data.size());
    for (int64_t at = 0; node.type.dtype == DType::boolean && at < node.type.bytes(); at += kBoolsAtOnce) {
      const int64_t count = std::min(kBoolsAtOnce, node.type.bytes() - at);
      validate(Type{DType::boolean, {count}}, data.read(at, count));
    }
  }

  void check_kernel(NodeId id) {
    if (is_valid_kernel_[id] != 0) return;
    const Node& node = graph_[id];
    require(!is_compilers_own(node.op), "node {} is a {}, which only the compiler may make", id, name_of(node.op));
    validate_operation(graph_, id);
    validate_as_written(graph_, id);
  }

  /// This and `check_branch` give values of the types that the results must have.
  Nodes check_loop(NodeId id, size_t depth) {
    const Node& node = graph_[id];
    const Loop& loop = entry_of(node, graph_.loops);
    require(loop.node == id, "node {} is not the loop that it names", id);
    validate_characters(loop.structure);
    validate_window(loop.window);
    const Region& condition = enter(loop.condition, id);
    const size_t carried = loop.params.size();
    require(condition.nodes.size() >= carried && std::ranges::equal(loop.params, Nodes(condition.nodes).first(carried)),
            "the params of loop '{}' don't open its condition", loop.name);
    for (int64_t position = 0; const NodeId param : loop.params) {
      const Node& found = meet(param, loop.condition);
      require(found.op == Op::param && found.operands.empty() && found.attrs == Attrs{node.attrs[0], position++},
              "node {} is not the param that loop '{}' expects", param, loop.name);
      visible_[param] = true;
    }
    validate_alike(graph_, node.operands, loop.params, "a loop's initial values and params");

    walk_inner(loop.condition, Nodes(condition.nodes).subspan(carried), depth);
    require(condition.results.size() == 1, "the condition of loop '{}' must give one value", loop.name);
    validate_predicate(graph_[condition.results[0]].type);

    const Region& body = enter(loop.body, id);
    walk_inner(loop.body, body.nodes, depth);
    validate_alike(graph_, loop.params, body.results, "a loop's state before and after its body");
    hide(loop.params);
    return loop.params;
  }

  Nodes check_branch(NodeId id, size_t depth) {
    const Node& node = graph_[id];
    const Branch& branch = entry_of(node, graph_.branches);
    require(branch.node == id, "node {} is not the branch that it names", id);
    require(node.operands.size() == 1, "a branch takes one operand");
    validate_predicate(graph_[node.operands[0]].type);
    for (const RegionId arm : branch.arms) walk_inner(arm, enter(arm, id).nodes, depth);
    const Nodes results = graph_.regions[branch.arms[1]].results;
    validate_alike(graph_, results, graph_.regions[branch.arms[0]].results, "the results of a branch's arms");
    return results;
  }

  void check_results(NodeId owner, Nodes like, Nodes following) {
    require(following.size() >= like.size(), "node {} is not followed by all its results", owner);
    for (int64_t i = 0; i < std::ssize(like); ++i) {
      const Node& result = meet(following[i], graph_[owner].region);
      require(result.op == Op::result && result.operands == Operands{owner} && result.attrs == Attrs{i} &&
                  result.type == graph_[like[i]].type,
              "node {} is not result {} of node {}", following[i], i, owner);
      visible_[following[i]] = true;
    }
  }

  const Graph& graph_;
  std::vector<Bool> is_valid_kernel_;
  std::array<size_t, UINT8_MAX + 1> counts_{};  ///< Of the nodes met, by operation.
  std::vector<Bool> seen_;
  std::vector<Bool> visible_;
  std::vector<bool> entered_;
  std::vector<bool> constant_used_;
};

std::string list_inputs(const Graph& graph) {
  constexpr size_t kShown = 20;
  std::vector<std::string_view> names;
  for (size_t i = 0; i < std::min(graph.inputs.size(), kShown); ++i) names.push_back(graph.inputs[i].name);
  if (graph.inputs.size() > kShown) names.emplace_back("...");
  return names.empty() ? "it takes none" : fmt::format("it takes {}", fmt::join(names, ", "));
}

}  // namespace

void validate(const Graph& graph) { Validator(graph).run(); }

void check_inputs(const Graph& graph, const std::map<std::string, Type>& supplied) {
  std::set<std::string_view> expected;
  for (const NamedValue& input : graph.inputs) expected.insert(input.name);
  for (const auto& [name, type] : supplied) {
    validate_name(name);
    if (!expected.contains(name)) fail(ErrorKind::invalid, "the graph has no input '{}'; {}", name, list_inputs(graph));
  }
  for (const auto& [name, node] : graph.inputs) {
    const auto found = supplied.find(name);
    require(found != supplied.end(), "the input '{}' ({}) is missing", name, to_string(graph[node].type));
    require(found->second == graph[node].type, "the input '{}' must be {}, but is {}", name,
            to_string(graph[node].type), to_string(found->second));
  }
}

Type infer_type(const Graph& graph, Op op, std::span<const NodeId> operands, const Attrs& attrs) {
  absl::InlinedVector<const Type*, 4> types;
  for (const NodeId operand : operands) types.push_back(&graph[operand].type);
  return infer_type(op, types, attrs);
}

void validate_operation(const Graph& graph, NodeId id) {
  const Node& node = graph[id];
  try {
    require(infer_type(graph, node.op, node.operands, node.attrs) == node.type, "its operands give another type");
  } catch (const Error& error) {
    fail(error.kind(), "{}: {}", describe(graph, id), error.what());
  }
}

void validate_node_count(size_t count) {
  require(count <= limits::kMaxNodes, "the graph is over the limit of {} nodes", limits::kMaxNodes);
}

void validate_depth(size_t depth) {
  require(depth <= limits::kMaxDepth, "loops and branches are nested past the limit of {}", limits::kMaxDepth);
}

void validate_device(int64_t device) {
  require(device >= static_cast<int32_t>(kUnpinned) && device < limits::kMaxDevices,
          "a device must be from 0 to {}, but is {}", limits::kMaxDevices - 1, device);
}

void validate_window(int64_t window) {
  require(window >= 1 && window <= limits::kMaxWindow, "a loop's window must be from 1 to {}, but is {}",
          limits::kMaxWindow, window);
}

void validate_predicate(const Type& type) {
  require(type == Type{DType::boolean, {}}, "a condition must be a bool scalar, but is {}", to_string(type));
}

void validate_text(std::string_view text) {
  require(text.size() <= limits::kMaxTextBytes, "a text is over the limit of {} bytes", limits::kMaxTextBytes);
  validate_characters(text);
}

void validate_name(std::string_view name) {
  require(!name.empty() && name.size() <= limits::kMaxNameBytes, "a name must have 1 to {} bytes, but has {}",
          limits::kMaxNameBytes, name.size());
  validate_text(name);
}

void validate_alike(const Graph& graph, std::span<const NodeId> a, std::span<const NodeId> b, std::string_view what) {
  require(a.size() == b.size(), "{} must match, but have {} and {} values", what, a.size(), b.size());
  for (size_t i = 0; i < a.size(); ++i) {
    if (graph[a[i]].type == graph[b[i]].type) continue;
    fail(ErrorKind::invalid, "{} must match, but value {} is {} and then {}", what, i, to_string(graph[a[i]].type),
         to_string(graph[b[i]].type));
  }
}

}  // namespace loomsplit
