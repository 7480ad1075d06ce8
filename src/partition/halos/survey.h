#pragma once

#include <algorithm>
#include <vector>

#include "graph/graph.h"
#include "partition/common/scales.h"
#include "partition/common/trips.h"
#include "partition/halos/chains.h"

namespace loomsplit::partition::halos {

struct ExchangeRole {
  /// A part of an array, as opposed to a scalar or to what a sum makes of an array.
  bool is_field = false;
  uint32_t epoch = 0;      ///< How many sums, one after another, come before it in an iteration.
  uint32_t exchanges = 0;  ///< How many, one after another, come before it in its epoch.
  /// Since the last of those, its home has made it from a field that no other worker can make. A copy would wait as
  /// long.
  bool is_anchored = false;
  uint32_t level = 0;  ///< How many exchanges, one after another, follow it in its epoch.
};

/// A read of another worker's value.
struct Crossing {
  NodeId reader = 0;
  NodeId value = 0;
};

/// A node, in the little memory that makes a walk over a large loop quick.
struct SurveyedNode {
  Op op = Op::constant;
  uint8_t trips = 0;  ///< Of a short loop.
  Rank rank = 0;
  uint32_t first_own = 0, end_own = 0;            ///< In `LoopSurvey::own_reads`.
  uint32_t first_crossing = 0, end_crossing = 0;  ///< In `LoopSurvey::crossings`.
};

/// Where one loop's sums and exchanges lie. It covers the nodes directly in the loop, and those of its *short loops*:
/// the inner loops that count a few iterations between constants.
class LoopSurvey {
 public:
  explicit LoopSurvey(const Graph& graph) : graph_(graph), repeats_(graph), index_(graph.nodes.size(), kNone) {}

  /// Forgets the previous loop.
  void take(LoopId loop);

  const Graph& graph() const { return graph_; }
  const Loop& loop() const { return graph_.loops[loop_]; }
  /// Of one instance, as expected.
  double trips() const { return expected_trips(graph_, loop()); }
  /// As many as the whole run is expected to make.
  double iterations() const { return repeats_.of(loop().body); }

  /// Numbers the covered nodes from 0.
  size_t size() const { return nodes_.size(); }
  bool covers(NodeId id) const { return index_[id] != kNone; }
  uint32_t index_of(NodeId id) const { return index_[id]; }
  const SurveyedNode& entry_of(NodeId id) const { return entries_[index_[id]]; }
  const ExchangeRole& role_of(NodeId id) const { return roles_[index_[id]]; }
  bool is_field(NodeId id) const { return covers(id) ? role_of(id).is_field : graph_[id].type.elements() > 1; }

  /// The covered operands of covered operations: the numbers of those on the same worker, and the others.
  const std::vector<uint32_t>& own_reads() const { return own_reads_; }
  const std::vector<Crossing>& crossings() const { return crossings_; }

  /// Of a short loop's node, or 0 for any other.
  uint32_t trips_of(NodeId id) const { return entry_of(id).trips; }
  /// How often a covered node runs in one iteration of the surveyed loop.
  uint32_t repeats_of(NodeId id) const;
  bool is_in_short_loop(NodeId id) const;

  /// The chain that ends in a node, if any. The first call finds them all.
  const Chain* chain_of(NodeId id) const;

  /// Whether an iteration's decision, or a field that it starts from, needs a sum of the iteration before.
  bool waits_for_a_sum() const;
  /// As in a Krylov method: there is a sum, and one exchange at most between two.
  bool alternates_with_sums() const { return last_epoch() > 0 && most_exchanges() == 1; }
  uint32_t last_epoch() const { return exchanges_.size() - 1; }
  /// The longest chain of them.
  uint32_t exchanges_in(uint32_t epoch) const { return exchanges_[epoch]; }
  uint32_t most_exchanges() const { return std::ranges::max(exchanges_); }
  /// Whether the values that cross to this level and to the next lower are of unlike sizes, counting any as `least`
  /// bytes or more.
  bool changes_size(uint32_t epoch, uint32_t level, int64_t least) const;
  bool has_unlike_exchanges() const;

 private:
  void cover(const Loop& loop);
  SurveyedNode list_reads(NodeId id);
  void assign_roles(const Loop& loop);
  ExchangeRole derive_role(NodeId id) const;
  void find_anchor(const Node& node, ExchangeRole& role) const;
  void assign_levels();

  const Graph& graph_;
  const Repeats repeats_;
  LoopId loop_ = 0;
  std::vector<NodeId> nodes_;  ///< In program order.
  std::vector<uint32_t> index_;
  std::vector<ExchangeRole> roles_;
  std::vector<SurveyedNode> entries_;
  std::vector<uint32_t> own_reads_;
  std::vector<Crossing> crossings_;
  std::vector<uint32_t> exchanges_;
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, int64_t> sizes_;  ///< The largest crossing, by epoch and level.
  uint32_t latest_epoch_ = 0;
  mutable std::optional<absl::flat_hash_map<NodeId, Chain>> chains_;
};

}  // namespace loomsplit::partition::halos
