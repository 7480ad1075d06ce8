#include "partition/lower/tasks.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>
#include <span>

#include "base/error.h"
#include "base/parallel.h"
#include "partition/common/cost.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"
#include "partition/lower/leaps.h"
#include "partition/lower/lifetimes.h"
#include "tape/sweeps.h"

namespace loomsplit::partition {
namespace {

using plan::Operand;
using plan::Rank;
using plan::ScopeId;
using plan::SlotId;
using plan::Task;
using plan::TaskKind;

/// Blocks that pass over large arrays go forwards and backwards by turns. A quicker one only cuts out an edge.
constexpr int64_t kMostBytesANanosecond = 100;

/// One worker's nodes, in program order.
struct Share {
  absl::flat_hash_map<RegionId, std::vector<NodeId>> work;      ///< Operations, loops and branches.
  absl::flat_hash_map<RegionId, std::vector<NodeId>> received;  ///< Bundles.
  absl::flat_hash_map<NodeId, std::vector<NodeId>> params;      ///< By loop node.
  absl::flat_hash_map<NodeId, std::vector<NodeId>> results;     ///< By loop or branch node.
};

std::vector<Share> deal(const Graph& graph, const Participants& participants, size_t workers) {
  std::vector<Share> shares(workers);
  for_each_node(graph, [&](NodeId id) {
    const Node& node = graph[id];
    if (is_work(node) && !is_in_transit(node.op)) shares[node.rank].work[node.region].push_back(id);
    if (node.op == Op::receive) shares[node.rank].received[node.region].push_back(id);
    if (node.op == Op::param) shares[node.rank].params[graph.loops[loop_id_of(node)].node].push_back(id);
    if (node.op == Op::result) shares[node.rank].results[node.operands[0]].push_back(id);
    if (!is_control(node)) return;
    for (const Rank rank : ranks_in(participants.of(node))) shares[rank].work[node.region].push_back(id);
  });
  return shares;
}

/// The arrays of a few loops then overflow the caches. Pipelines need second buffers.
tape::Thresholds thresholds_for(const Target& target, Rank rank, bool allows_pipelines) {
  constexpr double kArraysAtOnce = 2, kShareForRings = 0.75, kMostBytesOfACore = 8;
  const uint32_t machine = target.machines[rank], team = target.team_of(rank);
  const MachineSpeed speed = target.speed_of(machine);
  const double cache = team * speed.core_cache_bytes + speed.shared_cache_bytes / target.workers_on(machine);
  const double near_cache =
      speed.core_cache_bytes + std::min(speed.shared_cache_bytes, MachineSpeed{}.core_cache_bytes);
  return {.members = team,
          .far_bytes = allows_pipelines ? static_cast<int64_t>(cache / kArraysAtOnce) : INT64_MAX,
          .ring_bytes = static_cast<int64_t>(kShareForRings * near_cache),
          .bytes_a_nanosecond = std::min({speed.core_bytes_a_ns, kMostBytesOfACore,
                                          speed.machine_bytes_a_ns / (team * target.workers_on(machine))}),
          .cost = fused_nanoseconds};
}

class Lowerer {
 public:
  Lowerer(const Graph& graph, const Participants& participants, const Blocks& blocks, Share share, Rank rank,
          const Target& target, bool allows_pipelines)
      : graph_(graph),
        participants_(participants),
        blocks_(blocks),
        share_(std::move(share)),
        thresholds_(thresholds_for(target, rank, allows_pipelines)) {
    worker_.plan.team = target.team_of(rank);
    worker_.plan.rank = rank;
  }

  LoweredWorker run() && {
    open_frame({.id = plan::kRootFrame});
    lower_region(kRootRegion, plan::kOpeningScope);
    for (uint32_t index = 0; index < graph_.outputs.size(); ++index) {
      const NodeId value = graph_.outputs[index].node;
      if (worker_.plan.rank != (is_ambient(graph_[value]) ? 0 : graph_[value].rank)) continue;
      worker_.plan.outputs.push_back(range(value, index, 0, slot(value)));
    }
    close_frame();
    return std::move(worker_);
  }

