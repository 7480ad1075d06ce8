// Which operations are divided among the workers, along which of their factors, and where the cuts fall.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "graph/factors.h"
#include "partition/layout/pattern.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// Each run of an output's bytes is a call to the store, so shorter ones are first joined on other workers.
constexpr int64_t kLeastStoredRun = 256 << 10;

struct Division {
  size_t factor = 0;
  uint32_t stride = 1;  ///< A piece's rank is the sum, over its layout's divisions, of its part times this.
  Cuts cuts;
  uint32_t laps = 1;  ///< After each, the parts count from 0 again.

  uint32_t parts() const { return (cuts.size() - 1) / laps; }
};

/// By ascending factor.
using Layout = absl::InlinedVector<Division, 2>;

struct Layouts {
  /// Of the nodes that are divided. A view's is seldom used: see `is_view`.
  absl::flat_hash_map<NodeId, Layout> divided;

  const Layout* of(NodeId node) const {
    const auto found = divided.find(node);
    return found == divided.end() ? nullptr : &found->second;
  }
};

/// Pins must have become ranks. A pinned operation stays whole, unless a hint names one of its axes.
Layouts lay_out(const Graph& graph, Patterns& patterns, const Target& target);

}  // namespace loomsplit::partition
