#include "coordinator/scheduler/records/compiled.h"

#include <algorithm>
#include <ranges>

#include "base/parallel.h"
#include "graph/attributes.h"
#include "partition/common/failures.h"
#include "partition/common/structure.h"
#include "partition/known_inputs.h"
#include "partition/partition.h"
#include "store/digest.h"

namespace loomsplit::coordinator {
namespace {

constexpr size_t kNodesAThread = 10'000;
/// These take about half a second.
constexpr size_t kHaloNodesWorthAWait = 30'000;
constexpr uint64_t kBytesAnEntry = 96;

uint64_t footprint_of(const PlanNames& names) {
  uint64_t bytes = names.labels.size() * sizeof(FailureLabel) + names.nodes * sizeof(plan::Position) +
                   kBytesAnEntry * (names.loops.size() + names.inputs.size() + names.outputs.size());
  for (const std::string& text : names.strings) bytes += kBytesAnEntry + text.size();
  return bytes;
}

std::map<NodeId, SavedNode> saved_nodes(const Graph& graph) {
  std::map<NodeId, SavedNode> nodes;
  std::vector<NodeId> pieces;
  int64_t elements = 0;
  partition::for_each_node(graph, [&](NodeId id) {
    if (!is_save(graph[id])) return;
    const auto [whole, box] = saved_box_of(graph, graph[id]);
    pieces.push_back(id);
    if ((elements += box.elements()) < Box::whole(whole).elements()) return;
    for (const NodeId piece : pieces) nodes[piece] = {id, saved_box_of(graph, graph[piece]).box, pieces.size()};
    pieces.clear();
    elements = 0;
  });
  return nodes;
}

std::map<NodeId, LoggedNode> logged_nodes(const Graph& graph, const std::map<NodeId, SavedNode>& saved) {
  std::map<NodeId, LoggedNode> nodes;
  std::map<LogStream, uint32_t> turns;
  partition::for_each_node(graph, [&](NodeId id) {
    const Node& node = graph[id];
    if (node.op != Op::emit || (is_save(node) && saved.at(id).last != id)) return;
    const plan::FrameId frame = partition::frame_of_region(graph, node.region);
    const LogStream stream{string_of(node),
                           frame == plan::kRootFrame ? std::nullopt : std::optional(plan::loop_of(frame))};
    LoggedNode& logged = nodes[id];
    logged.stream = stream;
    logged.turn = turns[stream]++;
    logged.type = graph[node.operands[0]].type;
    if (is_save(node)) logged.type.shape = saved_box_of(graph, node).whole;
  });
  return nodes;
}

std::vector<plan::Position> fallible_positions(const Graph& graph, const plan::ProgramOrder& order) {
  std::set<plan::Position> positions;
  partition::for_each_node(graph, [&](NodeId id) {
    if (!partition::may_fail(graph, graph[id])) return;
    NodeId outermost = id;
    while (graph[id].region != kRootRegion) {
      id = graph.regions[graph[id].region].owner;
      if (graph[id].op == Op::loop) outermost = id;
    }
    positions.insert(order.position_of(outermost));
  });
  return {positions.begin(), positions.end()};
}

RankPlan make_rank(const plan::WorkerPlan& worker) {
  RankPlan rank{.encoded = plan::encode(worker),
                .memory_bytes = worker.memory.total(),
                .peers = worker.peers,
                .outputs = worker.outputs,
                .team = worker.team};
  rank.key = store::digest_of(rank.encoded);
  for (const plan::ArrayRange& input : worker.inputs) {
    if (input.bytes == 0) continue;
    ByteSpan& span = rank.inputs[input.array];
    span = {std::min(span.begin, input.offset), std::max(span.end, input.end())};
  }
  for (const plan::Frame& frame : worker.frames) {
    for (const plan::Carried& carried : frame.carried) {
      if (carried.part.rows > 0) rank.state[plan::loop_of(frame.id)].push_back(carried.part);
      rank.state_bytes[plan::loop_of(frame.id)] += carried.part.rows > 0 ? frame.slots[carried.param].bytes : 0;
    }
  }
  return rank;
}

/// Where things start in the annex.
struct AnnexContents {
  std::map<uint32_t, uint64_t> constants;  ///< By array.
  std::vector<ByteSpan> plans;             ///< By rank, if they are there.
};

/// Takes large plans out of `compiled`.
Bytes gather_annex(CompiledPlan& compiled, const Graph& graph, uint64_t most_sent_bytes, AnnexContents& contents) {
  Bytes annex;
  uint64_t plan_bytes = 0;
  for (const RankPlan& rank : compiled.ranks) {
    plan_bytes += rank.encoded.size();
    for (const auto& [array, span] : rank.inputs) {
      const Constant* constant = plan::constant_in(graph, array);
      if (constant == nullptr || constant->file_offset()) continue;
      if (contents.constants.try_emplace(array, annex.size()).second) annex += constant->bytes();
    }
  }
  if (plan_bytes <= most_sent_bytes) return annex;
  for (RankPlan& rank : compiled.ranks) {
    contents.plans.push_back({annex.size(), annex.size() + rank.encoded.size()});
    annex += std::exchange(rank.encoded, {});
  }
  return annex;
}

/// Tells each rank where in the store its large constants are, and its plan if that is there.
void locate(CompiledPlan& compiled, const Graph& graph, const store::Blob& file, const AnnexContents& contents) {
  const store::BlobIndex in_file(file), in_annex(compiled.annex);
  for (size_t index = 0; index < compiled.ranks.size(); ++index) {
    RankPlan& rank = compiled.ranks[index];
    const auto constants = rank.inputs.lower_bound(plan::array_of_constant(graph, 0));
    for (const auto& [array, span] : std::ranges::subrange(constants, rank.inputs.end())) {
      const std::optional<uint64_t> offset = plan::constant_in(graph, array)->file_offset();
      rank.constants[array] =
          (offset ? in_file : in_annex)
              .excerpt(span.begin, span.end - span.begin, offset ? *offset : contents.constants.at(array));
    }
    rank.inputs.erase(constants, rank.inputs.end());
    if (contents.plans.empty()) continue;
    const auto [begin, end] = contents.plans[index];
    rank.stored = in_annex.excerpt(0, end - begin, begin);
  }
}

uint64_t footprint_of(const RankPlan& rank) {
  uint64_t bytes = rank.encoded.size() + kBytesAnEntry * (rank.inputs.size() + rank.constants.size());
  for (const auto& [loop, parts] : rank.state) {
    for (const StatePart& part : parts) bytes += sizeof part + part.later_positions.size() * sizeof(uint32_t);
  }
  for (const auto& [array, excerpt] : rank.constants) bytes += excerpt.blob.chunks.size() * sizeof(store::ChunkRef);
  return bytes;
}

}  // namespace

std::map<uint32_t, std::vector<Box>> RankPlan::boxes_carried(LoopId loop) const {
  std::map<uint32_t, std::vector<Box>> boxes;
  if (!state.contains(loop)) return boxes;
  for (const StatePart& part : state.at(loop)) {
    boxes[part.position].push_back(part.box);
    for (const uint32_t position : part.later_positions) boxes[position].push_back(part.box);
  }
  return boxes;
}

uint32_t CompiledPlan::width() const {
  uint32_t workers = 0;
  for (const RankPlan& rank : ranks) workers += rank.team;
  return workers;
}

uint64_t CompiledPlan::most_memory_bytes() const {
  return std::ranges::max_element(ranks, {}, &RankPlan::bytes_a_worker)->bytes_a_worker();
}

plan::FrameId CompiledPlan::users_parent(LoopId loop) const {
  const plan::FrameId parent = layout.loops[loop].parent;
  return parent != plan::kRootFrame && loops[plan::loop_of(parent)].is_group ? users_parent(plan::loop_of(parent))
                                                                             : parent;
}

bool CompiledPlan::are_nested(LoopId one, LoopId other) const {
  const auto lies_in = [&](LoopId inner, LoopId outer) {
    plan::FrameId frame = plan::frame_of(inner);
    while (frame != plan::kRootFrame && frame != plan::frame_of(outer)) frame = users_parent(plan::loop_of(frame));
    return frame != plan::kRootFrame;
  };
  return lies_in(one, other) || lies_in(other, one);
}

NamedPath CompiledPlan::named(const Path& path) const {
  NamedPath steps;
  for (const auto& [loop, iteration] : path) {
    if (!loops.at(loop).is_group) steps.emplace_back(names.loops[loop], iteration);
  }
  return steps;
}

std::pair<plan::Moment, plan::Moment> CompiledPlan::skipped_by(const runtime::CheckpointName& checkpoint) const {
  Path path = checkpoint.path;
  path.push_back({checkpoint.loop, 0});
  plan::Moment first = order.start_of(path);
  path.back().iteration = checkpoint.iteration;
  return {std::move(first), order.start_of(path)};
}

bool CompiledPlan::may_fail_between(const plan::Moment& moment, const runtime::CheckpointName& checkpoint) const {
  const plan::Moment instance = skipped_by(checkpoint).first;
  if (moment >= instance) return false;
  const auto next = std::ranges::lower_bound(fallible, moment.empty() ? 0 : moment.front());
  return next != fallible.end() &&
         (*next < instance.front() || (*next == instance.front() && !checkpoint.path.empty()));
}

Source Source::of(const Submission& submission, const GraphSurvey& survey) {
  Source source{submission.graph};
  for (const auto& [input, name] : survey.inputs_worth_knowing) source.indices[input] = submission.inputs.at(name).blob;
  double in_files = 0, in_store = 0;
  for (const auto& [name, array] : submission.inputs)
    (submission.files.inputs.contains(name) ? in_files : in_store) += static_cast<double>(array.type.bytes());
  for (const auto& [name, file] : submission.files.outputs) in_files += static_cast<double>(file.type.bytes());
  source.uses_files = in_files > in_store;
  return source;
}

PlanNames PlanNames::of(const Graph& graph) {
  PlanNames names{.nodes = graph.nodes.size(), .labels = {FailureLabel()}, .strings = graph.strings};
  const plan::ProgramOrder order(graph);
  for (const Region& region : graph.regions) {
    for (const NodeId id : region.nodes) {
      const size_t position = order.position_of(id);
      if (position >= names.labels.size()) names.labels.resize(position + 1);
      names.labels[position] = FailureLabel::of(graph[id]);
    }
  }
  std::ranges::transform(graph.loops, std::back_inserter(names.loops), &Loop::name);
  std::ranges::transform(graph.inputs, std::back_inserter(names.inputs), &NamedValue::name);
  for (const auto& [name, node] : graph.outputs) names.outputs.emplace_back(name, graph[node].type);
  return names;
}

GraphSurvey survey_graph(const Graph& graph) {
  GraphSurvey survey{.most_workers = partition::most_workers(graph)};
  for (const uint32_t input : partition::inputs_worth_knowing(graph)) {
    survey.inputs_worth_knowing[input] = graph.inputs[input].name;
    survey.footprint += kBytesAnEntry + graph.inputs[input].name.size();
  }
  return survey;
}

CompiledPlan compile_graph(const Graph& graph, const store::Blob& file, const std::map<uint32_t, IndexData>& indices,
                           const partition::Target& target, const std::function<store::Blob(ByteView)>& put,
                           uint64_t most_sent_bytes) {
  Source source{file};
  partition::KnownInputs known;
  for (const auto& [input, data] : indices) {
    source.indices[input] = data.blob;
    known[input] = data.bytes;
  }
  std::optional<partition::PlacementOption> runner_up;
  plan::Plan plan = partition::partition_weighing_teams(graph, target, known, runner_up);
  CompiledPlan compiled{.source = std::move(source), .names = PlanNames::of(plan.graph), .loops = plan.loops};
  compiled.order = plan::ProgramOrder(plan.graph);
  compiled.fallible = fallible_positions(plan.graph, compiled.order);
  compiled.saved_pieces = saved_nodes(plan.graph);
  compiled.logged = logged_nodes(plan.graph, compiled.saved_pieces);
  compiled.layout = layout_of(plan);
  compiled.target = target;
  compiled.is_slow_to_tune = plan.halo_nodes > kHaloNodesWorthAWait;
  compiled.placement = partition::report_placement(plan, target, partition::predict(plan, target));
  if (runner_up) compiled.placement.alternatives.push_back(*std::move(runner_up));
  compiled.ranks.resize(plan.workers.size());
  parallel_for(plan.workers.size(), threads_for(plan.graph.nodes.size(), kNodesAThread),
               [&](size_t rank) { compiled.ranks[rank] = make_rank(std::exchange(plan.workers[rank], {})); });
  for (const auto& [node, piece] : compiled.saved_pieces) compiled.ranks[plan.graph[node].rank].saves.insert(node);
  compiled.meaning = digest_names(graph, plan.graph, compiled);
  AnnexContents contents;
  if (const Bytes annex = gather_annex(compiled, plan.graph, most_sent_bytes, contents); !annex.empty())
    compiled.annex = put(annex);
  locate(compiled, plan.graph, file, contents);
  compiled.footprint = footprint_of(compiled.names) + compiled.layout.links.size() * sizeof(LinkTraffic) +
                       kBytesAnEntry * (compiled.logged.size() + compiled.saved_pieces.size()) + compiled.annex.bytes();
  for (const RankPlan& rank : compiled.ranks) compiled.footprint += footprint_of(rank);
  return compiled;
}

}  // namespace loomsplit::coordinator