 private:
  /// A frame that is being lowered. The innermost is the current one.
  struct OpenFrame {
    uint32_t index = 0;
    std::vector<NodeId> captures;
    absl::flat_hash_map<NodeId, uint32_t> capture_of;
    absl::flat_hash_map<NodeId, plan::TaskId> made_by;
    std::vector<std::pair<plan::TaskId, tape::Block>> blocks;
  };

  plan::Frame& frame() { return worker_.plan.frames[open_.back().index]; }

  void open_frame(plan::Frame frame) {
    open_.push_back({.index = static_cast<uint32_t>(worker_.plan.frames.size())});
    worker_.frame_index[frame.id] = open_.back().index;
    worker_.plan.frames.push_back(std::move(frame));
  }

  /// Tapes come last, since only then is it known which block is the last to read each slot.
  std::vector<NodeId> close_frame() {
    const Lifetimes lifetimes(frame());
    bool backwards = false;
    for (auto& [id, block] : open_.back().blocks) {
      Task& task = frame().tasks[id];
      for (const Operand input : task.inputs)
        block.disposable.push_back(!input.captured && lifetimes.is_last_read(id, input.index));
      task.target = worker_.plan.tapes.size();
      worker_.plan.tapes.push_back(tape::lower(graph_, block, thresholds_));
      const auto is_passed_over = [&](NodeId value) {
        const int64_t bytes = graph_[value].type.bytes();
        return bytes >= tape::kLargeArrayBytes && task.nanoseconds * kMostBytesANanosecond >= bytes;
      };
      if (std::ranges::any_of(block.inputs, is_passed_over))
        worker_.plan.tapes.back().runs_backwards = std::exchange(backwards, !backwards);
    }
    std::vector<NodeId> captures = std::move(open_.back().captures);
    if (frame().id != plan::kRootFrame && participants_.of_loop[plan::loop_of(frame().id)].count() == 1)
      add_leaps(graph_, captures, thresholds_, frame(), worker_.plan.tapes);
    open_.pop_back();
    return captures;
  }

  plan::ArrayRange range(NodeId value, int64_t array, int64_t offset, SlotId slot) const {
    const Type& type = graph_[value].type;
    return {static_cast<uint32_t>(array), type.dtype, static_cast<uint64_t>(offset),
            static_cast<uint64_t>(type.bytes()), slot};
  }

  bool is_partly_used(const Node& node) const {
    if (is_in_transit(node.op)) return is_partly_used(graph_[node.operands[0]]);
    return node.op == Op::pack_changes || node.op == Op::pack_listed || node.op == Op::pack_rows;
  }

  /// For a value of the current frame.
  SlotId slot(NodeId value) {
    const auto [entry, added] = worker_.slot_of.try_emplace(value, frame().slots.size());
    const SlotId id = entry->second;
    if (!added) return id;
    const Node& node = graph_[value];
    frame().slots.push_back({value, static_cast<uint64_t>(node.type.bytes()), scope_of_.at(node.region)});
    frame().slots.back().is_parcel = is_partly_used(node);
    if (is_stored(graph_, node)) {
      const uint32_t array = node.op == Op::input ? array_of(node) : plan::array_of_constant(graph_, array_of(node));
      worker_.plan.inputs.emplace_back(range(value, array, load_offset(node), id)).cutout = cutout_of(node);
    } else if (node.op == Op::constant) {
      worker_.plan.constants.push_back({.slot = id});
    }
    return id;
  }

  Operand operand(NodeId value) {
    if (frame_of_region(graph_, graph_[value].region) == frame().id) return {slot(value)};
    OpenFrame& open = open_.back();
    const auto [entry, added] = open.capture_of.try_emplace(value, open.captures.size());
    if (added) open.captures.push_back(value);
    return {entry->second, true};
  }

