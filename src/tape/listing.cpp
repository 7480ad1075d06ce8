#include "tape/listing.h"

#include <absl/container/flat_hash_map.h>

#include "base/error.h"
#include "graph/attributes.h"

namespace loomsplit::tape {

Listing::Listing(const Graph& graph) : graph_(&graph) {}
Listing::Listing(Listing&&) noexcept = default;
Listing::~Listing() = default;

Listing::Listing(const Graph& graph, const Block& block) : disposable(block.disposable), graph_(&graph) {
  absl::flat_hash_map<NodeId, ValueId> known;
  known.reserve(block.inputs.size() + block.ops.size());
  entries_.reserve(block.inputs.size() + block.ops.size() + 8);
  operands_.reserve(2 * block.ops.size());
  const auto add_node = [&](NodeId id, std::span<const ValueId> operands) {
    ensure(known.emplace(id, size()).second, "a block names value {} twice", id);
    return add({&graph[id], id, size()}, operands);
  };
  const auto find_operand = [&](NodeId id) {
    if (const auto found = known.find(id); found != known.end()) return found->second;
    ensure(graph[id].op == Op::constant, "a block reads value {}, which is not among its inputs", id);
    return add_node(id, {});
  };
  disposable.resize(block.inputs.size());
  for (const NodeId input : block.inputs) add_node(input, {});
  for (const NodeId op : block.ops) {
    ValueIds operands;
    for (const NodeId operand : graph[op].operands) operands.push_back(find_operand(operand));
    add_node(op, operands);
  }
  for (const NodeId output : block.outputs) outputs.push_back(known.at(output));
}

std::optional<ByteView> Listing::constant(ValueId value) const {
  const Node& constant = node(value);
  if (is_input(value) || constant.op != Op::constant) return std::nullopt;
  if ((*this)[value].form != Form::literal) return graph_->constants[array_of(constant)].bytes();
  return ByteView(reinterpret_cast<const char*>(constant.attrs.data()), constant.type.bytes());
}

ValueId Listing::add_input(const Type& type, bool is_disposable) {
  disposable.push_back(is_disposable);
  return make({}, Op::input, type, {});
}

ValueId Listing::add(const Operation& operation, std::span<const ValueId> operands) {
  entries_.push_back({operation, static_cast<uint32_t>(operands_.size()), static_cast<uint32_t>(operands.size())});
  operands_.insert(operands_.end(), operands.begin(), operands.end());
  return size() - 1;
}

ValueId Listing::make(const Operation& whole, Op op, Type type, const ValueIds& operands, Attrs attrs, Form form) {
  Node& node = nodes_.emplace_back();
  node.op = op;
  node.type = std::move(type);
  node.attrs = std::move(attrs);
  return add({&node, whole.id, whole.order, form}, operands);
}

}  // namespace loomsplit::tape
