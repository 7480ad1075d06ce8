#include "partition/common/layers.h"

#include <absl/container/flat_hash_map.h>

#include "partition/common/scales.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {

std::vector<LayerHome> deal_layers(const Graph& graph, const Target& target) {
  absl::flat_hash_map<NodeId, double> middle_of;  // Of each matrix, among the bytes of all.
  std::vector<std::pair<NodeId, double>> products;
  double total = 0, largest = 0;
  for_each_node(graph, [&](NodeId id) {
    if (graph[id].op != Op::matmul || graph[id].rank != kUnplaced) return;
    NodeId weights = graph[id].operands[1];
    while (graph[weights].op == Op::cast || graph[weights].op == Op::transpose || graph[weights].op == Op::mul) {
      weights = std::ranges::max(graph[weights].operands, {}, [&](NodeId part) { return graph[part].type.elements(); });
    }
    if (!is_ambient(graph[weights])) return;
    const auto bytes = static_cast<double>(graph[weights].type.bytes());
    const auto [middle, is_new] = middle_of.try_emplace(weights, total + bytes / 2);
    if (is_new) total += bytes, largest = std::max(largest, bytes);
    products.emplace_back(id, middle->second);
  });
  // Once a plan hasn't fitted, the weights count as the cause if they take half the memory.
  const double room = static_cast<double>(target.memory_bytes) / (target.minimizes_memory() ? 2 : 1);
  if (total <= room || kLeastSaving * largest > static_cast<double>(target.memory_bytes)) return {};
  std::vector<LayerHome> homes;
  homes.reserve(products.size());
  for (const auto& [product, middle] : products)
    homes.push_back({product, static_cast<Rank>(middle / (total + 1) * static_cast<double>(target.machines.size()))});
  return homes;
}

}  // namespace loomsplit::partition