  void lower_region(RegionId region, ScopeId scope) {
    scope_of_[region] = scope;
    std::vector<NodeId> nodes = std::move(share_.work[region]);
    for (const NodeId id : share_.received[region]) slot(id);
    std::ranges::stable_sort(nodes, {}, [&](NodeId id) { return blocks_.keys[id]; });
    for (std::span<const NodeId> rest = nodes; !rest.empty();) {
      const auto end = std::ranges::find_if(rest, [&](NodeId id) { return blocks_.keys[id] != blocks_.keys[rest[0]]; });
      const std::span<const NodeId> group(rest.begin(), end);
      lower_block(group, scope);
      for (const NodeId id : group) {
        const Node& node = graph_[id];
        if (node.op == Op::loop) lower_loop(id, scope);
        if (node.op == Op::branch) lower_branch(id, scope);
        if (node.op == Op::emit) add_task(TaskKind::emit, scope, id, node.operands).nanoseconds = emit_cost(node);
      }
      rest = rest.subspan(group.size());
    }
  }

  /// A saved value is copied. Its cost also ends the executor's turn, so that the worker can hold back the next.
  uint32_t emit_cost(const Node& node) const {
    constexpr int64_t kBytesANanosecond = 4;
    const int64_t copying = graph_[node.operands[0]].type.bytes() / kBytesANanosecond;
    return std::min<int64_t>(copying + static_cast<int64_t>(is_save(node) ? kHandingOver : 0), INT32_MAX);
  }

  Task& add_task(TaskKind kind, ScopeId scope, int64_t target, std::span<const NodeId> inputs,
                 std::span<const NodeId> outputs = {}) {
    Task task{.kind = kind, .scope = scope, .target = static_cast<uint32_t>(target)};
    for (const NodeId input : inputs) task.inputs.push_back(operand(input));
    for (const NodeId output : outputs) task.outputs.push_back(slot(output));
    return frame().tasks.emplace_back(std::move(task));
  }

  void lower_block(std::span<const NodeId> group, ScopeId scope) {
    tape::Block block;
    absl::flat_hash_set<NodeId> known;
    double nanoseconds = 0;
    for (const NodeId id : group) {
      if (!has_kernel(graph_[id].op)) continue;
      for (const NodeId input : graph_[id].operands) {
        if (!is_embedded(graph_[input]) && known.insert(input).second) block.inputs.push_back(input);
      }
      known.insert(id);
      block.ops.push_back(id);
      if (blocks_.escapes[id]) block.outputs.push_back(id);
      nanoseconds += estimate_nanoseconds(graph_, id);
      // Nothing can stop a quick task.
      if (graph_[id].op == Op::map) nanoseconds = std::max<double>(nanoseconds, plan::kQuickNanoseconds);
    }
    if (block.ops.empty()) return;
    const plan::TaskId id = frame().tasks.size();
    Task& task = add_task(TaskKind::compute, scope, 0, block.inputs, block.outputs);
    task.nanoseconds = static_cast<uint32_t>(std::min<double>(nanoseconds, UINT32_MAX));
    task.urgent = !blocks_.keys[group[0]].can_wait;
    for (const NodeId output : block.outputs) open_.back().made_by[output] = id;
    for (const NodeId input : block.inputs) {
      if (graph_[input].op == Op::receive && graph_[input].region == graph_[group[0]].region) note_invitation(input);
    }
    open_.back().blocks.emplace_back(id, std::move(block));
  }

  void note_invitation(NodeId received) {
    if (graph_[received].operands.size() == 1) return;
    std::vector<SlotId>& invites = frame().tasks[open_.back().made_by.at(graph_[received].operands[1])].invites;
    if (std::ranges::count(invites, slot(received)) == 0) invites.push_back(slot(received));
  }

  /// Passes `sources_of(target)[which]` to each target, in one task for all the sources that one block makes.
  void add_moves(TaskKind kind, ScopeId scope, std::span<const NodeId> targets, size_t which) {
    std::map<std::pair<bool, uint32_t>, std::pair<std::vector<NodeId>, std::vector<NodeId>>> moves;
    for (const NodeId target : targets) {
      const NodeId source = sources_of(graph_, target)[which];
      const auto maker = open_.back().made_by.find(source);
      const bool computed = maker != open_.back().made_by.end();
      auto& [inputs, outputs] = moves[{computed, computed ? maker->second : source}];
      inputs.push_back(source);
      outputs.push_back(target);
    }
    for (const auto& [maker, move] : moves) add_task(kind, scope, 0, move.first, move.second);
  }

