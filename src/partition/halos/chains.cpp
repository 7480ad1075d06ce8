#include "partition/halos/chains.h"

#include <algorithm>
#include <ranges>

#include "partition/common/copier.h"
#include "partition/common/cost.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"

namespace loomsplit::partition::halos {
namespace {

bool can_be_in_a_chain(const Graph& graph, const Node& node) {
  const auto lines_up = [&](NodeId operand) {
    const Shape& shape = graph[operand].type.shape;
    return shape == node.type.shape || (shape.empty() && node.op != Op::add_n);
  };
  return is_elementwise(node.op) && !node.type.shape.empty() && can_copy(graph, node) &&
         std::ranges::all_of(node.operands, lines_up);
}

/// Going backwards, an operation joins the chain that all its readers are in.
absl::flat_hash_map<NodeId, Chain> group(const Graph& graph, const Loop& loop) {
  absl::flat_hash_map<NodeId, NodeId> read_by;
  const auto read = [&](NodeId value, NodeId chain) {
    NodeId& reader = read_by.try_emplace(value, chain).first->second;
    if (reader != chain) reader = kNone;
  };
  for (const NodeId result : graph.regions[loop.body].results) read(result, kNone);
  std::vector<NodeId> order;
  for_each_node(
      graph, [&](NodeId id) { order.push_back(id); }, loop.body);

  absl::flat_hash_map<NodeId, Chain> chains;
  for (const NodeId id : order | std::views::reverse) {
    const Node& node = graph[id];
    NodeId last = kNone;
    if (node.region == loop.body && can_be_in_a_chain(graph, node)) {
      last = read_by.try_emplace(id, kNone).first->second;
      if (last == kNone || graph[last].rank != node.rank) last = id;
      chains[last].operations.push_back(id);
    }
    for (const NodeId operand : node.operands) read(operand, last);
    if (!is_control(node)) continue;
    for (const RegionId inner : regions_of(graph, id)) {
      for (const NodeId result : graph.regions[inner].results) read(result, kNone);
    }
  }
  return chains;
}

/// Lists the chain's inputs, and returns all that decides what it does to them.
std::vector<int64_t> describe(const Graph& graph, Chain& chain) {
  std::vector<int64_t> words;
  absl::flat_hash_map<NodeId, int64_t> numbers;
  for (const NodeId id : chain.operations) {
    const Node& node = graph[id];
    words.insert(words.end(),
                 {static_cast<int64_t>(node.op), static_cast<int64_t>(node.type.dtype), std::ssize(node.operands)});
    for (const NodeId operand : node.operands) {
      const Node& value = graph[operand];
      const auto [number, is_new] = numbers.try_emplace(operand, numbers.size());
      words.push_back(number->second);
      if (!is_new) continue;
      const bool is_own = is_embedded(value) && value.type.shape.empty();
      words.insert(words.end(), {static_cast<int64_t>(value.type.dtype), std::ssize(value.type.shape), is_own});
      is_own ? void(std::ranges::copy(constant_bytes(graph, value), back_inserter(words)))
             : chain.inputs.push_back(operand);
    }
    numbers.emplace(id, numbers.size());
    chain.nanoseconds += fused_nanoseconds(node.op, node.type.dtype) * static_cast<double>(node.type.elements());
  }
  return words;
}

}  // namespace

absl::flat_hash_map<NodeId, Chain> find_chains(const Graph& graph, const Loop& loop) {
  absl::flat_hash_map<NodeId, Chain> groups = group(graph, loop), chains;
  absl::flat_hash_map<std::vector<int64_t>, uint32_t> kinds;
  for (const NodeId last : graph.regions[loop.body].nodes) {
    const auto found = groups.find(last);
    if (found == groups.end() || found->second.operations.size() < kFewestAlike) continue;
    Chain& chain = chains[last] = std::move(found->second);
    std::ranges::reverse(chain.operations);
    chain.kind = kinds.try_emplace(describe(graph, chain), kinds.size()).first->second;
  }
  return chains;
}

}  // namespace loomsplit::partition::halos
