#include "coordinator/scheduler/compiled.h"

#include <algorithm>

#include "base/parallel.h"
#include "graph/prune.h"
#include "partition/partition.h"
#include "partition/place/granularity.h"
#include "store/digest.h"

namespace loomsplit::coordinator {
namespace {

constexpr size_t kNodesAThread = 10'000;

uint64_t footprint_of(const Graph& graph) {
  uint64_t bytes = graph.nodes.capacity() * (sizeof(Node) + sizeof(NodeId));
  for (const Bytes& constant : graph.constants) bytes += constant.size();
  return bytes;
}

std::optional<LoopId> loop_around(const Graph& graph, RegionId region) {
  while (region != kRootRegion) {
    const Node& owner = graph[graph.regions[region].owner];
    if (owner.op == Op::loop) return static_cast<LoopId>(owner.attrs[0]);
    region = owner.region;
  }
  return std::nullopt;
}

std::map<LogStream, LoggedStream> logged_streams(const plan::Plan& plan) {
  std::map<LogStream, LoggedStream> streams;
  for (NodeId id = 0; id < plan.graph.nodes.size(); ++id) {
    const Node& node = plan.graph[id];
    if (node.op != Op::emit) continue;
    const std::optional<LoopId> loop = loop_around(plan.graph, node.region);
    LoggedStream& stream = streams[{static_cast<uint32_t>(node.attrs[0]), loop}];
    stream.types.emplace(id, plan.graph[node.operands[0]].type);
    if (node.rank != plan.graph[stream.types.begin()->first].rank) stream.on_one_worker = false;
    for (const plan::Frame& frame : plan.workers.at(node.rank).frames) {
      if (loop && frame.id == plan::frame_of(*loop)) stream.max_steps = frame.max_steps;
    }
  }
  return streams;
}

RankPlan make_rank(const plan::WorkerPlan& worker) {
  RankPlan rank{.encoded = plan::encode(worker),
                .memory_bytes = worker.memory.total(),
                .peers = worker.peers,
                .outputs = worker.outputs};
  rank.key = store::digest_of(rank.encoded);
  for (const plan::ArrayRange& input : worker.inputs) rank.inputs.insert(input.array);
  for (const plan::Frame& frame : worker.frames) {
    for (const plan::Carried& carried : frame.carried) {
      rank.state[{plan::loop_of(frame.id), carried.part.position}].push_back(carried.part.box);
    }
  }
  return rank;
}

}  // namespace

uint64_t CompiledPlan::most_memory_bytes() const {
  return std::ranges::max_element(ranks, {}, &RankPlan::memory_bytes)->memory_bytes;
}

NamedPath CompiledPlan::named(const Path& path) const {
  NamedPath names;
  for (const auto& [loop, iteration] : path) names.emplace_back(graph.loops.at(loop).name, iteration);
  return names;
}

GraphPtr prepare_graph(const Graph& graph) {
  auto prepared = std::make_shared<PreparedGraph>(PreparedGraph{.graph = prune(graph)});
  prepared->appetite = {partition::default_workers(prepared->graph),
                        partition::work_between_round_trips(prepared->graph) / 1000};
  prepared->footprint = footprint_of(prepared->graph);
  return prepared;
}

PlanPtr make_compiled(plan::Plan plan) {
  auto compiled = std::make_shared<CompiledPlan>();
  compiled->logged = logged_streams(plan);
  compiled->layout = layout_of(plan);
  compiled->graph = std::move(plan.graph);
  compiled->loops = std::move(plan.loops);
  // From here on the graph only gives names to things. The constants are in the workers' plans.
  compiled->graph.constants.clear();
  compiled->footprint = footprint_of(compiled->graph) + compiled->layout.links.size() * sizeof(Link);
  compiled->ranks.resize(plan.workers.size());
  parallel_for(plan.workers.size(), threads_for(compiled->graph.nodes.size(), kNodesAThread),
               [&](size_t rank) { compiled->ranks[rank] = make_rank(std::exchange(plan.workers[rank], {})); });
  for (const RankPlan& rank : compiled->ranks) compiled->footprint += rank.encoded.size();
  return compiled;
}

}  // namespace loomsplit::coordinator
