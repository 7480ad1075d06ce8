#include "graph/map_results.h"

#include <map>

#include "graph/attributes.h"
#include "graph/map_form.h"
#include "graph/prune.h"

namespace loomsplit {
namespace {

/// The columns from `first` to `last`, of some rows.
struct Columns {
  int64_t first = 0, last = 0;
};
using Reads = std::vector<Columns>;

/// By live map, unless something takes it whole.
std::map<NodeId, Reads> reads_of_maps(const Graph& graph) {
  const std::vector<bool> live = find_live_nodes(graph);
  std::map<NodeId, Reads> reads;
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    if (live[id] && graph[id].op == Op::map && graph[id].type.shape.size() == 2) reads[id];
  }
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    if (!live[id]) continue;
    const Node& node = graph[id];
    for (const NodeId operand : node.operands) {
      if (node.op != Op::slice) {
        reads.erase(operand);
      } else if (reads.contains(operand) && node.type.elements() > 0) {
        const auto [start, step, count] = slice_along(node, 1);
        const int64_t end = start + step * (count - 1);
        reads[operand].push_back({std::min(start, end), std::max(start, end)});
      }
    }
  }
  for (const NamedValue& output : graph.outputs) reads.erase(output.node);
  for (const Region& region : graph.regions) {
    for (const NodeId result : region.results) reads.erase(result);
  }
  return reads;
}

NodeId add_zeros(Graph& body, const Type& type) {
  const auto zero = static_cast<NodeId>(body.nodes.size());
  body.nodes.push_back({.op = Op::constant, .type = {type.dtype, {}}, .attrs = {std::ssize(body.constants)}});
  body.constants.emplace_back(Bytes(size_of(type.dtype), 0));
  body.nodes.push_back({.op = Op::broadcast, .type = type, .operands = {zero}, .attrs = {type.shape[0]}});
  std::vector<NodeId>& root = body.regions[kRootRegion].nodes;
  root.insert(root.begin(), {zero, zero + 1});
  return zero + 1;
}

/// Whether any result was unread.
bool zero_unread_results(Graph& body, const Reads& reads) {
  const NodeId output = body.outputs[0].node;
  if (reads.empty()) {
    body.outputs[0].node = add_zeros(body, Type(body[output].type));
    return true;
  }
  if (body[output].op != Op::concatenate) return false;
  // Another use of the whole would get the zeros too, so the output becomes a node of its own.
  Node packed = body[output];
  for (int64_t end = 0; NodeId & result : packed.operands) {
    const Type type = body[result].type;
    const int64_t start = std::exchange(end, end + type.elements());
    const auto overlaps = [&](Columns read) { return read.first < end && read.last >= start; };
    if (std::ranges::none_of(reads, overlaps)) result = add_zeros(body, type);
  }
  if (packed.operands == body[output].operands) return false;
  body.outputs[0].node = body.nodes.size();
  body.regions[kRootRegion].nodes.push_back(body.nodes.size());
  body.nodes.push_back(std::move(packed));
  return true;
}

/// Gives how many are still mapped. One always is, since it tells the number of rows.
size_t drop_unused_operands(Graph& body, Operands& operands, size_t mapped) {
  std::vector<bool> is_used(body.nodes.size());
  for (const Node& node : body.nodes) {
    for (const NodeId operand : node.operands) is_used[operand] = true;
  }
  for (const Region& region : body.regions) {
    for (const NodeId result : region.results) is_used[result] = true;
  }
  is_used[body.outputs[0].node] = true;
  for (size_t k = operands.size(); k-- > 0;) {
    if (is_used[body.inputs[k].node] || (k == 0 && mapped == 1)) continue;
    std::erase(body.regions[kRootRegion].nodes, body.inputs[k].node);
    body.inputs.erase(body.inputs.begin() + static_cast<ptrdiff_t>(k));
    operands.erase(operands.begin() + k);
    if (k < mapped) --mapped;
  }
  for (int64_t position = 0; const NamedValue& input : body.inputs) body[input.node].attrs[0] = position++;
  body = compact(body);
  return mapped;
}

/// Whether it has lost an operand.
bool narrow(Node& map, const Reads& reads) {
  const MapForm form(map.attrs);
  Graph body = form.body();
  if (!zero_unread_results(body, reads)) return false;
  drop_unused_map_results(body);
  body = prune(body);
  const size_t before = map.operands.size(), mapped = drop_unused_operands(body, map.operands, form.mapped);
  map.attrs = MapForm::attrs_for(body, mapped, map.type.shape[0]);
  return map.operands.size() < before;
}

}  // namespace

void drop_unused_map_results(Graph& graph) {
  // A lost operand may have been an earlier map's result.
  for (bool may_find_more = std::ranges::count(graph.nodes, Op::map, &Node::op) > 0; may_find_more;) {
    may_find_more = false;
    for (const auto& [id, reads] : reads_of_maps(graph)) may_find_more |= narrow(graph[id], reads);
  }
}

}  // namespace loomsplit
