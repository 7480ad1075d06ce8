#pragma once

#include <absl/container/node_hash_map.h>

#include <optional>

#include "partition/known_inputs.h"

namespace loomsplit::partition {

/// Works out, on demand, values that depend only on constants and known inputs.
class KnownValues {
 public:
  KnownValues(const Graph& graph, const KnownInputs& inputs) : graph_(graph), inputs_(inputs) {}

  /// Nothing if the value depends on anything else, takes too long, or would fail the run.
  std::optional<ByteView> find(NodeId value);

 private:
  std::optional<ByteView> at_hand(NodeId value) const;
  bool compute(NodeId value);

  const Graph& graph_;
  const KnownInputs& inputs_;
  absl::node_hash_map<NodeId, Bytes> kept_;
};

/// Whether it is a `take_along_axis` that reads many rows of an array with few columns, and so divides only as a
/// `take`.
bool is_flat_take(const Graph& graph, const Node& node);

/// The operands that hold an operation's indices, if knowing them helps to divide it.
absl::InlinedVector<NodeId, 2> index_operands(const Graph& graph, const Node& node);

/// Moves indices that are known out of all loops, with whatever they are made from. None of that fails, as the
/// compiler has run it.
void hoist_known_indices(Graph& graph, KnownValues& values);

}  // namespace loomsplit::partition
