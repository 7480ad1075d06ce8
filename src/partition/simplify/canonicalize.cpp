#include "partition/simplify/canonicalize.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <tuple>

#include "graph/forms.h"
#include "graph/validate.h"
#include "partition/common/editor.h"
#include "partition/common/structure.h"
#include "partition/simplify/boxes.h"
#include "partition/simplify/constants.h"
#include "partition/simplify/invariants.h"
#include "partition/simplify/movement.h"
#include "partition/simplify/products.h"

namespace loomsplit::partition {
namespace {

/// Hashes and compares nodes by all that decides their values, and where those are made.
struct SameOperation {
  const Graph* graph;

  auto key(NodeId id) const {
    const Node& node = (*graph)[id];
    return std::tie(node.op, node.pin, node.region, node.operands, node.attrs);
  }
  size_t operator()(NodeId id) const {
    const auto [op, pin, region, operands, attrs] = key(id);
    const uint64_t place = uint64_t{region} << 32 | static_cast<uint32_t>(pin);
    return hash_with_all(hash_with_all(hash_with(hash_with(1, place), static_cast<uint64_t>(op)), operands), attrs);
  }
  bool operator()(NodeId a, NodeId b) const { return key(a) == key(b); }
};

class Canonicalizer {
 public:
  Canonicalizer(Graph& graph, const Target& target)
      : graph_(graph), target_(target), editor_(graph), operations_(0, SameOperation{&graph}, SameOperation{&graph}) {}

  void run() {
    // Growing the table would fetch each of its nodes from memory again.
    operations_.reserve(graph_.nodes.size() / 4);
    drop_unchanging_state(graph_, editor_);
    for_each_node(graph_, [&](NodeId id) {
      if (is_embedded(graph_[id])) {
        constants_.try_emplace({graph_[id].type, Bytes(constant_bytes(graph_, graph_[id]))}, id);
      }
      if (!has_kernel(graph_[id].op)) return;
      for (NodeId& operand : graph_[id].operands) operand = editor_.current(operand);
      settle(id);
    });
    editor_.finish();
    if (bypassed_) unlist_unread(graph_);
  }

 private:
  /// An operation that can fail stays in the graph unless it is replaced, though nothing reads it.
  NodeId settle(NodeId id) {
    const NodeId plain = simplify(id);
    if (plain != id) editor_.replace(id, plain);
    return plain;
  }

  /// The node that stands for an operation whose operands are canonical.
  NodeId simplify(NodeId id) {
    const Node& node = graph_[id];
    // A pinned identity moves its operand to that device.
    if (is_identity(graph_, node) && (node.pin == kUnpinned || node.pin == graph_[node.operands[0]].pin)) {
      return node.operands[0];
    }
    if (auto value = evaluate(graph_, id)) return constant(node.type, std::move(*value));
    if (const auto plainer = rewritten(id)) return *plainer;
    if (moves_a_filled_array(node))
      return add(id, id, Op::broadcast, graph_[node.operands[0]].operands, node.type.shape);
    if (repeats_its_operand(node)) return merge_with_operand(id);
    if (is_elementwise(node.op) && node.op != Op::add_n) return bypass_broadcasts(id);
    return share(id);
  }

  /// Adds an operation with the pin and source line of `like`.
  NodeId add(NodeId before, NodeId like, Op op, Operands operands, Attrs attrs) {
    Node node{.op = op, .pin = graph_[like].pin, .source = graph_[like].source};
    node.type = infer_type(graph_, op, operands, attrs);
    node.operands = std::move(operands);
    node.attrs = std::move(attrs);
    return settle(editor_.insert_before(before, std::move(node)));
  }

  NodeId constant(const Type& type, Bytes value) {
    const auto [entry, added] = constants_.try_emplace({type, value});
    if (!added) return entry->second;
    const Node node{.op = Op::constant, .type = type, .attrs = load_attrs(graph_.constants.size(), 0)};
    graph_.constants.emplace_back(std::move(value));
    return entry->second = editor_.prepend(kRootRegion, node);
  }

