#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "graph/graph.h"
#include "partition/common/earlier_reads.h"
#include "partition/common/participants.h"

namespace loomsplit::partition {

/// What a node waits for within its region. Neither number ever falls along an edge, and `hops` rises along every
/// edge between workers, so the nodes of one worker and stage can run as a unit without forming a cycle.
struct Stage {
  uint32_t hops = 0;   ///< Messages, one after another.
  uint32_t after = 0;  ///< The latest loop, branch or map that may not end, counting from 1 in program order.

  bool operator==(const Stage&) const = default;
  /// Loops count first, so that nothing takes its turn behind a later loop, which may never end.
  auto operator<=>(const Stage& other) const { return std::tie(after, hops) <=> std::tie(other.after, other.hops); }
};

/// What keeps its place in program order, though nothing needs it.
enum class Precedence : uint8_t {
  none,
  arrays,   ///< No operation on arrays has an earlier stage than the one before it on its worker.
  reports,  ///< Long work has a later stage than the logged values and loops before it, which would wait for its end.
};

/// For each node. A loop or branch has a stage of its own, later than all that it reads at any depth.
/// A map that may not end starts a stage, later than those of all nodes before it.
std::vector<Stage> find_stages(const Graph& graph, const Participants& participants,
                               Precedence precedence = Precedence::none);
std::vector<Stage> find_stages(const Graph& graph, const Participants& participants, const EarlierReads& earlier_reads,
                               Precedence precedence);

}  // namespace loomsplit::partition
