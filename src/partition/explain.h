// Shows a plan to its user: where operations run, how each loop is controlled, and what that costs.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "partition/placement_report.h"
#include "plan/plan.h"

namespace loomsplit::partition {

/// One participant's nodes of a loop's control subgraph, and its share of the loop's own work.
struct ParticipantFigures {
  plan::Rank rank = 0;
  std::optional<plan::Rank> decisions_from;  ///< Its receive node. The leader decides instead.
  std::vector<plan::Rank> decisions_to;      ///< Its relay node.
  std::vector<plan::Rank> progress_from;
  std::optional<plan::Rank> progress_to;  ///< Its report node.
  uint64_t blocks = 0;
  uint64_t gated_tasks = 0;  ///< Those that wait for `go`.
};

/// Figures for an iteration count both arms of a branch, and leave out nested loops.
struct LoopFigures {
  std::string name;
  std::optional<std::string> parent;
  uint32_t window = 1;
  plan::Rank leader = 0;
  std::vector<ParticipantFigures> participants;
  uint32_t decision_hops = 0;  ///< The depths of the two trees.
  uint32_t progress_hops = 0;
  uint64_t blocks = 0;
  uint64_t values_per_iteration = 0;
  uint64_t messages_per_iteration = 0;    ///< At most: values that are ready together share a packet.
  uint64_t bytes_per_iteration = 0;       ///< Those of deep halos are spread over their period.
  uint64_t link_bytes_per_iteration = 0;  ///< The most of them that one machine sends to others, or gets from them.
  uint32_t halo_period = 1;               ///< With deep halos, their messages go only once in this many iterations.
  bool forecasts_sums = false;            ///< See forecast/forecasts.h.
  uint64_t pipelines = 0;                 ///< In the blocks of the participant that has most.
  uint32_t longest_leap = 1;              ///< In iterations.
  uint64_t control_edges = 0;
  uint64_t control_edges_on_data = 0;  ///< Those whose records may wait for data that is sure to leave.
};

struct WorkerFigures {
  plan::Rank rank = 0;
  uint64_t operations = 0;
  uint64_t blocks = 0;
  uint64_t peers = 0;
  uint64_t received_bytes = 0;  ///< Outside loops, and in one iteration of each.
  plan::Memory memory;
  uint32_t team = 1;
};

struct Explanation {
  uint64_t operations = 0;  ///< After the partitioner's passes.
  uint64_t values_outside_loops = 0;
  uint64_t bytes_outside_loops = 0;
  std::vector<WorkerFigures> workers;
  std::vector<LoopFigures> loops;  ///< As in `Graph::loops`.
};

/// `machines` is as in `Target`. Without it all workers share one.
Explanation explain(const plan::Plan& plan, std::span<const uint32_t> machines = {});

/// For a terminal. Workers that are alike share a line.
std::string explain_text(const plan::Plan& plan, const PlacementReport& placement = {});

/// In the DOT language: a cluster for each loop, with its control subgraph and the data between its participants.
std::string explain_graphviz(const plan::Plan& plan);

}  // namespace loomsplit::partition
