#include "partition/common/trips.h"

#include <algorithm>
#include <cstring>
#include <limits>

#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

/// High, since a run that is too wide loses only its set-up, and one that is too narrow loses in every iteration.
constexpr double kOutermostTrips = 20'000;
constexpr double kNestedTrips = 50;
/// Keeps the times of deep nests finite.
constexpr double kMostTrips = 1e9;

/// Only if it is small enough that adding three such can't overflow.
template <class T>
std::optional<int64_t> read_integer(ByteView bytes) {
  constexpr T kLargest = std::numeric_limits<T>::max() / 4;
  T value = 0;
  std::memcpy(&value, bytes.data(), sizeof value);
  return value >= -kLargest && value <= kLargest ? std::optional<int64_t>(value) : std::nullopt;
}

std::optional<int64_t> constant_integer(const Graph& graph, NodeId id) {
  const Node& node = graph[id];
  if (node.op != Op::constant || node.type.elements() != 1) return std::nullopt;
  if (node.type.dtype == DType::int32) return read_integer<int32_t>(constant_bytes(graph, node));
  return node.type.dtype == DType::int64 ? read_integer<int64_t>(constant_bytes(graph, node)) : std::nullopt;
}

}  // namespace

std::optional<int64_t> counted_trips(const Graph& graph, const Loop& loop, NodeId test) {
  const Node& less = graph[test];
  if (less.op != Op::less || std::ranges::count(loop.params, less.operands[0]) == 0) return std::nullopt;
  const auto sources = sources_of(graph, less.operands[0]);
  const Node& next = graph[sources.front()];
  if (next.op != Op::add || next.operands[0] != less.operands[0]) return std::nullopt;
  const auto start = constant_integer(graph, sources.back()), step = constant_integer(graph, next.operands[1]),
             stop = constant_integer(graph, less.operands[1]);
  if (!start || !step || !stop || *step <= 0) return std::nullopt;
  return std::max<int64_t>((*stop - *start + *step - 1) / *step, 0);
}

double expected_trips(const Graph& graph, const Loop& loop) {
  const auto bounded = [](int64_t trips) { return std::clamp(static_cast<double>(trips), 1.0, kMostTrips); };
  const NodeId predicate = predicate_of(graph, loop);
  if (const auto trips = counted_trips(graph, loop, predicate)) return bounded(*trips);
  double guess = loop_depth(graph, graph[loop.node].region) == 0 ? kOutermostTrips : kNestedTrips;
  if (graph[predicate].op != Op::bit_and) return guess;
  for (const NodeId test : graph[predicate].operands) {
    if (const auto trips = counted_trips(graph, loop, test)) guess = std::min(guess, bounded(*trips));
  }
  return guess;
}

}  // namespace loomsplit::partition
