#include "partition/predict/trips.h"

#include <algorithm>
#include <cstring>

#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

/// High, since a run that is too wide loses only its set-up, and one that is too narrow loses in every iteration.
constexpr double kOutermostTrips = 20'000;
constexpr double kNestedTrips = 50;
/// Keeps the times of deep nests finite.
constexpr double kMostTrips = 1e9;

std::optional<double> constant_number(const Graph& graph, NodeId id) {
  if (graph[id].op == Op::cast) id = graph[id].operands[0];
  const Node& node = graph[id];
  if (node.op != Op::constant || node.type.elements() != 1 || is_float(node.type.dtype)) return std::nullopt;
  return with_type(node.type.dtype, [&]<class T>() {
    T value{};
    std::memcpy(&value, constant_bytes(graph, node).data(), sizeof value);
    return static_cast<double>(value);
  });
}

/// If `test` is `counter < constant`, for a counter of this loop with a constant start and step.
std::optional<double> counted_trips(const Graph& graph, const Loop& loop, const Node& test) {
  if (test.op != Op::less || std::ranges::count(loop.params, test.operands[0]) == 0) return std::nullopt;
  const auto sources = sources_of(graph, test.operands[0]);
  const Node& next = graph[sources.front()];
  if (next.op != Op::add || next.operands[0] != test.operands[0]) return std::nullopt;
  const auto start = constant_number(graph, sources.back()), step = constant_number(graph, next.operands[1]),
             stop = constant_number(graph, test.operands[1]);
  if (!start || !step || !stop || *step <= 0) return std::nullopt;
  return std::clamp((*stop - *start) / *step, 1.0, kMostTrips);
}

}  // namespace

double expected_trips(const Graph& graph, const Loop& loop) {
  const Node& predicate = graph[predicate_of(graph, loop)];
  if (const auto trips = counted_trips(graph, loop, predicate)) return *trips;
  double guess = loop_depth(graph, graph[loop.node].region) == 0 ? kOutermostTrips : kNestedTrips;
  if (predicate.op != Op::bit_and) return guess;
  for (const NodeId test : predicate.operands) {
    guess = std::min(guess, counted_trips(graph, loop, graph[test]).value_or(guess));
  }
  return guess;
}

}  // namespace loomsplit::partition
