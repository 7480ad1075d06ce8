// Wider butterflies than the simulator has machines for.
#include "partition/traffic/partial_sums.h"

#include <gtest/gtest.h>

#include <bit>
#include <random>

#include "graph/attributes.h"
#include "graph/builder.h"

namespace loomsplit::partition {
namespace {

/// The order of additions, as in "((0 1) 2)".
std::string in_pairs(std::span<const std::string> terms) {
  if (terms.size() == 1) return terms[0];
  const size_t half = std::bit_floor(terms.size() - 1);
  return "(" + in_pairs(terms.first(half)) + " " + in_pairs(terms.subspan(half)) + ")";
}

std::string order_of(const Graph& graph, NodeId id) {
  if (graph[id].op == Op::neg) return std::to_string(id);
  std::vector<std::string> terms;
  for (const NodeId operand : graph[id].operands) terms.push_back(order_of(graph, operand));
  return in_pairs(terms);
}

void check_route(size_t machines, size_t workers_each, size_t radix, bool shuffled) {
  Target target{.machines = {}};
  SumRoute route{.radix = radix};
  for (size_t rank = 0; rank < machines * workers_each; ++rank) {
    target.machines.push_back(rank / workers_each);
    if (rank % workers_each == 0) route.hubs.push_back(rank);
    route.hub_of.push_back(route.hubs.back());
  }
  GraphBuilder b;
  const NodeId x = b.input("x", {DType::float64, {}});
  Operands terms;
  for (size_t term = 0; term < target.machines.size() * (shuffled ? 2 : 1); ++term) terms.push_back(b.op(Op::neg, {x}));
  const NodeId sum = b.op(Op::all_reduce, terms, all_reduce_attrs(Op::add_n));
  b.output("sum", sum);
  Graph graph = b.finish();
  graph[sum].rank = 0;
  std::mt19937 random(machines);
  for (size_t k = 0; k < terms.size(); ++k) graph[terms[k]].rank = shuffled ? random() % target.machines.size() : k;

  Editor editor(graph);
  const std::vector<NodeId> totals = add_along_route(graph, editor, sum, route, target);
  for (const Rank hub : route.hubs) {
    EXPECT_EQ(graph[totals[hub]].rank, hub);
    EXPECT_EQ(order_of(graph, totals[hub]), order_of(graph, sum)) << machines << " machines, radix " << radix;
  }
}

TEST(PartialSums, EveryHubOfAnyButterflyAddsInTheSameOrder) {
  for (size_t machines = 1; machines <= 21; ++machines) {
    for (const size_t radix : {2, 4, 8}) {
      for (const size_t workers_each : {1, 3}) check_route(machines, workers_each, radix, /*shuffled=*/false);
      check_route(machines, 2, radix, /*shuffled=*/true);
    }
  }
}

}  // namespace
}  // namespace loomsplit::partition
