#include "tape/leaps.h"

#include "tape/listing.h"
#include "tape/team_tape.h"

namespace loomsplit::tape {
namespace {

/// Lists only what its outputs need.
class Repeater {
 public:
  Repeater(const Graph& graph, const PlainLoop& loop) : graph_(graph), loop_(loop), listing_(graph) {
    for (const NodeId input : loop.inputs) inputs_[input] = listing_.add_input(graph[input].type, false);
  }

  void add_output(NodeId node, int round) {
    ValueId value = value_of(node, round);
    if (listing_.is_input(value) || listing_.constant(value) || std::ranges::count(listing_.outputs, value) > 0)
      value = listing_.make({nullptr, node, listing_.size()}, Op::reshape, graph_[node].type, {value},
                            graph_[node].type.shape);
    listing_.outputs.push_back(value);
  }

  const Listing& listing() const { return listing_; }
  bool has_arrays() const { return has_arrays_; }

 private:
  ValueId value_of(NodeId id, int round) {
    const Node& node = graph_[id];
    has_arrays_ |= node.type.bytes() > TeamTape::kTinyBytes;
    if (const auto source = loop_.sources.find(id); source != loop_.sources.end() && round > 0)
      return value_of(source->second, round - 1);
    if (const auto input = inputs_.find(id); input != inputs_.end()) return input->second;
    const std::pair key(id, node.op == Op::constant ? 0 : round);
    if (const auto known = values_.find(key); known != values_.end()) return known->second;
    ValueIds operands;
    for (const NodeId operand : node.operands) operands.push_back(value_of(operand, round));
    return values_[key] = listing_.add({&node, id, listing_.size()}, operands);
  }

  const Graph& graph_;
  const PlainLoop& loop_;
  Listing listing_;
  std::map<NodeId, ValueId> inputs_;
  std::map<std::pair<NodeId, int>, ValueId> values_;
  bool has_arrays_ = false;
};

}  // namespace

std::optional<Tape> lower_leap(const Graph& graph, const PlainLoop& loop, int rounds, const Thresholds& thresholds) {
  Repeater repeater(graph, loop);
  for (const auto& [param, source] : loop.sources) repeater.add_output(param, rounds);
  return lower_in_pipelines(repeater.listing(), thresholds);
}

std::optional<Tape> lower_lookahead(const Graph& graph, const PlainLoop& loop, int rounds) {
  Repeater repeater(graph, loop);
  for (int round = 1; round <= rounds; ++round) repeater.add_output(loop.predicate, round);
  return repeater.has_arrays() ? std::nullopt : std::optional(lower(repeater.listing()));
}

}  // namespace loomsplit::tape
