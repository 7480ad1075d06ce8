// Graphs and plans, in the form in which the scheduler keeps them. Making them is slow, and happens off its thread.
#pragma once

#include <limits>
#include <map>
#include <memory>
#include <set>

#include "coordinator/scheduler/stored.h"
#include "plan/plan.h"

namespace loomsplit::coordinator {

/// What decides a run's workers, before there is a plan.
struct Appetite {
  uint32_t workers = 1;  ///< By default.
  double work_between_round_trips_us = std::numeric_limits<double>::infinity();
};

struct PreparedGraph {
  Graph graph;  ///< Valid and pruned.
  Appetite appetite;
  uint64_t footprint = 0;  ///< About how many bytes this takes.
};

struct RankPlan {
  Bytes encoded;
  store::Digest key{};
  uint64_t memory_bytes = 0;
  std::vector<plan::Rank> peers;
  std::set<uint32_t> inputs;                                      ///< Those that it reads any of.
  std::map<std::pair<LoopId, uint32_t>, std::vector<Box>> state;  ///< What it carries, by loop and position.
  std::vector<plan::ArrayRange> outputs;
};

struct LoggedStream {
  std::map<NodeId, Type> types;  ///< For each operation that logs to it.
  bool on_one_worker = true;
  uint32_t max_steps = 1;  ///< How many of its loop's iterations a worker can have unfinished.
};

struct CompiledPlan {
  Graph graph;
  std::vector<plan::LoopSummary> loops;
  std::vector<RankPlan> ranks;
  std::map<LogStream, LoggedStream> logged;
  Layout layout;
  uint64_t footprint = 0;

  uint64_t most_memory_bytes() const;
  NamedPath named(const Path& path) const;
};

using GraphPtr = std::shared_ptr<const PreparedGraph>;
using PlanPtr = std::shared_ptr<const CompiledPlan>;

GraphPtr prepare_graph(const Graph& graph);
PlanPtr make_compiled(plan::Plan plan);

}  // namespace loomsplit::coordinator