  void lower_branch(NodeId id, ScopeId scope) {
    const plan::BranchScopes scopes{id, {frame().scopes, frame().scopes + 1}, branch_at(graph_, id).period};
    frame().scopes += 2;
    add_task(TaskKind::branch, scope, std::ssize(frame().branches), graph_[id].operands);
    frame().branches.push_back(scopes);
    const std::vector<NodeId> results = std::move(share_.results[id]);
    for (const size_t taken : {0, 1}) {
      lower_region(branch_at(graph_, id).arms[taken], scopes.arms[taken]);
      add_moves(TaskKind::merge, scopes.arms[taken], results, 1 - taken);
    }
  }

  void lower_loop(NodeId id, ScopeId scope) {
    const auto loop_id = loop_id_of(graph_[id]);
    const Loop& loop = graph_.loops[loop_id];
    absl::flat_hash_map<NodeId, SlotId> result_of_param;
    const std::vector<NodeId> results = std::move(share_.results[id]);
    for (const NodeId result : results) result_of_param[sources_of(graph_, result).front()] = slot(result);

    open_frame({.id = plan::frame_of(loop_id), .parent = frame().id, .scopes = plan::kBodyScope + 1});
    lower_region(loop.condition, plan::kOpeningScope);
    if (participants_.leaders[loop_id] == worker_.plan.rank) {
      add_task(TaskKind::decide, plan::kOpeningScope, 0, graph_.regions[loop.condition].results);
    }
    lower_region(loop.body, plan::kBodyScope);
    const std::vector<NodeId> params = std::move(share_.params[id]);
    add_moves(TaskKind::carry, plan::kBodyScope, params, 0);

    std::vector<NodeId> inputs;
    for (const NodeId param : params) {
      plan::Carried carried{.param = slot(param), .part = part_of(graph_[param])};
      if (result_of_param.contains(param)) carried.result = result_of_param[param];
      frame().carried.push_back(carried);
      inputs.push_back(sources_of(graph_, param).back());
    }
    std::ranges::copy(close_frame(), std::back_inserter(inputs));
    add_task(TaskKind::enter, scope, plan::frame_of(loop_id), inputs);
  }

  const Graph& graph_;
  const Participants& participants_;
  const Blocks& blocks_;
  Share share_;
  const tape::Thresholds thresholds_;
  LoweredWorker worker_;
  std::vector<OpenFrame> open_;
  absl::flat_hash_map<RegionId, ScopeId> scope_of_;
};

void copy_constants(const Graph& graph, std::vector<LoweredWorker>& workers) {
  const auto for_each_constant = [&](auto visit) {
    for (LoweredWorker& worker : workers) {
      const std::vector<plan::Slot>& slots = worker.frame(plan::kRootFrame).slots;
      for (auto& [slot, data] : worker.plan.constants) visit(data, constant_bytes(graph, graph[slots[slot].value]));
    }
  };
  uint64_t total = 0;
  for_each_constant([&](Bytes& /*copy*/, ByteView source) { total += source.size(); });
  require(total <= uint64_t{kMostHeldBytes},
          "the workers' copies of the graph's small constants would take {} MiB, and may take {}: stack them into "
          "larger arrays",
          total >> 20, uint64_t{kMostHeldBytes} >> 20);
  for_each_constant([](Bytes& copy, ByteView source) { copy = source; });
}

}  // namespace

std::vector<LoweredWorker> make_tasks(const Graph& graph, const Participants& participants, const Blocks& blocks,
                                      const Target& target, bool allows_pipelines) {
  const size_t workers = target.machines.size();
  std::vector<Share> shares = deal(graph, participants, workers);
  std::vector<LoweredWorker> lowered(workers);
  parallel_for(workers, threads_for(graph.nodes.size(), kNodesAThread), [&](size_t rank) {
    lowered[rank] = Lowerer(graph, participants, blocks, std::move(shares[rank]), rank, target, allows_pipelines).run();
  });
  copy_constants(graph, lowered);
  return lowered;
}

}  // namespace loomsplit::partition
