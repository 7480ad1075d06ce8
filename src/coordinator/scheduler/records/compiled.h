// Graphs and plans, in the form in which the scheduler keeps them. They are made in a compiler's process.
#pragma once

#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <set>

#include "coordinator/scheduler/records/async.h"
#include "coordinator/scheduler/records/stored.h"
#include "graph/text.h"
#include "partition/placement_report.h"
#include "plan/plan.h"
#include "store/excerpt.h"

namespace loomsplit::coordinator {

/// All that the scheduler knows of a graph before it has a plan.
struct GraphSurvey {
  uint32_t most_workers = 1;
  std::map<uint32_t, std::string> inputs_worth_knowing;  ///< By their index in `Graph::inputs`.
  uint64_t footprint = 0;                                ///< About how many bytes this takes.

  void serialize(auto& archive) { archive(most_workers, inputs_worth_knowing, footprint); }
};

/// The inputs whose data a plan depends on, by their index in `Graph::inputs`.
using IndexInputs = std::map<uint32_t, store::Blob>;

/// All of a submission that its plans depend on.
struct Source {
  store::Blob graph;
  IndexInputs indices;
  bool uses_files = false;  ///< For most of its data. Only the choice among plans depends on it, so no compiler hears.

  static Source of(const Submission& submission, const GraphSurvey& survey);
  bool operator==(const Source&) const = default;
  void serialize(auto& archive) { archive(graph, indices); }
};

/// One of the `IndexInputs`, read from the store.
struct IndexData {
  store::Blob blob;
  Bytes bytes;
};

/// From the first to the last byte that a worker reads of an array.
struct ByteSpan {
  uint64_t begin = std::numeric_limits<uint64_t>::max();
  uint64_t end = 0;

  void serialize(auto& archive) { archive(begin, end); }
};

struct RankPlan {
  Bytes encoded;
  std::optional<store::Excerpt> stored;  ///< In place of `encoded`.
  store::Digest key{};
  uint64_t memory_bytes = 0;
  std::vector<plan::Rank> peers;
  std::map<uint32_t, ByteSpan> inputs;  ///< By `ArrayRange::array`, as are the large `constants`.
  std::map<uint32_t, store::Excerpt> constants;
  std::map<LoopId, std::vector<StatePart>> state;  ///< What it carries. A stack of thousands of rows is one part.
  std::map<LoopId, uint64_t> state_bytes;
  std::vector<plan::ArrayRange> outputs;
  std::set<NodeId> saves;
  uint32_t team = 1;  ///< It is made for the next so many of the target's workers. A lineup may give it fewer.

  /// Of the values that it carries in this loop, by position.
  std::map<uint32_t, std::vector<Box>> boxes_carried(LoopId loop) const;
  uint64_t bytes_each(size_t members) const { return (memory_bytes + members - 1) / members; }
  uint64_t bytes_a_worker() const { return bytes_each(team); }
  void serialize(auto& archive) {
    auto& [a, b, c, d, e, f, g, h, i, j, k, l] = *this;  // So that a new field can't be left out.
    archive(a, b, c, d, e, f, g, h, i, j, k, l);
  }
};

struct LoggedNode {
  LogStream stream;
  uint32_t turn = 0;  ///< Among the operations that log to the stream, in program order. It is the same in every plan.
  Type type;

  void serialize(auto& archive) { archive(stream, turn, type); }
};

/// One of the `count` boxes of a saved value. The `last` stands for the whole among the `LoggedNode`s.
struct SavedNode {
  NodeId last = 0;
  Box box;
  size_t count = 1;

  void serialize(auto& archive) { archive(last, box, count); }
};

/// What is left of a plan's graph: enough to put its results and failures into words.
struct PlanNames {
  size_t nodes = 0;                  ///< With those that passes replaced, which may be nearly all.
  std::vector<FailureLabel> labels;  ///< By position in `plan::ProgramOrder`.
  std::vector<std::string> strings;
  std::vector<std::string> loops;
  std::vector<std::string> inputs;
  std::vector<std::pair<std::string, Type>> outputs;

  static PlanNames of(const Graph& graph);
  void serialize(auto& archive) { archive(nodes, labels, strings, loops, inputs, outputs); }
};

struct CompiledPlan {
  Source source;  ///< What the compiler read. With anything else, the plan would give wrong outputs.
  PlanNames names;
  std::vector<plan::LoopSummary> loops;
  std::vector<RankPlan> ranks;
  plan::ProgramOrder order;
  std::map<NodeId, LoggedNode> logged;
  std::map<NodeId, SavedNode> saved_pieces;
  RunLayout layout;
  partition::Target target;
  partition::PlacementReport placement;
  /// The large constants that the partitioner made, and large plans. It must be kept for as long as this is.
  store::Blob annex;
  uint64_t footprint = 0;
  bool is_slow_to_tune = false;          ///< A hasty plan would have been compiled much sooner.
  std::vector<plan::Position> fallible;  ///< Of the root frame's operations and loops that can fail, in order.
  store::Digest meaning{};               ///< See `digest_names`.
  double seconds_to_compile = 0;

  /// How many there are. Their groups follow them, and then the rounds of exchanges, which take no checkpoints.
  size_t users_loops() const {
    return std::ranges::partition_point(loops, &plan::LoopSummary::is_users) - loops.begin();
  }
  size_t saved_loops() const {
    return std::ranges::partition_point(loops, std::logical_not(), &plan::LoopSummary::is_rounds) - loops.begin();
  }
  /// These two count workers, of which a rank may have several.
  uint32_t width() const;
  uint64_t most_memory_bytes() const;
  /// For these three, no loop lies in a group.
  plan::FrameId users_parent(LoopId loop) const;
  bool are_nested(LoopId one, LoopId other) const;  ///< Either way round, or the same.
  NamedPath named(const Path& path) const;
  /// Where the iterations before a checkpoint begin and end.
  std::pair<plan::Moment, plan::Moment> skipped_by(const runtime::CheckpointName& checkpoint) const;
  /// Whether anything that can fail may lie between that moment and the checkpoint's instance.
  bool may_fail_between(const plan::Moment& moment, const runtime::CheckpointName& checkpoint) const;
  void serialize(auto& archive) {
    auto& [a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p] = *this;
    archive(a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p);
    placement.chosen.prediction.serialize_unstored(archive);
    placement.serialize_teams(archive);
  }
};

using SurveyPtr = std::shared_ptr<const GraphSurvey>;
using PlanPtr = std::shared_ptr<const CompiledPlan>;

/// For the store. Only the same build can decode it, and any other throws `invalid`.
Bytes encode_plan(const CompiledPlan& plan);
PlanPtr decode_plan(ByteView bytes);

/// A run's plans go to its workers through the store if they take more than this together. Heartbeats queue behind
/// whatever the scheduler sends.
constexpr uint64_t kMostSentPlanBytes = uint64_t{8} << 20;

/// The graph of these two is valid and pruned.
GraphSurvey survey_graph(const Graph& graph);
/// `file` is that of the graph. `put` stores the annex, if one is needed.
CompiledPlan compile_graph(const Graph& graph, const store::Blob& file, const std::map<uint32_t, IndexData>& indices,
                           const partition::Target& target, const std::function<store::Blob(ByteView)>& put,
                           uint64_t most_sent_bytes = kMostSentPlanBytes);

}  // namespace loomsplit::coordinator
