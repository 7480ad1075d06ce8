#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "graph/graph.h"
#include "partition/common/participants.h"

namespace loomsplit::partition {

/// What a node waits for within its region. Neither number ever falls along an edge, and `hops` rises along every
/// edge between workers, so the nodes of one worker and stage can run as a unit without forming a cycle.
struct Stage {
  uint32_t hops = 0;   ///< Messages, one after another.
  uint32_t after = 0;  ///< The latest loop or branch, counting from 1 in program order.

  bool operator==(const Stage&) const = default;
  /// Loops count first, so that nothing takes its turn behind a later loop, which may never end.
  auto operator<=>(const Stage& other) const { return std::tie(after, hops) <=> std::tie(other.after, other.hops); }
};

/// For each node. A loop or branch has a stage of its own, later than all that it reads at any depth.
/// With `arrays_in_order`, no operation on arrays has an earlier stage than the one before it on its worker.
std::vector<Stage> find_stages(const Graph& graph, const Participants& participants, bool arrays_in_order = false);

}  // namespace loomsplit::partition
