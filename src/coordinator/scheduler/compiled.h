// Graphs and plans, in the form in which the scheduler keeps them. Making them is slow, and happens off its thread.
#pragma once

#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <set>

#include "coordinator/scheduler/stored.h"
#include "partition/known_inputs.h"
#include "partition/placement_report.h"
#include "plan/plan.h"
#include "store/excerpt.h"

namespace loomsplit::coordinator {

struct PreparedGraph {
  Graph graph;  ///< Valid and pruned.
  store::Blob file;
  uint32_t most_workers = 1;
  std::vector<uint32_t> inputs_worth_knowing;
  uint64_t footprint = 0;  ///< About how many bytes this takes.
};

/// The inputs whose data a plan depends on, by their index in `Graph::inputs`.
using IndexInputs = std::map<uint32_t, store::Blob>;

struct IndexData {
  std::map<uint32_t, Bytes> inputs;
  uint64_t footprint = 0;

  partition::KnownInputs known() const { return {inputs.begin(), inputs.end()}; }
};

/// From the first to the last byte that a worker reads of an array.
struct ByteSpan {
  uint64_t begin = std::numeric_limits<uint64_t>::max();
  uint64_t end = 0;
};

struct RankPlan {
  Bytes encoded;
  std::optional<store::Excerpt> stored;  ///< In place of `encoded`.
  store::Digest key{};
  uint64_t memory_bytes = 0;
  std::vector<plan::Rank> peers;
  std::map<uint32_t, ByteSpan> inputs;  ///< By `ArrayRange::array`, as are the large `constants`.
  std::map<uint32_t, store::Excerpt> constants;
  std::map<std::pair<LoopId, uint32_t>, std::vector<Box>> state;  ///< What it carries, by loop and position.
  std::map<LoopId, uint64_t> state_bytes;
  std::vector<plan::ArrayRange> outputs;
  std::set<NodeId> saves;
};

struct LoggedNode {
  LogStream stream;
  uint32_t turn = 0;  ///< Among the operations that log to the stream, in program order. It is the same in every plan.
  Type type;
};

/// One of the `count` boxes of a saved value. The `last` stands for the whole among the `LoggedNode`s.
struct SavedNode {
  NodeId last = 0;
  Box box;
  size_t count = 1;
};

struct CompiledPlan {
  Graph graph;
  std::vector<plan::LoopSummary> loops;
  std::vector<RankPlan> ranks;
  plan::ProgramOrder order;
  std::map<NodeId, LoggedNode> logged;
  std::map<NodeId, SavedNode> saved_pieces;
  Layout layout;
  partition::Target target;
  partition::PlacementReport placement;
  /// The large constants that the partitioner made, and large plans. It must be kept for as long as this is.
  store::Blob annex;
  uint64_t footprint = 0;

  uint64_t most_memory_bytes() const;
  NamedPath named(const Path& path) const;
  /// Where the iterations before a checkpoint begin and end.
  std::pair<plan::Moment, plan::Moment> skipped_by(const runtime::CheckpointName& checkpoint) const;
};

using GraphPtr = std::shared_ptr<const PreparedGraph>;
using IndexDataPtr = std::shared_ptr<const IndexData>;
using PlanPtr = std::shared_ptr<const CompiledPlan>;

/// A run's plans go to its workers through the store if they take more than this together. Heartbeats queue behind
/// whatever the scheduler sends.
constexpr uint64_t kMostSentPlanBytes = uint64_t{8} << 20;

GraphPtr prepare_graph(const Graph& graph, store::Blob file);
IndexDataPtr read_index_data(const IndexInputs& inputs, const std::function<Bytes(const store::Blob&)>& read);
/// `file` is that of the graph. `put` stores the annex, if one is needed.
PlanPtr make_compiled(plan::Plan plan, const partition::Target& target, const store::Blob& file,
                      const std::function<store::Blob(ByteView)>& put, uint64_t most_sent_bytes = kMostSentPlanBytes);

}  // namespace loomsplit::coordinator