  /// A shared broadcast would be stored, where each reader now reads through it.
  NodeId share(NodeId id) {
    const Node& node = graph_[id];
    if (target_.minimizes_memory() && !is_tiny(node)) return id;
    if (node.op == Op::broadcast || can_fail(node.op, node.type.dtype)) return id;
    if (!node.operands.empty()) {
      // Equal operations have the same latest operand. Most are alone in that, and need no place in the table.
      if (first_readers_.size() < graph_.nodes.size()) first_readers_.resize(graph_.nodes.capacity(), kNone);
      NodeId& first = first_readers_[std::ranges::max(node.operands)];
      if (first == kNone) return first = id;
      if (operations_.key_eq()(first, id)) return first;
    }
    return *operations_.insert(id).first;
  }

  std::optional<NodeId> rewritten(NodeId id) {
    const auto operation = [&](Op op, Operands operands, Attrs attrs) {
      return add(id, id, op, std::move(operands), std::move(attrs));
    };
    const auto integer = [&](int64_t value) {
      return constant({DType::int64, {}}, Bytes(reinterpret_cast<const char*>(&value), sizeof value));
    };
    const std::optional<NodeId> plainer = with_plain_boxes(graph_, id, {operation, integer});
    return plainer ? plainer : with_plain_product(graph_, id, {operation, integer}, target_.machines.size());
  }

  bool moves_a_filled_array(const Node& node) const {
    if (node.op != Op::transpose && node.op != Op::reshape) return false;
    const Node& filled = graph_[node.operands[0]];
    return filled.op == Op::broadcast && filled.pin == node.pin && graph_[filled.operands[0]].type.shape.empty();
  }

  bool repeats_its_operand(const Node& node) const {
    if (node.op != Op::slice && node.op != Op::reshape && node.op != Op::broadcast) return false;
    const Node& inner = graph_[node.operands[0]];
    return inner.op == node.op && inner.pin == node.pin && inner.region == node.region;
  }

  /// The result stands where the first of the two did, so the array can still be overwritten in place after that.
  NodeId merge_with_operand(NodeId id) {
    const Node& node = graph_[id];
    const NodeId inner = node.operands[0];
    Attrs attrs = node.op == Op::slice ? slice_attrs(compose(progressions_of(graph_[inner]), progressions_of(node)))
                                       : node.type.shape;
    return add(inner, id, node.op, graph_[inner].operands, std::move(attrs));
  }

  /// An elementwise operation broadcasts by itself. If its result then has fewer elements, that is broadcast instead.
  NodeId bypass_broadcasts(NodeId id) {
    Node& node = graph_[id];
    const auto can_bypass = [&](NodeId operand) {
      const Node& value = graph_[operand];
      return value.op == Op::broadcast && (value.pin == node.pin || value.pin == kUnpinned);
    };
    if (std::ranges::none_of(node.operands, can_bypass)) return share(id);
    Operands operands = node.operands;
    for (NodeId& operand : operands) {
      if (can_bypass(operand)) operand = graph_[operand].operands[0];
    }
    const Type type = node.type;
    if (infer_type(graph_, node.op, operands, node.attrs) == type) {
      node.operands = std::move(operands);
      bypassed_ = true;
      return simplify(id);
    }
    if (can_fail(node.op, type.dtype)) return id;
    const NodeId small = add(id, id, node.op, std::move(operands), node.attrs);
    return add(id, id, Op::broadcast, {small}, type.shape);
  }

  Graph& graph_;
  const Target& target_;
  Editor editor_;
  std::vector<NodeId> first_readers_;  ///< For each value, the first shared operation whose latest operand it is.
  absl::flat_hash_set<NodeId, SameOperation, SameOperation> operations_;  ///< The other shared operations.
  absl::flat_hash_map<std::pair<Type, Bytes>, NodeId> constants_;
  bool bypassed_ = false;
};

}  // namespace

void canonicalize(Graph& graph, const Target& target) { Canonicalizer(graph, target).run(); }

}  // namespace loomsplit::partition
